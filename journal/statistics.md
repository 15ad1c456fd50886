# Statistics that cost short statements little

Monitors need `pg_stat_statements` and counts for tables and indexes. A payment is several statements in a few tens of
microseconds, so a lock, a shared cache line or two more readings of the clock for each would show.

| Figure | Chosen | Passed over |
|---|---|---|
| Scans and rows | Operators keep a pointer to their worker's counters, and are themselves kept between runs | Counting in each session and merging at commit needs a lookup for each table in each transaction |
| A statement's identity | One pass over its text, once for a prepared statement | PostgreSQL's scanner would tokenize every simple query twice. Hashing the tree needs a visitor for every kind of node |
| Its time | The readings that `pg_stat_activity` already takes, at a statement's start and when the session goes idle | Two readings of its own would leave out planning and the commit, as PostgreSQL does |
| Lag as a time | A thread on the primary notes the saved position every 20 ms | Comparing the two nodes' last commit times reports a whole quiet hour as lag, after the first commit that ends it |

In a profile of pipelined two-statement transactions, timing statements took 0.9% of the samples. None of the alternatives was built. The price of going by the text is that `a.x` and `x` are different statements, and
that one text is the same statement under any search path.
