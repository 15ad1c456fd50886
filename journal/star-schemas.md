# TPC-DS, and DuckDB

**Method.** The server's CPU, least of three runs, all in memory, on a busy machine. Baton had three workers, and PostgreSQL 18 one core and no JIT.
TPC-DS was at scale 1 only, with the first statement of each query. PostgreSQL was stopped at 10 s in nine queries, so their ratios are too low and their answers
were not compared. All the others' were equal.

| Times as fast as PostgreSQL | Geometric mean | Worst |
|---|---|---|
| Odd queries, before | 2.6 | Q95 did not finish |
| With the estimates below, and a hash join that indexes its table by a dense integer key | 5.8 to 6.5 | |
| With the rest | 8.4 to 8.7 | 1.8 |
| **Even queries, held out, both servers in turns** | **9.3** | **0.4 (Q78)** |
| Those after mending Q78 and Q4, so no longer held out | 10.8 | 2.2 |

Most of the loss was in estimates, and most of those came from the calendar. It has 200 years, and the facts have five, so a filter on one year was taken to keep
a two-hundredth of the facts where it keeps a fifth. Loops were then chosen over hundreds of thousands of rows.

| Change | Seen alone |
|---|---|
| A join counts only the part of a dimension that lies within the facts' keys. Distinct values that lie in runs are counted as runs, and a CTE keeps its columns' statistics | No |
| A plan remembers each condition's selectivity | It was 42% of Q85's 34 ms of planning |
| A long OR implies a list for each column that all its branches fix | No |
| `LEFT JOIN ... IS NULL` is estimated as an anti-join | Q78, from 9.3 to 1.2 s |
| `numeric` adds in 128 bits before it takes the general way | Q4, from 7.4 to 4.0 s |

With all of them Q53 went from 874 to 20 ms, and Q95 takes 1.3 s. A filter is still not pushed into a CTE that is read twice.

The analyst's twelve even queries, measured in the same way, are 10.3 times as fast, and the worst 4.6.

## TPC-H against DuckDB

Scale 0.8, DuckDB 1.5.1 with its own tables, three rounds in turns. The figure is the other's CPU over Baton's.

| | Geometric mean | Worst |
|---|---|---|
| Even queries, PostgreSQL | 7.4, 7.9, 7.6 | 2.6 |
| Even queries, DuckDB | 1.7 and 2.0 on one thread, 2.2 on three | 0.70 |
| Odd queries, which were tuned for, DuckDB | 1.8 | 0.63 |

Baton has indexes here and DuckDB has none, and at so small a scale DuckDB's fixed costs count. Do not expect this at larger scales.

The first run after a start, of all 22 at scale 0.5, was 1.65 times a warm PostgreSQL, and the second 5.0. Unpacking leaves is 30% of the first.
