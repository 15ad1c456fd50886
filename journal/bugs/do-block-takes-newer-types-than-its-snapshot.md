# A DO block took newer types than its snapshot

**Found by** an independent tester (a model).

**How it showed.** A `%ROWTYPE` variable had the newest columns and the block's queries the snapshot's, so debits and credits
changed places. `PREPARE` read its types in the same way.

**Cause.** Neither opens a view before it reads its declarations.

**Fix.** Both take the transaction's catalog first, as parameters do.

**Test.** `tests/sql/cases/routines/older_snapshots.case`.
