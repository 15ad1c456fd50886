# What the study of other engines changed

The study is the project's prior-art survey of PostgreSQL (its commits and reports), InnoDB, SQL Server,
Aurora, Neon, OrioleDB, LeanStore, CockroachDB and others. Nothing here was measured on those engines
except where another entry says so. This lists where it moved us away from the obvious design, which is
PostgreSQL's.

| The obvious design | What went wrong with it elsewhere | What we built |
|---|---|---|
| An importer checks that the exporter lives, then fills its own slot | PostgreSQL 0ebeec35fc3: a slot-by-slot horizon scan misses a pin that moves between slots | The importer checks the *floor*, under a lock that raising it also takes. The exporter is not consulted at all, which is also why a token works on other nodes. |
| Leaves with sibling links | 9a9db08ae46: replay latched one page at a time and a backward scan saw half an unlink. PostgreSQL never merges non-empty pages for fear of such scans | Fence keys, no links, one record for each structure change. Merging needs no separate argument. |
| Cached metadata, invalidated by message | 4909b38af03 and three relatives: messages missed, or multiplied | A catalog for each schema position. |
| Replay waits for conflicting queries, up to a delay | All replay stalls behind one report, and pins and locks conflict even with feedback on | Replay never waits. The one conflict is a floor record, after CockroachDB's replicated cleanup threshold. |
| A heap with vacuum | The supplied baseline: 7,100/s falling to 2,200/s in two minutes under one snapshot | Newest version in place, older ones aside, as in InnoDB and SQL Server's version store. |
| A transaction's outcome in a status table | Freezing, and ID wraparound | Rollback first, then finish. SQL Server's background revert showed that opening need not wait for it. |
| Commit becomes visible as sessions leave an array | Jepsen's long forks between primary and standby | Visibility follows the log's order on every node. |
| Row locks held until the commit is replicated | A hot account is capped at one update for each commit latency | Early lock release, with the read-only case that its first implementations missed. |
| Tombstones stay in the way of new scans | LeanStore's long-reader collapse, and PostgreSQL queue tables | Dead key ranges (`queue-head.md`). |

Two things in the survey we did not take. OrioleDB replays rows in parallel by key; we start with one
thread, which `engine_bench` measured at 186,000 to 280,000 payments a second from a cold disk. And the survey's
"import takes a reference on the exporter's pin" cannot work across nodes, so imports make a pin of
their own.
