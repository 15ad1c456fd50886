# Plans for queries that nobody tuned for

0.3.0 lost to PostgreSQL 18 by up to 50 times, always through a bad plan. This entry has what was changed, and what each change gained.

**Method.** CPU of the server, the least of three runs, on three cores of a busy machine, with all data in memory. PostgreSQL ran on one core with the same
indexes and no JIT. The same query varied by 10 to 30% between runs. Only TPC-H's odd queries at scale 0.3 were used for tuning.

| TPC-H, ms | 0.3.0 | First set of changes | With transitive equalities and folded dates | PostgreSQL | What did it |
|---|---|---|---|---|---|
| Q5 | 708 | 255 | 71 | 259 | True sizes of small tables; then `customer.nation = nation.key`, which nobody wrote |
| Q9 | 1,640 | 342 | 235 | 1,047 | Two equalities as one key, and LIKE tried on the sample |
| Q19 | 277 | 19 | 15 | 21 | Filters from an OR |
| Odd queries, times as fast as PostgreSQL | 1.5 | 2.5 | 3.2 | | |

These changes landed together, so the last column is read from the plans. The third column also has [the cheaper functions](repeated-work.md).

| The even queries, held out; times as fast as PostgreSQL | Geometric mean | Worst |
|---|---|---|
| 0.3.0 at scale 0.3 | 1.0 | 0.02 (Q20) |
| Now at scale 0.3, with packed leaves | 3.2 | 1.8 (Q6) |
| Now at scale 0.7 | 2.5 | 1.1 (Q6) |

Only at scale 0.7 did both servers run in the same minute, so trust that row most. Q2, at 13 to 15 times, lifts both means. Every answer equalled PostgreSQL's.

| Kind, on 600,000 to a million rows | Reported for 0.3.0, ms | Now | PostgreSQL |
|---|---|---|---|
| A partial index in another spelling | 30 to 80 | 0.2 | 0.2 |
| 500 composite keys | 14,000 | 4.8 | 7.9 |
| A selective join behind a left join or a view | 170 to 320 | 0.4 to 0.6 | 0.4 to 0.9 |
| Bound values | 40 to 210 | 0.2 | 0.2 |
| Optional filters | 25 to 70 | 0.1 to 0.2 | 0.1 to 0.2 |
| A window's first page | 60 to 110 | 0.3 | 0.3 |

## Correlated subqueries

| Option | |
|---|---|
| Rewrite to a left join with a grouped aggregate | The textbook way, and designed first. It loses `max` by an index, raises errors for groups that no row asks for, runs before a LIMIT, and changes a READ COMMITTED re-check. Each needed an exception. Not built |
| **Keep the subquery, and change over to a grouped run once single runs have cost as much** | Chosen. It works in any clause, needs no good estimate, and can drop the grouped run after an error |
| Change over four times sooner if many runs are expected | Built and removed. The expected number ignored the scan's other filters, so one query grouped 1.2 million rows for 5,500 lookups |

Other correlated subqueries remember their results. Where to test one is a step in the join search, which runs a second time only if the tests are costly.

## Bound values

| Option | |
|---|---|
| Plan every run | Planning is 30% of a short unprepared statement |
| More plans with a choice at run time | It cannot cover a LIKE, an optional filter or a partial index without a plan for each combination |
| **Plan a run for its values if the generic plan is over 1 ms** | Chosen. After three that change nothing, it waits for 500 times the planning time |

The first rule for trying again was one run of 20 times the planning time. On a saturated node every run takes that long, so it was replaced before it was measured.
A threshold of 0.4 ms was tried too, and dropped, since it replanned statements that `Either` already serves. A skewed value in a cheap plan gets an `Either`.

## Lists of keys

A list could be one more kind of key range. As a join with its distinct values it needs nothing of the executor, uses any index and otherwise hashes. The scan's planner
makes that join, after the re-check has been built from the OR, so a row that moves to another listed key still qualifies.

## Sharing out a loop

Dealing rows to the cores in turn was wrong: the generated tests showed `generate_series` coming out of order. Each part now gets a run of the stored rows.
Storing them first then moved volatile calls ahead of those above, so a statement with any is not dealt. It saves no CPU, and its gain in elapsed time was not measured.

## Left

- Joins are left-deep, so a chain of small tables cannot be joined apart from the large one.
- A loop's index scans go down the tree one at a time. Descents of all kinds were a quarter of the odd queries' CPU.
- Of 300 queries from `bench/compare_plans.py`, before the last estimates were mended, 46 took over 1.5 times PostgreSQL's CPU. The mean was 1.7 times as fast. The worst,
  110 times slower, counted a prefix twice, which is mended. A pattern's OR above a view with a join still waits for the join.

## The first few rows

A scan in an index's order is charged a twentieth of the rows that it may pass over, in case those that it wants come late. So it lost to plans that were
ten times slower. PostgreSQL takes the risk. An `Attempt` takes it too, but only until it has spent half of what the safe plan costs. It counts rows and not time, so a
query's plan does not depend on the machine's load. Half of a plan that was thought to join a billion rows was over 20 s, where that plan took 12 ms.
So an attempt now also ends at eight times the cost of the safe plan's scans.

With it came the tighter of two bounds on a page, a second plan for values under a LIMIT, and ties that are asked for a few at a time, which showed no gain of its own.

| 400 queries of `bench/compare_plans.py` | Times as fast as PostgreSQL | The worst, times slower | Over twice as slow |
|---|---|---|---|
| Seed 41, before | 2.6 | 44 | not counted |
| Seed 41, which was used for tuning | 2.6 | 8 and 11 | 28 and 25 |
| Seed 42, held out | 2.3 | 124 and 198 | 27 and 29 |

The worst joined on two keys whose ranges differ, and walked 300,000 rows to its first partner. Now either side of a join may give the order, the rows before the
other side's first key are charged, and one side's bounds are carried to the other. A scan in order that wins outright is an attempt too, as are `min` and `max`.

| The worst of 400, times slower than PostgreSQL | When first run | After mending what it showed |
|---|---|---|
| Seed 42 | 320 | 11 |
| Seed 43 | 1,186 | 7.4 |
| Seed 44, held out | 52 | |

Seed 44's mean is 2.9 times as fast, and 28 are over twice as slow. **Each new seed still finds a new kind.** Conditions joined by AND use only one index.

## More kinds

A query that was over twice as slow was timed again, and the lesser time counts. So these counts are lower than those above.

| Kind | Times slower, before | Change |
|---|---|---|
| A `timestamp` against a `timestamptz`, above a view | 79 | That cast cannot fail, so it may go in |
| A subquery under a LIMIT or `min` | 56 and 43 | An attempt may hold one, and is charged once it ends |
| `EXISTS` whose table gives the order | 39 | Its distinct keys come sorted |
| A long list of pairs inside an OR | 24 | Each column's values are hashed first. Now 3.8 |
| A parameter in a filter, in a plan of under 1 ms | 20 and 13 | It is planned for its values from 0.25 ms |
| A sort key that a condition fixes | 11 | Any index gives that order |
| A bound on `row_number` | 10 | It is a Limit, and so may be an attempt. Now 4.2 |
| A page with a bound on its second column, or a list on its first | 8.5 and 8.8 | The page's bound confines each range |

Two of these made other queries worse at first. A truer cost for one test turned a hash join into a loop that was 156 times slower, until that plan too was made for its values.
A cap on a grouped subquery's cost was spread over rows that a LIMIT never reads.

Planning itself was then the loss: a join's tables are planned many times over. Remembering the ranks of conditions, the sizes of ranges and selectivities, and passing over indexes that nothing names,
together took two queries from 57 to 25 ms and from 12 to 6.6.

| | Queries | Mean, times as fast | Over twice as slow | Worst |
|---|---|---|---|---|
| Seeds 44 to 47, before | 1,600 | 2.9 | 67 | 79 |
| After tuning to them | 1,600 | 3.1 | 34 | 7 |
| 48 to 51, when first run | 1,600 | 2.7 | 40 | 39 |
| 52 to 55, when first run | 1,600 | 2.8 | 41 | 25 |
| **56 and 57, held out** | 800 | 2.8 | 16 | **100**, and then 11 |

That worst has a parameter in a lookup's filter under a LIMIT, which does not yet bring a plan for its values. Also left: no join keeps its order against a small table with no index.

All 22 of TPC-H at scale 0.3, with new parameters, are 7.0 times as fast as PostgreSQL afterwards, and the worst 1.8, with every answer the same.

## Chains of CTEs

Inlined CTEs nest in the planner's stack, and its frames had grown.

| Links that run | Plain | Each with a join | With a join and a grouping |
|---|---|---|---|
| 0.3.0 | 234 | 104 | 46 |
| With the larger frames | 200 | 78 | 37 |
| With nodes made outside the recursive frames | 284 | 124 | 57 |
| **And cut into runs when the stack is short** | 390 | 385 | 385 |

The last is the parser's limit. A larger limit would only have lasted until frames grew again. Always cutting would have changed the plans of chains that fit, since no filter passes a cut.
