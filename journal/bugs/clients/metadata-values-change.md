# Metadata lost its unit, or had two group names

**Found by** an independent tester (a model). `timedelta64(5, "ps")` and `timedelta64(5, "ns")` were both stored as 5. An `h5py.Dataset` as a column raised `AttributeError`. An empty map was the group `{}` for a worker, and `(no value)` in a wedge file.

**Cause.** `tolist` gives a bare integer for a unit below the microsecond, and NumPy registers `timedelta64` as an integer type, so a run's metadata had the same fault. A dataset has no `tolist`. No column of a wedge file shows a map without values.

**Fix.** Times and durations of NumPy are refused in the metadata of images and runs, as `add_frame_metadata` did already. A column without `tolist` is converted to an array first. One with `tolist` is not, because that would drop the unit of a quantity. A map without any value is missing everywhere.

**Tests.** `tests/unit/formats/test_metadata_values.py`.
