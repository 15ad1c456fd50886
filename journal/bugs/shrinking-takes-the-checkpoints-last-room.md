# Shrinking a file on a full disk made it longer, and stopped checkpoints

**Found by** an independent tester (a model).

**How it showed.** The file grew by a megabyte, and a later drop freed nothing.

**Cause.** Pages that fitted no gap went to the file's end, and were written as the checkpoint's own, which may take the last room and wait for more.

**Fix.** They are written without waiting, and the shrinking ends if they find no room.

**Test.** `test_with_gaps_that_no_page_fits`.

**Cost.** None.
