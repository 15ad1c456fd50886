# A dump left out the row order of an empty table, and of a materialized view

**Found by** a tester.

**Cause.** An order that a table had chosen for itself was told by its key's having a size. And only tables got the step that sets the option.

**Fix.** It is told by the key's having a tree of its own, and materialized views get that step too.

**Test.** `test_so_do_an_empty_one_and_a_materialized_view` in `tests/e2e/test_dump_choices.py`.
