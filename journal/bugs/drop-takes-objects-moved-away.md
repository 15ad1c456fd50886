# A DROP took objects that a commit had moved away

**Found by** an independent tester (a model).

**How it showed.** `DROP SCHEMA ... CASCADE` waited for a transaction that moved a table out of the schema,
and then dropped that table. So it went with an enum, with a sequence given to another table, and with a view
pointed elsewhere.

**Cause.** Dependents were listed before they were locked. Adding a dependency locks its target, but removing
one does not.

**Fix.** `Edit::lock_listed` lists, locks and lists again. Every cascade goes through it, and so do the
siblings: DROP OWNED, REASSIGN OWNED, and the owned sequences of TRUNCATE, SET SCHEMA and OWNER TO.

**Test.** `tests/sql/cases/schema/after_a_wait.case`.

**Cost.** A DROP without CASCADE now waits for a dependent's lock before it refuses. Changing a table's owner
waits for users of its sequences.
