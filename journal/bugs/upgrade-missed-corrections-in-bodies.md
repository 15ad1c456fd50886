# The upgrade missed corrections in functions' bodies

**Found by** an independent tester (a model).

**How it showed.** A generated column kept its old value if the corrected pattern was in a user's function. So did an index, with a warning, and a row's partition.

**Cause.** The corrections were sought only in the bound expression, where a call is opaque.

**Fix.** The text of every body that it may reach is searched too: for such patterns, for rows, and for polymorphic results beside a domain with a scale.
Recomputing whatever calls a function was rejected. It would overwrite values that were stored under another time zone, or by an earlier body.

**Left.** An `IN` list in a body's subquery is not sought, since its text does not show the types. Nor is a pattern that comes from a column. See `tests/known_issues/test_pattern_as_an_argument.py`.

**Test.** `tests/e2e/test_generated_through_a_function.py`.

**Cost.** The guess errs towards recomputing, as a dump and restore would.
