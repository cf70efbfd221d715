"""The only import of h5py, so that a missing extra is reported in one line."""

from wedgeline.errors import ConfigurationError

try:
    import h5py
except ImportError as error:
    raise ConfigurationError(f"{error.name} is not installed: run pip install 'wedgeline[hdf5]'") from None

__all__ = ["h5py"]
