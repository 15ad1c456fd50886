# Campaigns of the history checker

These runs judged [the promises](../docs/promises.md) up to release 0.1.0, and just after it. They found three bugs
before the release and one after, each of which kept a node or a command from working. None lost a commit.
[The last section](#at-over-20000-commits-a-second-on-separate-machines) has the runs for 0.6.0.

## Before 0.1.0

The campaign checked commit `e72767f` in nine runs, with seeds 311, 405 and 501 to 507, on virtual machines of 8
cores that each ran one or two at a time. A run lasted two to ten minutes, with three members of etcd and
pgbench offering 300 to 1,000 transactions a second. **Every promise was kept.**

- Full copies: five nodes with 32 to 600 MB of memory. One run had TLS and a retention limit of 8 MB.
- Relay tree: 7 nodes, and 22.
- Page servers: three of them and four other nodes, with 32 MB each.

| Faults | Full copies | Relay tree | Page servers |
|---|---|---|---|
| Every node killed at once, also with one disk old or empty | 7 |  | 6 |
| Power loss, as dropped unsynced writes, on each role and on all nodes | 7 | 1 | 11 |
| Kill, pause and restart of each role; both synchronous replicas paused; rolling restart | 47 | 12 | 30 |
| Seven kills in a row while a node starts | 5 | 1 | 6 |
| An empty or old disk in each role; the primary's unsaved log lost | 18 | 7 | 31 |
| One member of etcd, or its majority, killed or paused while a node fails | 6 |  | 1 |
| A second failure during a failover or a voter's replacement | 5 | 6 | 10 |
| Switchover, also with either side failing | 10 | 2 | 2 |
| Full, one-way and partial partitions, 3 of them longer than the lease | 19 | 10 | 17 |
| A hung, full or failing disk in each role | 17 | 4 | 25 |
| Pages damaged under a running node | 5 |  |  |
| A page server away until its shards are rebuilt; all of them away |  |  | 9 |
| **All** | 146 | 43 | 148 |

| Checked | Full copies | Relay tree | Page servers |
|---|---|---|---|
| Acknowledged commits | 226,890 | 25,647 | 116,154 |
| Those that changed the shape | 4,071 | 874 | 3,279 |
| Writes that failed or rolled back, most of them on purpose | 83,551 | 8,459 | 38,885 |
| Commits of unknown outcome | 157 | 34 | 103 |
| Reads of a snapshot | 364,107 | 121,450 | 181,882 |
| Those after a wait | 64,271 | 28,696 | 32,739 |
| Scans of the queue | 219,861 | 91,359 | 112,080 |
| Sums of whole tables | 2,513 | 2,806 | 1,074 |
| Imports that succeeded | 6,781 | 1,315 | 3,331 |
| Readers and imports ended with 40001 | 126 |  |  |
| Sequence values | 659,405 | 73,270 | 333,184 |
| Constraints seen in force | 44,032 | 9,267 | 22,952 |
| Reads after a revocation | 6,651 | 1,334 | 5,768 |
| Slots made under load | 161 | 71 | 180 |
| Streamed commits | 169,931 | 46,647 | 212,981 |
| Statements refused with 53100 or 58030 | 31 |  | 194 |

The engine then changed how it counts retained versions, in `f16dab9`. Seeds 520 and 522 kept every promise
there with full copies and a relay, through 43 faults and 74,587 commits. Seeds 521 and 523, with page servers,
did not: while the cluster was rightly shut, `baton status` and `baton recover` got no answer from the voters.
`ce4f5e2` fixes that, and **every promise was kept** there in three runs of 100 s with the change stream.
Seed 521, with page servers, had 20 faults and 14,879 commits, and seed 524, with full copies, had 12 and
19,315. Both drew from all the default faults, with partitions and disks, but neither needed `baton recover`.
Seed 523 tests the fix: it had 9,106 commits and lost the primary's unsaved log 37 times. Five of those left
the cluster shut, and `baton recover` reopened it each time:

    sudo tests/history/run_history.py local --out /tmp/h --seed 523 --seconds 100 --partitions --stream \
        --nodes 4 --page-servers 3 --memory 32MB --processes 2 --pgbench-rate 700 --faults lose_unsaved_tail

### What earlier runs found

Twenty-three runs on the commits just before had 722 faults and 823,350 commits. None lost a commit or
gave a wrong answer. Four failed, from two bugs. Each seed passed after its fix.

| Seeds | Broken promise | Fix |
|---|---|---|
| 413, 414, 416 | A node killed during its first start on an empty folder never started again | `edce0be`, with `tests/cluster/test_new_folder.py` |
| 405 | A slot that was being made during a failover failed with 42704, not 08006 | `384f3eb`, with a test in `tests/sql/ddl/publication_test.cpp` |

### Damaged files

Commit `03df346` had each kind of file flipped, zeroed, cut or removed, in each role, under a running node and a
stopped one. **Every promise was kept**, through 37 faults and 5,098 commits with full copies (seed 9), and 57
faults and 8,632 commits with three page servers (seed 10). The first such run found that a node without its
list of shards never started again.

    tests/history/run_history.py local --out /tmp/h --seed 9 --once --nodes 4 --memory 32MB --stream \
        --processes 2 --pgbench-scale 1 --pgbench-rate 200 --faults 'damage_*_*_*,damage_needed_log'

## On separate machines

Commit `e72767f` ran for 270 s on six virtual machines, with etcd and `run_history.py record` on a seventh.
Two clusters shared the machines, and so the faults. Every promise was kept in both.

There were four losses of power on one machine and two on all six, which killed the nodes and dropped
their unsynced writes; two full partitions and a one-way one; and three switchovers. After the last,
the new primary's machine was destroyed.

| | Six full copies, one of them relayed | Three voters and three page servers |
|---|---|---|
| Acknowledged commits | 8,401 | 7,325 |
| Commits of unknown outcome | 20 | 17 |
| Reads of a snapshot | 82,519 | 34,072 |
| Imports that succeeded | 1,311 | 954 |
| Constraints seen in force | 10,801 | 7,230 |
| Reads after a revocation | 1,413 | 1,289 |
| Streamed commits | 15,734 | 12,640 |

## The change stream under schema changes

    bench/run_changes.py stress --size small --rate 4000 --seconds 600 --replicas 3 --memory 2GB

That run had 4,820 schema changes, 22 failovers and 2,371,053 consumed commits, and ended with the
consumer's tables equal to those of all four nodes.

## Beside a crowd

One run with `--crowd 10000 --pgbench-scale 30 --memory 32MB --nodes 4`, on 32 quiet cores, made 10,832 commits a second through eight faults in 31 s, outages
included. It used packed leaves, queued changes, unread inserts and cached rows, and kept every promise. With page servers, ten faults have passed only at 2,156 a second.

## At over 20,000 commits a second, on separate machines

Do the promises hold at 20,000 commits a second or more, on real disks that lose power, with 0.6.0's new forms in use? One machine could not say.
It reached that rate only with its folders in memory, never with page servers, and it cannot lose power.

**Every promise that was checked was kept**, in two runs of each layout, with 27 million acknowledged commits in all. Only the last column averaged over 20,000 a second with its outages counted in.

Each layout had four nodes of 8 cores and 1 GB of `memory`, and two borrowing replicas of 2 cores and 512 MB. The three page servers had 6 cores and 1 GB each.
Every node had a virtual machine of its own, and etcd shared those of the first three. Their hosts were busy, and at times took over half of a machine's CPU.
The accounts' wide values lay apart, and made three quarters of that table. Two sets of clients ran at once:

- `run_history.py record --postings` checked SERIALIZABLE, kept snapshots, retried keys, schema changes and the rest of its list, but not its change stream or past moments. In the first runs it began a minute late.
- A second recorder and checker, which are not in this repository, made the load. They replay every commit in a model, and compare each read, dump, streamed commit and node's last state with it.
  In the first runs 640 clients made 95% payments. In the second, 896 clients made 38% payments and 60% updates of two rows, to reach the rate.

| | Full copies | Page servers | Full copies | Page servers |
|---|---|---|---|---|
| Commit | `c6b40381` | `c6b40381` | `db798d5d` | `db798d5d` |
| Seconds | 346 | 345 | 327 | 328 |
| Commits a second, outages included | 16,400 | 19,400 | 19,200 | 26,200 |
| In the median second | 19,000 | 21,200 | 21,900 | 28,600 |
| Data at the end, in MB | 3,157 | 3,383 | 2,527 | 2,767 |
| Faults | 10 | 12 | 12 | 12 |
| The load's acknowledged commits, each also streamed | 5,666,841 | 6,692,852 | 6,283,213 | 8,613,017 |
| Its commits of unknown outcome | 4,101 | 3,977 | 4,440 | 4,397 |
| Reads of a snapshot, by both sets | 138,232 | 96,099 | 140,488 | 153,435 |
| Serializable transactions that committed | 3,688 | 2,995 | 5,309 | 7,374 |
| Imports of a kept snapshot by name | 1,516 | 1,166 | 1,507 | 1,668 |
| Retried keys that were found paid | 2,784 | 2,320 | 4,235 | 5,355 |
| Dumps compared | 6 | 6 | 6 | 3 |

In each run the primary lost power, and was killed, paused, cut off from the other nodes and switched over. All nodes lost power at once. One node lost power during a one-way
partition, and one came back with an empty disk. A borrowing replica was killed, and the other paused. Page servers lost power, one in the first run and all three in the second,
and one was paused for 14 s. The second run with full copies also cut the spare replica's power.

A voter was replaced in three of the four. Two dumps failed with an error, because the node that they were given was down or catching up. After a change of primary, the rate often took 10 s or more to come back.
How much of that is the clients' own reconnecting was not measured.
