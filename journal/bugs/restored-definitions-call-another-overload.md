# Restored definitions called another overload

**Found by** an independent tester (a model).

**How it showed.** Defaults, generated columns, views and policies called an overload that had been added after them, after `pg_restore`
too.

**Cause.** Stored text knows its function, but was printed without the casts that had chosen it.

**Fix.** Where a name is overloaded, each argument is printed with a cast to its parameter's type. The first try made an index unrestorable,
by casting a column to its own domain. A dump that 0.4.0 made lacks the casts, and nothing in it says which overload was meant.
A needless cast also hid a restored index from `ON CONFLICT`, so an index gets only those that convert something.

**Test.** `tests/e2e/test_restore_order.py`.
