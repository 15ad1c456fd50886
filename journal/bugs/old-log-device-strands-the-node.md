# A voter whose log's device had gone back never caught up

**Found by** an independent tester (a model).

**How it showed.** It said for good that it had saved commits that the primary lacked.

**Cause.** Recovery began at the checkpoint, and asked only whether that segment's file was there. So it took a position past the log's end for the end, with the image's epochs.

**Fix.** If the checkpoint is past what `log/control` knows as saved, the log between them must be there. Otherwise the log counts as missing.

**Test.** `test_a_voter_catches_up_when_it_has_gone_back_past_a_change_of_primary`.

**Cost.** None.
