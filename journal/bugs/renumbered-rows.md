# A waiting UPDATE or DELETE lost rows whose keys were renumbered

**Found by** an independent tester (a model).

**How it showed.** One session shifted or swapped primary keys while another waited to update every row. The
waiter skipped some rows, changed others twice, or deleted a row that its snapshot never had. FOR UPDATE gave
rows twice, and MERGE got a false 21000. A waiter whose row had been deleted also waited for whoever was
inserting its key again, which made deadlocks that PostgreSQL does not have.

**Cause.** A row was known only by its key. At a moved row's new key the waiter took whichever row was there,
and it took its own stamp on a key as proof that it had changed the row that used to be there.

**Fix.** `RowAccess::find_fate` walks a key's chain back to the version that the caller knows, also below the
transaction's own stamp and before any wait. A row that moved is known at its new key by the writer and
statement of the tombstone that it left. `Transaction::follow` is the one way to chase a row, and the sets of
moved keys in UPDATE and MERGE are gone. No format changed.

**Test.** `tests/sql/cases/write/renumbered_rows.case`, whose expectations PostgreSQL wrote.

**Cost.** A waiter reads the versions since its view of a key that has been deleted and used again. Not
measured.
