# Finding slow plans

## Problem

Everyday queries were 30 to 70 times slower than on PostgreSQL 18 though an index could serve them:
groups under a LIMIT, a date column against `now()`, a `UNION ALL` of daily tables, `EXISTS` under an OR.
`bench/compare_plans.py` was written to find more, over even, skewed and clustered columns.

**The machine was shared and had a load of 50 to 100 on 32 cores.** So the figures are CPU time on one core
and not wall time, and only large ratios mean anything: two runs of one build differed by a third in the count below.

| 200 queries, `--seed 2` | Geometric mean | Over 1.5 times slower | Worst |
|---|---|---|---|
| Before | 0.98 times as fast | 55 | 310 times |
| After tuning to `--seed 1` only | 1.39 | 48 | 183 |
| After ranks under a LIMIT, which this seed showed | 1.50 | 33 | 140 |

## Choices

| Slow kind | Chosen | Not chosen |
|---|---|---|
| A range on a parameter | Keep both plans, and measure the range in the tree as the scan starts | Planning again for each value, as PostgreSQL does at first. Sessions share plans |
| An index gives only the first sort key | A `Limit` with ties below the sort | An incremental sort operator. It would gain only without a LIMIT |
| A filtered scan in key order, hoping to stop soon | Charge it 5% of the rows that it may pass over | Sampling the correlation of two columns |
| `EXISTS` under an OR | Hash it as an `IN`, by cost | A left join. A re-check would keep its old match |
| A bound of a wider time type | Narrow it by the zone's most generous offset nearby, and keep the filter | Comparing in the index. Where clocks skip, the cast is not monotonic, and PostgreSQL 15's index scan misses rows there |

## What is still slow

- An OR whose branches depend on parameters is planned from guesses, and so is the order of joins.
- Comparing a `timestamp` column with a `timestamptz` converts every row, at about 200 ns each.
- Conditions joined by AND use one index, and each entry costs a descent of the table.
- An unprepared lookup by key has no hot spot to fix: allocation is 10% of its time, the grammar 3%, and nothing else
  reaches 1%. It would take sharing plans between statements that differ only in constants.
