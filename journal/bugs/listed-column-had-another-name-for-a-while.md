# A listed column that had another name for a while fed the wrong column

**Found by** the generator of subscriptions, with seed 1260 from PostgreSQL 18.

**How it showed.** A row had NULL in a published column, under `following`. Its value was in a column that the publication's list leaves out.

**Cause.** The two columns swapped names there and swapped back between two looks. The change that came meanwhile had names that both looks knew, in the right order.

**Fix.** A change that lacks a column which both looks list makes the table [unproven](../proven-tables.md).

**Test.** `test_a_listed_column_that_had_another_name_for_a_while_is_compared`, in `tests/e2e/test_proven_tables.py`.
