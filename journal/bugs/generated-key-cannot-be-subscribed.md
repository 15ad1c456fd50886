# No PostgreSQL could subscribe to a table with a generated key

**Found by** an independent tester (a model).

**How it showed.** The stream sent the generated column and the initial copy did not, so no declaration of it
on the subscriber fitted both.

**Cause.** Generated columns are left out of the stream unless they are in the replica identity, and a
subscriber copies only the columns that `pg_attribute` shows as not generated.

**Fix.** On a replication connection `pg_attribute` shows such a key as plain, and `COPY TO` takes it. A
subscriber that declares it plain gets the copy, inserts, updates and deletes. The first try left the key out
of the stream and sent the whole old row. A tester showed that this only moved the jam to the first update,
and stopped subscribers that had worked.

**Test.** `test_a_generated_key_is_in_a_subscriber_s_copy_and_in_its_stream` in `tests/e2e/test_slots.py`.

**Cost.** A subscriber that declares the key as generated still cannot follow updates, as with PostgreSQL 15
as the publisher.
