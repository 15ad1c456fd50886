# Under REPEATABLE READ a cascade or a deferred check hid a row of the snapshot

**Found by** an independent tester (a model).

**How it showed.** A cascade, or `SET CONSTRAINTS`, put a row under a key that the snapshot still showed on a
row that another session had deleted. The old row left the snapshot, its other index entries led to the new
row, and a DELETE removed the wrong one.

**Cause.** An insert tests for the reuse of a key only if its view is repeatable, and these two wrote through
the newest view.

**Fix.** Both write through a view of the transaction's own isolation, and get the 40001 that the manual gives
for the reuse of a key. The checks at the commit keep the newest view, since nothing reads after them.

**Test.** `tests/sql/cases/isolation/keys_under_snapshots.case`.

**Cost.** 40001 where PostgreSQL goes on, as for a plain insert of such a key. Speed was not measured.
