# An old region that had led in a higher epoch did not come back

**How it showed.** East's record was made again and reopened while west had been forced. East stood down, but its nodes kept their commits and took no log until their folders were moved by hand.

**Cause.** Both regions skip epochs at random. Commits counted as given up only by a loss of a higher epoch.

**Fix.** To a standby's node, any loss that its own log lacks will do. It still only sets its data aside. Such a log also no longer counts as the furthest, which would have kept the last node waiting for a better one.

Repeating the test under load showed one more. East's voters remembered their own note of the higher epoch, so after the switch back no log reached it, and both regions were shut. A note now counts only in its own turn.

**Test.** `AStandbysOwnNoteOfAHigherEpochDoesNotKeepItShut` in `tests/cluster/regions_test.cpp`, `test_one_that_has_led_in_a_higher_epoch_comes_back` in `tests/cluster/test_rebuilt_region.py`, and `models/standby_copies.pml`.
