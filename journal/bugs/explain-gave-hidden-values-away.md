# EXPLAIN over a view or a policy gave hidden values away

**Found by** an independent tester (a model).

**How it showed.** Row counts changed with the bound in a condition, so a search found a value in rows that the role could not read.

**Cause.** Estimates come from a sample of all rows, and from the sizes of key ranges. ANALYZE also counted the rows beneath the step that hides them.

**Fix.** For such a role `EXPLAIN` plans again with neither, says so, and measures only the top step.

**Test.** `test_hidden_estimates.py`.

**Set aside.** Trying only leakproof operators on the sample, as PostgreSQL does: `<=` is one, and is enough for the search. Hiding only the numbers: the plan's shape changes at a value too.

**Cost.** That role is not always shown the plan that its statement would get. Timing still tells something.
