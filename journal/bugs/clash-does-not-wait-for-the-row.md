# A clash did not wait for the row's writer

**Found by** [generated schedules](../schedules.md).

**How it showed.** An insert got a unique violation (23505) at once, while another transaction had updated other columns of the row with that key.
PostgreSQL waits, and succeeds if that transaction then deletes the row.

**Cause.** Such an update leaves the index's entry alone, so the entry had no writer to wait for.

**Fix.** After a clash, `insert_after_holder` reads which row has the key, waits for its writer without a lock, and tries again. INSERT, UPDATE, COPY
and `ON CONFLICT DO NOTHING` all call it. `DO UPDATE` already waited in the row's queue.

**Cost.** Each clash in a secondary index reads the row and tries once more. Not measured.

**Test.** `tests/sql/cases/isolation/clash_waits_for_the_row.case`, whose answers PostgreSQL 15 wrote.
