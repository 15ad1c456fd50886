# A subscriber kept the rows of a table that had been dropped and made again

**Found by** a search for other routes to [a replaced column](column-replaced-in-two-steps.md) (by a model).

**How it showed.** Under `FOR ALL TABLES`, the new table's rows were added to the old ones, and the state was `following`.

**Cause.** Tables were matched only by name.

**Fix.** The subscriber stores the publisher's OID of each table, and stops at a change with another. A refresh copies such a
table anew, and is refused while it has rows.

**Test.** `test_a_replaced_table_stops_it_until_it_is_copied_or_vouched_for` in `tests/e2e/test_reused_names.py`.

**Cost.** It needs cluster version 5 here, and is noticed only at the new table's first change or at a refresh.
