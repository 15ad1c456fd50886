# A new table stored a type's old fields

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ job made the first table of a composite type that had gained a field since its snapshot. Its
rows could not be read whole, nor restored from a dump.

**Cause.** A definition required only enums and functions to be the same in the snapshot, and only those that it named itself.

**Fix.** It requires that of all that it reaches: composite types, domains, their parts, the functions that functions call, and
the names of labels.

**Test.** `tests/sql/cases/routines/older_snapshots.case`.
