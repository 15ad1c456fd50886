# A read error that passed destroyed the last copy of a page

**Found by** an independent tester (a model).

**How it showed**: With one page server left, a block gave EIO once while a query asked for it. Its rows got
58030 for good, although the disk read well again.

**Cause**: A page that failed a read had its checksum falsified at once, so that it could not come back
without the records that replay then skipped.

**Fix**: Those records now join the page's queue, which the journal keeps, so the stored copy stays true. The
node reads each lost page again as it repairs, and takes it back if it can. What does not fit the queue
[goes to a file](long-missed-changes-destroyed-a-page.md).

**Test**: `LostPage.*`.

**Cost**: A lost page's queue may pass the queues' share of memory by 60 kB. Not measured.
