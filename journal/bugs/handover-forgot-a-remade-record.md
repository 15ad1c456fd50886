# A handover forgot that the record had been made again

**Found by** a model, by reading. It did not show in four handovers of real nodes, since the primary always opened first.

**How it would show.** The first primary to open under a record that was made again skips transaction IDs up to the calendar. One that was damaged or full
could hand over before it had opened, and its heir then made no skip. That skip is only made when nothing was lost, so no ID was given twice.

**Cause.** A switchover's record always dropped `spent`. The handover from probation had a guard against that, but the others and the operator's had none.

**Fix.** The switchover's record keeps `spent` until a primary has opened, so no caller needs a guard. A guard on each would also have kept a full primary in its place.

**Test.** `Handover.UnderARemadeRecordItTellsTheHeirUntilAPrimaryHasOpened` in `tests/cluster/protocol_test.cpp`.

**Cost.** None.
