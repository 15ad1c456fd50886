# LIKE copied newer columns than the snapshot's

**Found by** an independent tester (a model).

**How it showed.** Under an old snapshot, `CREATE TABLE copy (LIKE t)` and `INSERT INTO copy SELECT * FROM t` swapped debits and
credits. A temporary view read an enum's newer labels, or got 40001 after any change of its table.

**Cause.** Every definition read the newest catalog, and `LIKE` did not compare it with the snapshot's.

**Fix.** `LIKE` compares its source with the snapshot's, so a lasting table gets 40001. That would cancel a report, so a temporary
object is defined wholly by the snapshot's catalog, with the newest rights. A role that the snapshot lacks could own nothing
there, and still gets 40001.

**Test.** `tests/sql/cases/routines/older_snapshots.case`.
