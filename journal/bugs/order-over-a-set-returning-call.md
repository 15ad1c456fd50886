# A key's order was taken to cover a value computed from a set

**Found by** an independent tester (a model).

**How it showed.** `ORDER BY id, unnest(cents) * 2` left rows unsorted, and a `GROUP BY` under such an order split its
groups.

**Cause.** The wanted order went down to the scan unless it named a call's own column. A scan of a unique key claims any
order after that key, which stops being true once each row has become several.

**Fix.** The order goes down only if the input has every one of its columns. Joins, the other steps that repeat rows,
already ask that, and grouping sets keep no order.

**Test.** `tests/sql/cases/query/order_over_sets.case`.

**Cost.** An index on an expression no longer gives the order of rows that a set-returning call has expanded.
