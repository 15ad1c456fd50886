# A background move gave up beside writers of the wide column

**Found by** a tester, before any release, with three sessions updating a table as its wide values were moved.

**How it showed.** The log said that the values "are left in their rows for now", with an index out of range. Each new try came later, up to an hour, so a busy table hardly moved. No row was wrong.

**Cause.** A range leaves the move only from the front. If a writer made one range's sweep repeat, a later range finished first, and was then taken for one with a stage to go.

**Fix.** `SideMove::advance` passes over finished ranges.

**Test.** `SweptOutOfOrder/MovingRows` in `tests/catalog/side_move_test.cpp`. The eight seeds that the test had never met this order. Three of 300 did, and all 300 pass now.

**Cost.** None.
