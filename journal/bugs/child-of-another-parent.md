# Under REPEATABLE READ a child was stored against another parent

**Found by** an independent tester (a model).

**How it showed.** A snapshot showed number 100 as one account's. Another session gave that number to a second
account, or deleted the first and used its key again. A payment to number 100 then committed, to the second
account.

**Cause.** The check asked whether the snapshot had the key, and then locked whichever row had it now.

**Fix.** It locks the row that the snapshot shows under the key. If that row has been deleted, moved or given
another key, the result is 40001, as in PostgreSQL.

**Test.** `tests/sql/cases/isolation/keys_under_snapshots.case`.

**Cost.** Such transactions must now be retried. Speed was not measured.
