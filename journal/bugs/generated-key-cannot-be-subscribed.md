# No PostgreSQL could subscribe to a table with a generated key

**Found by** an independent tester (a model).

**How it showed.** The stream sent the generated column and the initial copy did not, so no declaration of it on the
subscriber fitted both.

**Cause.** Generated columns were left out of the stream unless they were in the replica identity.

**Fix.** They are always left out, as the manual says. Such a table is streamed as `REPLICA IDENTITY FULL`, so its rows
can still be told apart. A PostgreSQL subscriber that is keyed by that column takes inserts but no updates, as it would
from PostgreSQL 15.

**Test.** `test_a_generated_key_is_left_out_and_the_whole_old_row_is_sent` in `tests/e2e/test_slots.py`.

**Cost.** Such a table logs its whole old rows.
