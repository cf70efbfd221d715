import h5py
import pytest

from wedgeline.formats.frame_metadata import MetadataCollector, read_metadata, write_metadata


@pytest.mark.parametrize("wedge_size", [1, 2, 4, 8])
def test_text_of_a_value_does_not_depend_on_the_other_values_of_its_wedge(wedge_size, tmp_path):
    values, tables = [5, 0.5, True, 5, 1e300, 5.0, True, "dark"], {}
    for first_row in range(0, len(values), wedge_size):
        collector = MetadataCollector(wedge_size)
        for row_index in range(wedge_size):
            collector.add_row(row_index, {"delay": values[first_row + row_index]})
        tables[first_row] = collector.create_table()
    with h5py.File(tmp_path / "master.h5", "w") as file:
        write_metadata(file, len(values), tables)
        texts = read_metadata(file).columns["delay"].values.tolist()
    assert texts == ["5", "0.5", "1", "5", "1e300", "5", "1", "dark"]
