"""Imports h5py with working bitshuffle and LZ4 filters, and reports a missing extra in one line."""

from wedgeline.errors import ConfigurationError

try:
    import h5py
    import hdf5plugin
except ImportError as error:
    raise ConfigurationError(f"{error.name} is not installed: run pip install 'wedgeline[hdf5]'") from None

# hdf5plugin skips a filter that HDF5 finds in HDF5_PLUGIN_PATH. That copy is not linked to h5py's HDF5 library, and
# creating a dataset with it fails.
for _filter_name in ("bshuf", "lz4"):
    if not hdf5plugin.get_config().registered_filters.get(_filter_name, "").startswith(hdf5plugin.PLUGIN_PATH):
        hdf5plugin.register(_filter_name)

__all__ = ["h5py", "hdf5plugin"]
