"""Imports h5py with working bitshuffle and LZ4 filters, and reports a missing extra in one line."""

from wedgeline.errors import ConfigurationError

try:
    import h5py
    import hdf5plugin
except ImportError as error:
    raise ConfigurationError(f"{error.name} is not installed: run pip install 'wedgeline[hdf5]'") from None

# hdf5plugin skips a filter that HDF5 finds in HDF5_PLUGIN_PATH. That copy is not linked to h5py's HDF5 library, and
# creating a dataset with it fails.
hdf5plugin.register(tuple({"bshuf", "lz4"} - hdf5plugin.get_config().registered_filters.keys()))

__all__ = ["h5py", "hdf5plugin"]
