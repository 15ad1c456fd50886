# What is off by default

Nothing that makes Baton faster or keeps a promise is behind a switch, other than doing without TLS. What is off either
needs something that only an operator has, or has a price that not everyone should pay. These reasons were set down
after the settings were built, and only TLS and page servers were timed both ways.

| Setting | Gains | Why it is off | Turn it on |
|---|---|---|---|
| `archive_dir` | [Recovery to a point in time](point-in-time.md) | It needs other disks, and pruning | Wherever a mistake must be undone |
| `[tls]` | [Encryption](tls.md) | It needs certificates, and costs CPU | Beyond loopback, where it is required. `baton init` does |
| `tls = false` | That CPU | The network can read and change everything | Only on a private network |
| `page_copies` | [Data larger than a machine](page-servers.md) | A miss costs a round trip | Before the first start, if the data will not fit |
| `http_port` | Metrics and health checks | No port should open unasked | For Prometheus or a load balancer. `baton init` does |
| `retention`, `slot_retention` | A cap below the disk's room | [No constant suits every disk](retention-limit.md) | If some node has less room than the primary |
| `history` | [Any recent moment's snapshot](recent-past.md) | It holds back disk, and keeps deleted rows readable | Where a mistake must be undone with no restore |
| `log_min_duration_statement` | The text of slow statements | That text can hold users' data | While looking for one |
| `baton.report_commit_lsn` | A commit's position, with no extra round trip | It adds a message to every commit's reply | To read one's own writes on a replica |
| The five timeouts | Stuck work lets go of its locks and snapshot | Any value would end somebody's dump or migration, and PostgreSQL's are off | For each application's role |
| `baton dump --compress` | Smaller parts | It costs CPU, and plain parts can be fed straight to `COPY` | When the disk is the limit |
| `debug_parallel_query` | [Split plans](parallel-queries.md) on small tables | Splitting slows a short query | In tests |
