# A backup failed while a page was being repaired

**Found by** an independent tester (a model).

**How it showed.** "It lacks some of the pages", though each had two good copies.

**Cause.** A damaged page counts as lost while it is fetched, and a backup ended on seeing any lost page.

**Fix.** It waits up to 10 s for pages that are stored and being repaired. A page that the node has never stored still fails it at once, since the backup's list would lack it.

**Wrong guess.** The first test damaged every sector of a running replica, and passed without the fix: each repair was over before the next look. The test now pauses the lenders.

**The first fix had a race,** which that test found once, on a loaded machine. It waited until no page was being repaired and then looked a second time, when a query had found the next damaged page. The lost pages are now read once, and each of those is waited for. No test forces that moment.

**Test.** `tests/e2e/test_backup_beside_repairs.py`.
