# Queries that escaped the memory limit, or failed to spill

**Found by** an independent tester (a model).

**How it showed.** A `ROLLUP` of 2,000 keys and a `DO` block of 10 MB each took a node of 256 MB to over 800 MB. A
set-returning call that seldom gave a row got 53200, and so did a `GROUP BY` whose `max` of a text grew late.

**Cause.** The planner made an expression for each key of each set with no look at memory, and a block's body was
scanned without being admitted. The call's arguments were freed only when it gave rows. `min` and `max` can merge, which
was taken to mean that they do not grow.

**Fix.** Grouping sets share their expressions, and planning them and building any long list of evaluators wait for
room. A block's tokens count with its statement's. The arguments of calls that gave nothing are freed at once. `min` and
`max` of texts and arrays put their rows off when memory is short, as `string_agg` does, also in a parallel plan's last
step.

**Test.** `tests/e2e/test_long_statements.py`.

**Cost.** Eight more bytes for each group with such a `min` or `max`. Not measured.
