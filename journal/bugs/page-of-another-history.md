# A page of another history can be borrowed once that log is gone (open)

**Found by** a model, reading the code. `Borrowing.DISABLED_APageOfAnotherHistoryIsRefusedThoughThatLogIsGone` shows it in one process, since no running machine can be put back here.

**Cause.** A lender proves its log by the checksum where that ends. If the borrower no longer has its own log there, only the epochs are compared.
It takes voters that were all restored with their memory, and a lender that kept running with the lost history and has not reached the primary since.

**No fix was built.** These were worked through on paper.

| Option | Why not |
|---|---|
| Refuse what cannot be checked | A borrowing replica keeps as little as 4 MB of log, and a healthy page server may be 256 MiB behind. Reads would fail under any load |
| Ask again, for a position whose checksum the borrower has | Each loan then takes the lender's whole lag. A busy page has changed again by then, so it would [never arrive](busy-page-never-arrived.md) |
| Refuse only from a lender that has stopped | Page servers with full disks have stopped too, and reads must go on beside them |
| Both sides keep a checksum for every 256 kB of log, long after the log itself. A lender proves the first such position past the page's last change | This should be exact, and only a page in a stopped lender's last 256 kB would be refused. It needs a new proof, and new marks in every log |

A backup has [the same gap](incremental-backup-of-another-history.md) for a page server's share, and the last option would close that too.
