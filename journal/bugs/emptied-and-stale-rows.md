# A subscriber emptied rows that it should keep, and kept rows that it should empty

**Found by** an independent tester (a model).

**How it showed.** The state was `following`, and a table differed. A streamed `TRUNCATE` took another subscription's rows, or
those of a partition that is an inheritance child on the publisher. A first copy landed on rows from before its table had
left the publication, or from its root.

**Cause.** Only `copy_again` asked whose rows lie in a table. And a table that had left was forgotten once its changes had come.

**Fix.** `shared_rows` answers that for all three. A `TRUNCATE` stops at another subscription's rows. It spares a partition
that is followed by name and not named, and doubts the parent: PostgreSQL 15 may list a root and its partition and send only the root's name,
so sparing alone could be wrong. A departure is kept while its table exists, and a table that joins with such rows is doubted.
Emptying it unasked lost as an option, since it may have rows that were written here.

**Test.** `tests/e2e/test_emptied_tables.py`.

**Cost.** A stored row for each table that has left.
