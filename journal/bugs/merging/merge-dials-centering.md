# `merge` took DIALS crystals in I2 for C-centered

**Found by** an independent tester (a model). It refused I2 and accepted C2, which dropped half of the reflections.

**Cause.** It read the first letter of the Hall symbol. cctbx writes I2 as `C 2y (x,y,-x+z)`.

**Fix.** gemmi derives the centering from the symbol's operators.

**Test.** `tests/unit/merging/test_merger.py::test_centering_of_a_dials_crystal_follows_its_change_of_basis`.
