# Rows that an older transaction attached were missed

**Found by** an independent tester (a model).

**How it showed.** On PostgreSQL, one transaction locked a root, another loaded a table, and the first attached that. The subscriber lacked its rows and said `following`.

**Cause.** A row with a later transaction ID than the attacher's was taken to be written after the attach. But a lock takes an ID, and no command number.

**Fix.** The oldest row's writer must come in the stream, once that has described the partition. The stream does not give a savepoint's ID, so any
transaction with that ID or an earlier one counts. Hence an older transaction that wrote there afterwards still hid the rows, and [a count](new-partitions-rows-are-missed.md) has replaced this.
With a row filter, `origin = none` or unpublished updates, not every writer is sent, and the IDs alone decide as before.

**Test.** `tests/e2e/test_changed_sources.py`, `test_an_older_transaction_attaches_no_row_unnoticed`.

**Cost.** None, beyond the scan that there was.
