# A partition's changes came under its root's old name

**Found by** an independent tester (a model).

**How it showed.** After two tables swapped names, a subscriber deleted rows from the wrong one.

**Cause.** A rename locked only the root, and a partition's writer holds only the partition.

**Fix.** Saving a root with a new name or schema, or renaming its schema, locks and revises the partitions that are published
through it.

**Test.** `test_renaming_a_root_waits_for_the_writers_of_its_partitions` in `tests/e2e/test_publication_names.py`.
