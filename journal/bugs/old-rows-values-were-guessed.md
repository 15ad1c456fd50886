# What old rows held in a column was guessed

**Found by** an independent tester (a model).

**How it showed.** Under `following`: a default that the first copy had given, a `bigserial` whose first value matched the publisher's constant, and
values that an earlier body of a function had computed there.

**Cause.** A column's shape or its first row stood for all its rows, and a copy's computed values for the publisher's.

**Fix.** The guesses are gone. Where the shapes cannot tell, the table is compared, by [the design](../proven-tables.md).

**Test.** `test_defaults_that_a_copy_gave_are_remembered` and the two after it, in `tests/e2e/test_proven_tables.py`.
