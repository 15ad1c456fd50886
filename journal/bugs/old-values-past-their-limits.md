# Dumps with values that 0.2.0 had let past their limits did not restore

**Found by** an independent tester (a model).

**How it showed.** A dump with `jsonb` nested past 256, or with rows that `ADD COLUMN` had taken past 4,000 bytes, was refused.
An array of two million integers could be stored on a small node, and not dumped.

**Cause.** A load applied limits that those values were past already. An array was unpacked, printed and escaped whole.

**Fix.** When a load is refused, the restore tries again with `baton.as_stored`, which takes `jsonb` of any depth and size if it is
in canonical form. That is checked without a tree. A row that is too wide is written in the oldest layout that says the same, so
such rows can be updated in an upgraded folder too. For a table of over 280 columns, the restore takes the widest row's values as
the first defaults, which the shape keeps for the columns that do not fit. Arrays are printed in slices, and read without a list of
their elements.

The widest row is a guess at the values that the columns were added with. If it is wrong, the restore fails as before.

**Test.** `test_values_and_rows_past_their_limits_are_restored` and `test_an_array_that_a_node_took_comes_back`, in
`tests/e2e/test_dump_misfits.py`.

**Cost.** A restore reads the parts of such a wide table once more. Not measured.
