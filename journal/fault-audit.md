# An audit of 0.2.0 with tiny caches

Pages now wait with queued changes, so the promises were checked again with `memory = "32MB"` and data several times
larger. No run lost a commit or gave a wrong answer. Five broke one promise: small statements got 53200.

## What was added to the checker

The checker's own tables are small and hot, so few of their changes are ever queued. These runs added clients, which
are not in the repository, on a **cold table** of 400,000 to 800,000 rows with an index in random order:

- Writers update, or delete and insert, groups of four distant rows, and roll a fifth of that back. A row's contents
  follow from its key and version, and a group's version from the commits that were acknowledged.
- Readers on every node scan ranges in both directions and through the index.
- At the end each node must have every row right, each of pgbench's 1 to 2 million balances must equal that account's
  history, and `baton check` must find nothing. That held in every run but 601 and 602, where a mistake in these
  clients' SQL left only the ordinary checks.

## The runs

Each had `--stream`, and lasted two to six minutes. "Queued" is `change_bytes_queued` in MB, over all nodes.

| Commit | Seed | Run | Faults | Commits | Reads | Scans | Imports | Streamed | Cold commits | Queued | Promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `449d41f` | 601 | Full copies; partitions, disks | 40 | 34,796 | 58,614 | 38,778 | 785 | 58,755 |  | 234 | Kept |
|  | 602 | Page servers; disks | 58 | 49,043 | 82,993 | 51,225 | 1,368 | 92,142 |  |  | Kept |
|  | 605 | Page servers; partitions, disks | 43 | 11,672 | 41,976 | 32,283 | 676 | 16,170 | 1,330 | 73 | Kept |
|  | 604 | Lost tails and disks; `recover` 3 times | 22 | 11,551 | 25,060 | 17,346 | 751 | 19,621 | 4,112 | 423 | Kept |
|  | 622 | Power loss on three machines | 8 | 44,419 | 68,986 | 43,062 | 2,251 | 85,177 | 12,866 | 823 | Kept |
|  | 606 | Kills, power loss, disks | 52 | 48,781 | 94,432 | 59,622 | 1,880 | 84,814 | 15,629 | 2,086 | 1,279 × 53200 |
|  | 607 | Damaged slices, checkpoints and log | 19 | 10,735 | 40,950 | 28,584 | 795 | 20,261 | 5,031 | 449 | 2,741 × 53200 |
|  | 603 | Backups; partitions, disks | 30 | 4,609 | 25,947 | 19,260 | 539 | 7,851 | 2,199 | 130 | 168 × 53200 |
|  | 608 | Backups; slow replicas | 10 | 2,282 | 8,063 | 5,907 | 206 | 4,367 | 1,350 | 111 | 12 × 53200 |
| `d4355f5` | 607 | Again | 19 | 22,898 | 49,341 | 33,570 | 1,236 | 42,044 | 6,999 | 497 | Kept |
|  | 608 | Again, with 600,000 rows for 400,000 | 10 | 5,527 | 10,234 | 6,684 | 217 | 9,756 | 2,144 | 173 | Kept |
|  | 603 | Again | 30 | 15,176 | 39,537 | 27,336 | 835 | 27,791 | 5,207 | 441 | 2 × 53200 |
|  | 609 | Page servers; `recover` once | 22 | 10,182 | 31,441 | 22,875 | 873 | 15,828 | 1,181 | 61 | Kept |
| `37dbc3a` | 603 | Again | 31 | 20,647 | 51,774 | 35,253 | 923 | 34,942 | 7,333 | 603 | Kept |
|  | 606 | Again | 53 | 24,586 | 62,656 | 44,211 | 1,751 | 41,426 | 6,808 | 915 | Kept |
|  | 631 | Page servers; partitions, disks | 40 | 10,844 | 38,228 | 29,217 | 985 | 14,862 | 1,409 | 72 | Kept |
|  | 623 | Power loss on three machines | 7 | 36,696 | 54,544 | 35,295 | 2,220 | 68,156 | 11,342 | 537 | Kept |
| **All** | | | 494 | 364,444 | 784,776 | 530,508 | 18,291 | 643,963 | 84,940 | | |

- On separate machines, ten losses of power hit one node and five hit all three, one after another.
- Run 623 had 8.9 million page misses and 1.1 million merges. With page servers only those queue changes.
- Each run with backups restored four times: to the end, which equalled the cluster, and to three earlier positions,
  each of which was whole and consistent.
- Two more runs on `d4355f5`, with seeds 603 and 606, ended unjudged because a disk could not be unmounted.

| `bench/run_handoffs.py`, with 32 MB | Commit | Checked, and all right |
|---|---|---|
| `imports`, 10 minutes | `449d41f` | 817,879 imports. Its table fits in the cache, so pgbench ran beside the second half |
| `scans`, 5 minutes | `449d41f` | 119,280 scans, through 921 splits and merges a second |
| `scans`, 4 minutes | `d4355f5` | 58,132 scans, through 3,334 a second |

## Upgrades

A cluster of `0a899cc` ran under that load, with a slot 25 s behind, and lost power. Its nodes then started on the new
build, and most lost power again in each of 12 rounds, before and after their folders were converted.

| To | Seed | Cluster | Commits | Streamed |
|---|---|---|---|---|
| `449d41f` | 611 | Full copies, without the cold table's checks | 4,663 | 9,010 |
| `449d41f` | 612 | Page servers | 1,908 | 2,342 |
| `d4355f5` | 613 | Full copies | 10,707 | 19,742 |

Rows and slots were right, and no node had to be copied. The old build then refused every folder, and changed no byte.
The checker reported 696 locks that missed their last holder's commit, all before the upgrade: a known bug of 0.1.0.

## What was found

| Finding | Cause | Fix |
|---|---|---|
| 53200 for statements of 40 to 300 KB | The heap's count rose as threads ended: an idle replica counted 28 MB, and 7 after the fix | `596c07b`, `5e78874` |
| Two more, with an archive | The archiver held 40 MB for a piece of 8. Under a bulk load the heap peaked at 46 MB, and now at 20 | `37dbc3a` |
| The checker excused any lost slot after `baton recover` | It did not ask when the slot was made | `5cd4bd4` |
| A killed node's disk was still busy, for under 0.1 s when timed | Probably io_uring, which lets go of files late | The runner waits |

The last led to a test with a small program and a hung disk. A write through io_uring outlived its killed process, and
landed after that process's lock on another file was free. A lock on the written file itself was held until then. At
`37dbc3a` slices had no such lock, so a disk that delayed a write across a whole restart could have damaged a newer page.
No run showed that, and `b319aa8` adds the lock. The checker then ran once more, without the cold table: seed 641
with partitions and disks kept every promise, through 32 faults and 68,365 writes.

## What the checker does not cover

- Backups, the cold table and `baton check`, except in these runs.
- That `baton recover` loses every slot, and refuses old tokens and positions. It only allows that.
- Advisory locks, `pg_xact_status`, logical messages, deferred constraints, `MERGE` and read-only SERIALIZABLE under faults.
- The limit on memory, 53400 for too much kept log, and a firewall that rejects.
