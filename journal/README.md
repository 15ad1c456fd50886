# Journal

Why Baton is as it is: each entry has a problem, the options, their numbers and the wrong guesses. An entry tells of its
own time, and "the design" in one is the plan from before any measurement. [The manual](../README.md#manual) describes today's product.

[bugs/](bugs/README.md) has a page for each bug that was fixed after 0.2.0, and [cost-of-correctness](cost-of-correctness.md) what those fixes cost.

## Versions and snapshots

| Entry | Decided |
|---|---|
| [version-store](version-store.md) | Old versions are the replaced bytes, in an append-only store, and not rows in the table |
| [snapshot-representation](snapshot-representation.md) | A snapshot is an upper ID and a list of open writers |
| [old-snapshot-reads](old-snapshot-reads.md) | The oldest snapshot reads one version a row, and those are kept together by key range |
| [queue-head](queue-head.md) | Each node remembers runs of deleted rows in memory, and scans jump over them |
| [retention-limit](retention-limit.md) | Old versions and slots may keep as much as the disk has room for |
| [transaction-outcomes](transaction-outcomes.md) | Only rollbacks are recorded, in a ring of bits, so that a client can ask how its commit ended |
| [prior-art](prior-art.md) | Where other engines' failures led away from PostgreSQL's design |
| [kept-snapshots](kept-snapshots.md) | A kept snapshot is a log record, and the primary resolves its name |
| [recent-past](recent-past.md) | The log's endings are stored in pages, and give any moment's snapshot |
| [reading-past-rows](reading-past-rows.md) | A past table is read by a query of its own |
| [fresh-reads](fresh-reads.md) | A replica's sessions share rounds of questions to a primary that a voter has confirmed |
| [serializable](serializable.md) | SERIALIZABLE writers: validation at commit, and three ways past a hot row |
| [one-state](one-state.md) | A serializable transaction that a lock has taken ahead shows nothing until its snapshot has caught up |
| [one-account-of-snapshots](one-account-of-snapshots.md) | The limit, its warning and the status read one account of what each snapshot keeps |
| [rights-in-the-past](rights-in-the-past.md) | An import of the past is read-only, and today's rights always apply |

## Locks and commits

| Entry | Decided |
|---|---|
| [early-lock-release](early-lock-release.md) | Locks pass on when a commit is appended, before it is saved |
| [holding-back-replies](holding-back-replies.md) | Replies wait for unsaved commits at one place, where bytes leave the node |
| [lock-handoff](lock-handoff.md) | A lock hands on the commits that its last holder depended on |
| [hot-locks](hot-locks.md) | A hot row goes first to waiters on the releasing thread, at the price of strict order |
| [bulk-row-locks](bulk-row-locks.md) | Past a budget, a transaction's row locks go into Bloom filters |
| [the-cached-nights-tail](the-cached-nights-tail.md) | Local replicas get cores of their own, and a node's use of its disk follows its syncs |
| [commit-latency](commit-latency.md) | Batches of log are spaced by the time that one takes to save, and the log's threads get priority |
| [counts-under-constraints](counts-under-constraints.md) | A row count leaves early if the statement would do the same to the saved row |
| [cancelling](cancelling.md) | Whoever waits for a row that is being rolled back undoes it |

## Storage

| Entry | Decided |
|---|---|
| [short-writes](short-writes.md) | A write's record has a shorter spelling |
| [log-writes](log-writes.md) | One direct, synchronous write at a time, into segments that were written before |
| [damaged-log](damaged-log.md) | A seal in each write tells damage from a torn end, and a voter's copy mends it |
| [page-store](page-store.md) | Pages are never overwritten, in place of a double-write buffer, and checkpoints are a rolling sweep |
| [copies-that-resume](copies-that-resume.md) | A copy goes on from any peer, and compares pages by their contents |
| [long-work](long-work.md) | Checks use idle cores, and validation lets writers go on |
| [terabytes](terabytes.md) | Neighbouring pages share their queues' memory, maps are amended, and log is kept for absent members |
| [three-terabytes](three-terabytes.md) | Running 3 TB |
| [queued-changes](queued-changes.md) | A page's few changes wait in memory and in a journal, so that the page is not written for each |
| [asynchronous-reads](asynchronous-reads.md) | Workers read pages in batches from their own loops, through io_uring or AIO, with no threads for it |
| [cpu-of-a-payment](cpu-of-a-payment.md) | Queues were the dear part of a miss. Prefetching and a profile-guided build gain little |
| [rounds](rounds.md) | Writers that share their system calls cost up to a tenth less, and wait a little longer. Huge pages gain nothing |
| [packed-leaves](packed-leaves.md) | A leaf is cached, read and changed in its stored form, and hot rows are cached apart |
| [side-tree](side-tree.md) | A row's wide values lie in a second tree under its key, its stamp stays the only lock, and old rows move under their own stamps |
| [tight-leaves](tight-leaves.md) | The pool is cut into runs of blocks, leaves share symbol tables, and old stamps are cleared but for their writers |
| [disk-queue](disk-queue.md) | A page server answers each read as it ends, writers first, under a depth that follows their waits. That at first hurt reports |
| [tree-handle](tree-handle.md) | Every read of entries passes through one handle, which checks the pin |
| [packed-pages](packed-pages.md) | Pages stay 16 KiB, and are stored packed, in 512-byte sectors |
| [purging](purging.md) | Large deletes, cleanup and rollback sort their keys, and change each leaf once |
| [slowing-writers](slowing-writers.md) | A large cache lists its changes too, and writers slow to the pace of checkpoints before they must stop |
| [one-policy-for-room](one-policy-for-room.md) | A disk has one level of fullness |
| [filling-gaps](filling-gaps.md) | Rewritten pages go into the gaps between others, by writes of single sectors |
| [giving-space-back](giving-space-back.md) | A freed page is only its log position, and files shrink by moving pages |
| [cache-pressure](cache-pressure.md) | Pages that keep changing stay cached longest, and queries' reads yield to replay's |
| [memory-limit](memory-limit.md) | The whole heap is measured, and large statements take turns near the limit |
| [date-style](date-style.md) | Ambiguous dates stay out of shared plans, and stored ones are always read month first |
| [row-format](row-format.md) | Fixed-width columns have fixed offsets, so an update changes few bytes |
| [online-check](online-check.md) | Trees are checked without locks, and indexes by sums of hashes |
| [runs-on-disk](runs-on-disk.md) | Loads and merges write 16 neighbours together, so a scan reads them with one request |
| [row-order](row-order.md) | Rows may lie in the order of their insertion, but the key's order stays the default |
| [key-filters](key-filters.md) | Proving a random key absent without reading its leaf |
| [stored-queues](stored-queues.md) | Bundles: writing less where memory is short, and a start that reads no queue |
| [ledger](ledger.md) | What a ledger with random keys reads and writes beyond memory |
| [memory-of-crowds](memory-of-crowds.md) | A statement that grows takes its turn for memory, and waits holding little |

## The cluster

| Entry | Decided |
|---|---|
| [failover-protocol](failover-protocol.md) | The voter with the best log takes the epoch, so nobody fetches log in an election |
| [cluster-version](cluster-version.md) | It rises with an epoch, so raising it is a switchover |
| [deposed-primary](deposed-primary.md) | It keeps its cache, and replays only the pages that had unsaved changes |
| [confirming-every-reply](confirming-every-reply.md) | Every reply that tells of data waits for a confirmation, which is asked for as the request arrives |
| [ids-behind-the-calendar](ids-behind-the-calendar.md) | A jump of transaction IDs stops at the calendar, so that a restore with no witness can pass them |
| [proof-before-erasing](proof-before-erasing.md) | One pure function decides whether a node erases, keeps or sets aside its data, and it erases only on proof |
| [leaving-version-4](leaving-version-4.md) | A cluster from before version 5 stops every node, and its tables are mended once |
| [slow-machines](slow-machines.md) | The quickest sync, the traffic and a short trial tell a slow primary from an overloaded one |
| [zones](zones.md) | Zones guide the choice of voters, and no rule of safety rests on them |
| [standby-region](standby-region.md) | A standby region: turns, the planned switch, and fencing |
| [leases-and-firewalls](leases-and-firewalls.md) | A new primary always waits out the old one's lease, which is short |
| [positions-after-a-loss](positions-after-a-loss.md) | After `baton recover`, the positions that clients see jump ahead |
| [ids-after-a-lost-skip](ids-after-a-lost-skip.md) | etcd, or else the calendar, bounds the transaction IDs that a lost log gave |
| [limits-after-a-loss](limits-after-a-loss.md) | Which of the limits after a loss no program can remove, and why |
| [replication-stream](replication-stream.md) | Senders to the synchronous replicas woke at every event, until batches were spaced |
| [replay](replay.md) | Replay is one thread that is fed ahead, since a parallel one was no faster |
| [relay-tree](relay-tree.md) | The primary chooses every replica's parent, and alone keeps their leases |
| [lending-packed-pages](lending-packed-pages.md) | A page server caches and lends leaves packed, and reads its misses in batches |
| [lending-rows-and-columns](lending-rows-and-columns.md) | Readers borrow excerpts of leaves, which never enter the pool |
| [page-servers](page-servers.md) | Repair, cache misses and rebuilding a shard all borrow a page in the same way |
| [borrowing-replicas](borrowing-replicas.md) | Replicas that store nothing, their log in memory, and cheaper replay |
| [tls](tls.md) | TLS lies beneath the sockets, and peers key it by the cluster's secret |
| [repair-and-restart](repair-and-restart.md) | Repair follows what commits suffer. Voters keep little log for a start to replay |
| [warm-successors](warm-successors.md) | Voters read the primary's hot pages, and every node its own after a start |
| [region-rules](region-rules.md) | A partner is known by its id, each voter holds its own lease, and the turn orders histories |
| [loans-that-always-arrive](loans-that-always-arrive.md) | A loan outlives its waiters, and makes progress under any steady lag |

## SQL

| Entry | Decided |
|---|---|
| [parsing](parsing.md) | Statements come from libpg_query's raw structs, and their size is checked first |
| [values](values.md) | A value is two words, with no type tag |
| [executor](executor.md) | One batch executor serves both payments and reports |
| [shown-expressions](shown-expressions.md) | Definitions are stored as written, and shown as PostgreSQL shows them |
| [order-of-evaluation](order-of-evaluation.md) | The planner adds one-row steps only where volatile calls can affect each other |
| [parallel-queries](parallel-queries.md) | Parallel stages store their rows, so no operator needed a concurrent form |
| [report-cpu](report-cpu.md) | Nodes are searched by interpolation, and lookups descend in batches |
| [planner-statistics](planner-statistics.md) | A column is sampled when a plan asks, so there is no ANALYZE |
| [plans-against-postgresql](plans-against-postgresql.md) | Generated queries find slow plans, and a range on a parameter keeps two plans |
| [plans-across-literals](plans-across-literals.md) | Literals become parameters where that cannot change the meaning or the best plan |
| [shared-plans](shared-plans.md) | Each worker has one cache of plans for all its sessions |
| [planner-rewrites](planner-rewrites.md) | The planner rewrites subqueries, outer joins and conditions, and plans again for bound values |
| [column-chunks](column-chunks.md) | Runs of leaves that do not change keep their columns in the cache |
| [scans-beyond-memory](scans-beyond-memory.md) | A long scan reads columns from leaves with updates, and goes past a full pool |
| [star-schemas](star-schemas.md) | A join counts only the part of a dimension that its facts use |
| [reports-on-many-replicas](reports-on-many-replicas.md) | Other replicas are sent a plan and a range of keys, and give back partial aggregates |
| [repeated-work](repeated-work.md) | What is the same for every row is worked out once |
| [regex-preferences](regex-preferences.md) | RE2 finds a match's possible ends, and Baton chooses among them as PostgreSQL does |
| [enums](enums.md) | An enum's value is its type and a rank of any length |
| [functions-and-triggers](functions-and-triggers.md) | One interpreter on nested frames, with plans that are checked at each use |
| [public-schemas](public-schemas.md) | What 18 public schemas needed: notifications in the log, tokens as index entries, policies in the bound query |
| [deferred-constraints](deferred-constraints.md) | A deferred foreign key queues key values, and a clashing unique entry is set aside |
| [concurrent-index-build](concurrent-index-build.md) | An index is built from a snapshot, and then repaired |
| [privileges](privileges.md) | Privileges are checked against the newest catalog, on every run |
| [answers-that-still-differ](answers-that-still-differ.md) | Which answers still differ from PostgreSQL's |

## Sessions and operation

| Entry | Decided |
|---|---|
| [epoll-or-io-uring](epoll-or-io-uring.md) | Sockets use epoll, since io_uring showed no clear gain |
| [short-and-long-work](short-and-long-work.md) | A worker ranks requests by the work that each has done, and long work keeps a quarter |
| [admission](admission.md) | A request waits only for what is used up, and a lock's waiter fetches its pages just before its turn |
| [statistics](statistics.md) | Each worker counts for itself, with the clock readings that it already takes |
| [off-by-default](off-by-default.md) | Which settings are off, why, and when to turn them on |

## Moving data

| Entry | Decided |
|---|---|
| [bulk-loads](bulk-loads.md) | A load sorts its rows, and writes all those for one leaf at once |
| [copy-printing](copy-printing.md) | Values are printed straight into the output buffer |
| [dump-by-key-range](dump-by-key-range.md) | A dump cuts tables at keys from their trees' inner pages |
| [dump-on-several-machines](dump-on-several-machines.md) | Further machines call one leader, and take parts as they come free |
| [partitions](partitions.md) | Each is a table, bounds are index keys, and a writer takes one lock |
| [temporary-tables](temporary-tables.md) | Each session has copy-on-write trees of its own, with no log |
| [incremental-catalog](incremental-catalog.md) | Catalogs share what they have in common, and notes say what changed |
| [rehearsed-dumps](rehearsed-dumps.md) | A dump of PostgreSQL runs its definitions on an empty node, to name what a restore would refuse |
| [restore-stages](restore-stages.md) | A restore makes every object first, closed to others, and runs users' functions and gives grants last |
| [restoring](restoring.md) | A dump stops unless all that it leaves out is named, and a restore records each step so that it can carry on |
| [point-in-time](point-in-time.md) | A slot keeps the log for the archive |
| [stream-leads](stream-leads.md) | Suspected faults of streams that were left as they are, and why |
| [subscriptions](subscriptions.md) | A subscription is a session in the primary, which applies many transactions as one |
| [source-fingerprints](source-fingerprints.md) | A subscriber keeps a fingerprint of each table's source, and stops at what it cannot prove harmless |
| [changing-publications](changing-publications.md) | A stream has one list of publications, and a change of the list waits for it or stops the table |
| [settings-of-the-database](settings-of-the-database.md) | The database has settings of its own, and a move from PostgreSQL carries them or stops |
| [incremental-backups](incremental-backups.md) | A backup is one node's log, and layers of pages from any nodes |
| [backups-to-object-storage](backups-to-object-storage.md) | A backup is the chunks of a copy, in an envelope that compresses and encrypts, in a folder or a bucket |
| [change-stream](change-stream.md) | Published changes get log records of their own, which name their shape by its hash |
| [resuming-dumps](resuming-dumps.md) | A dump resumes from a kept snapshot, which it knows by its token |
| [proven-tables](proven-tables.md) | A subscribed table is proven or it is not, and a comparison that runs by itself proves it again |

## Tests and runs

| Entry | Showed |
|---|---|
| [fault-campaigns](fault-campaigns.md) | The history checker's runs, and the bugs that they found |
| [fault-audit](fault-audit.md) | With tiny caches, through faults and an upgrade, nothing was lost or wrong |
| [subscription-generator](subscription-generator.md) | Generated changes of a subscription's sources, and what they found |
| [cost-of-fixes](cost-of-fixes.md) | The fixes of 0.2.0 add a few loads and 7 bytes of log to a payment, and half a second to a failover |
| [cost-of-the-fixes-of-0.7.0](cost-of-the-fixes-of-0.7.0.md) | What they cost the night, in turn with 0.6.0 |
| [protections-removed](protections-removed.md) | The tests of races fail when each protection is taken out |
| [handoff-stress](handoff-stress.md) | Imports and scans stay right under stress, and what had made scans slow |
| [schedules](schedules.md) | Where several sessions behaved otherwise than on PostgreSQL |
| [night-driver](night-driver.md) | How the night's clients measure without disturbing it |
| [where-the-time-goes](where-the-time-goes.md) | What the nodes do and wait for in the night at 100 GB on disk, after each big change |
| [the-nights-start](the-nights-start.md) | The night's first two seconds |
| [the-tail-of-the-night-on-disk](the-tail-of-the-night-on-disk.md) | The evictor's bursts stopped pinned workers, so it takes breaks |
| [cheaper-loans](cheaper-loans.md) | Why the night's reports slowed, and cheaper loans |
| [cheaper-reports](cheaper-reports.md) | Cheaper reports and dumps, reads by sectors, and why restarted page servers read so much |
| [the-night-at-ten-times](the-night-at-ten-times.md), [the-night-at-100-gb-on-many-machines](the-night-at-100-gb-on-many-machines.md) | The night beyond memory on separate machines |
| [loans-over-a-distance](loans-over-a-distance.md) | With 2 ms between nodes, a loan takes 3 ms and seldom holds up a lock. The ceiling on separate machines is still unexplained |
| [the-ceiling-on-separate-machines](the-ceiling-on-separate-machines.md) | What stops writes on page servers, on separate machines |
| [baseline](baseline.md) | The first full night, and what limited it |
| [held-snapshot-runs](held-snapshot-runs.md) | Throughput holds under an old snapshot, and p99 does not always |
| [a-thousand-replicas](a-thousand-replicas.md) | The primary's cost stays level from 12 replicas to 1,000 |
| [page-servers-at-100-gb](page-servers-at-100-gb.md) | Loads grow in step with the data, and the page servers' CPU limits the night |
| [backups-and-dumps-left-open](backups-and-dumps-left-open.md) | Limits of backups and dumps that have no fix, and why |
| [leads-about-definitions](leads-about-definitions.md) | Suspected faults in stored definitions, and which proved true |
| [waits-that-remain](waits-that-remain.md) | Waits that still obey no timeout, or hold up others |
| [limits-of-disks-and-memory](limits-of-disks-and-memory.md) | Admitted limits of disks and memory, as tried on the program |
| [figures-of-earlier-releases](figures-of-earlier-releases.md) | What the manual said of the speed of 0.1.0 to 0.5.0 |
| [runs-for-0.1.0](runs-for-0.1.0.md) | Comparisons with older builds, and figures that no longer hold |
| [build-time](build-time.md) | A folder's sources are compiled and linted several to a unit |
