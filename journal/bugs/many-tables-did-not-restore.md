# A dump of very many tables did not restore

**Found by** a review (a model) of the limit on definitions.

**How it showed.** The restore got 53200 with the memory that had held the same tables.

**Cause.** The limit is newer than the databases, and bound restores too.

**Fix.** A superuser's session with `baton.restoring` may take twice as much. The restore sets it, and warns if it has left no room.

**Test.** `test_a_superuser_restores_more_definitions_than_could_be_created` in `tests/e2e/test_dump_misfits.py`. For a small catalog beside
a heap that queries have filled, `tests/sql/ddl/catalog_memory_test.cpp`.

**Cost.** At first there was no limit for it, [which was a bug](restore-outgrew-the-memory.md).
