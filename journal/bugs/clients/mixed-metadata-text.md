# Equal metadata values had different texts in a master file

**Found by** an independent tester (a model).

**Symptom.** For a key with numbers and text, 5 read as "5" or "5.0", and true as "1" or "true". A selection by value missed frames.

**Cause.** Each wedge file converts a key's values to one type. The master file formatted those converted values.

**Fix.** Booleans and whole floats are formatted as integers, so the conversion does not show.

**Limit.** A wedge file that already has the key as text keeps its texts.

**Test.** `tests/unit/formats/test_frame_metadata.py::test_text_of_a_value_does_not_depend_on_the_other_values_of_its_wedge`
