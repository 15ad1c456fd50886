# A `regproc` stopped the restore

**Found by** an independent tester (a model), as a lead.

**How it showed.** A value whose name had been overloaded could not be loaded. A definition with such a literal was refused even
without that.

**Cause.** Values were dumped by name alone. Literals were stored as they were written, and a restore has no search path.

**Fix.** A dump prints the parameters of an overloaded one. Literals were first stored as OIDs, and a
second tester got a dead one by dropping the function and making it again. Full names then [stopped dumps](view-names-a-routine.md).

**Test.** `test_a_value_names_its_overload`, in tests/e2e/test_dumped_extras.py.
