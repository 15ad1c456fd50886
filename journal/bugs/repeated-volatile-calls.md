# Volatile calls that PostgreSQL repeats were made once

**Found by** an independent tester (a model).

**How it showed.** Two `array_agg(nextval('s'))` gave the same list, and `nextval('s') BETWEEN 1 AND 1` was true.

**Cause.** Equal aggregates were merged, and `BETWEEN` shared its operand, whether or not they were volatile.

**Fix.** A volatile aggregate is never merged. Each comparison of a `BETWEEN`, or of an `IN` over columns, binds a
volatile operand anew, and `SYMMETRIC` does that for its bounds too.

**Test.** `tests/sql/cases/query/repeated_volatile_calls.case`. `binding/comparisons.case` had pinned the single call,
and now has PostgreSQL's answer.

**Cost.** None.
