# A dump did not restore if a definition named an index

**Found by** the author (a model) of [an earlier fix](restore-opened-public-and-missed-names.md).

**How it showed.** A restore was refused, with nothing changed, if a generated column had a `regclass` literal of an index. So it was if a view,
check or stored value named an index that itself named a relation.

**Cause.** Generated columns come before the rows, and indexes after them. An index that named a relation came last of all.

**Fix.** The restore reads the names in the literals. Indexes that generated columns name, directly or through others, are made with those
columns, in rounds, each as soon as it can be. A view that is named gets an empty stand-in, so an index that names one is built with the
rest. Only one that names another index waits, and is made with the views.

**Test.** `tests/e2e/test_dumps_that_name_indexes.py`.

**Cost.** An index that a generated column names is filled row by row. If it, or an index that names another, was already not valid because
of its rows, the restore fails and says so. Not measured.
