# An excluded table spoiled a dump

**Found by** an independent tester (a model).

**How it showed.** With `-T`, a function that returned the table's rows was dumped, and the restore refused everything.

**Cause.** A routine belonged only to its schema.

**Fix.** It is left out and named, with its grants and what calls it.

**Test.** `tests/e2e/test_dump_choices.py`.
