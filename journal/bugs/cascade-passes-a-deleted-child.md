# A cascade passed a child that was deleted while it waited

**Found by** [generated schedules](../schedules.md).

**How it showed.** Under REPEATABLE READ, deleting a parent went on where PostgreSQL gives a serialization failure (40001). Every key still held.

**Cause.** A child was compared with the snapshot only when it was about to be changed, and not when it had gone or lost the key.

**Fix.** Every child that the search found is compared. One that was gone before the search still does not count, as in PostgreSQL.

**Test.** `tests/sql/cases/isolation/action_meets_a_changed_child.case`, whose answers PostgreSQL 15 wrote.
