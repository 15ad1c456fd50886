# In a restore, a policy read a materialized view before it was filled

**Found by** `test_what_is_dumped_restores`, with seeds 15 and 123.

**How it showed.** A function in a key or index failed, or gave other values, if it read a table whose policy needs a materialized
view.

**Cause.** The order of refreshes followed views and functions, but not policies. The first guess was that the view had been
refreshed before some table was attached. Refreshing again between rounds did not help these seeds.

**Fix.** A table's name leads to its policies.

**Test.** `test_a_materialized_view_is_filled_before_a_policy_reads_it`, in tests/e2e/test_dumped_extras.py.
