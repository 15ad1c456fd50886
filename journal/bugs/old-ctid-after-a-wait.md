# A writer that had waited still matched the row's old ctid

**Found by** a new case for lookups by `ctid`, run against PostgreSQL 18.

**How it showed.** Under READ COMMITTED, `DELETE ... WHERE ctid = ANY (ARRAY(SELECT ctid ... WHERE done))` waited for another writer of a row,
and then deleted it, though it was no longer done. `SELECT ctid ... FOR UPDATE` gave the old value after such a wait.

**Cause.** The second look at a changed row read its columns again, but not the hidden copy of the whole row from which `ctid` is computed.

**Fix.** In a statement that uses `ctid`, that copy is made again too, and counts as changed. Updates, deletes, merges and locks share that code.

**Test.** `tests/sql/cases/write/rows_by_ctid.case`.
