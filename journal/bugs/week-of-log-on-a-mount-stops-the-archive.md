# A folder that was slow to list stopped the archive for good

**Found by** an independent tester (a model).

**How it showed.** With a week of log on a network mount, nothing was archived after a restart.

**Cause.** Only a bucket reported progress within a call, so a listing of over 10 s counted as silence, and
its answer was thrown away each time.

**Fix.** Every depot reports progress, a folder for each name and each read. The archiver renews its claim
meanwhile, or another node would start the same listing, and lose its claim in turn.

**Test.** `test_a_folder_that_takes_long_to_list_is_not_silent`, in tests/e2e/test_archive_outcome.py.

**Cost.** A takeover still waits for one listing.
