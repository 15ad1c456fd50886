# A move never started with the room that the manual asks for

**Found by** an independent tester (a model).

**How it showed.** With 40 MB more than that free, no row moved and nothing said why.

**Cause.** A move copies a 256th of the spare room at a time, which rounded down to no range.

**Fix.** Any room allows one range.

**Test.** `test_a_move_needs_no_more_room_than_the_manual_says`.
