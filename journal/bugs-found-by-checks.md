
## A dead receiver's load fell mostly on its successor

Found by a unit test that counts the first two entries of 600 preference lists with one of six receivers missing. Only the
second entry rotated, so the third was nearly always the missing receiver's successor: it got 300 copies instead of 240
(+50% instead of +20%). The third entry now rotates independently.
