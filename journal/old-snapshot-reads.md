# One version read a row, however old the snapshot

## Problem

Payers are uniform, so after 30 minutes each of 3 million accounts has changed about 19 times. Anchors
come every sixteenth version, and do not help a chain that short. A dump then makes about 20 random reads
a row, spread over 8 GB of versions, for two million rows a second. That is arithmetic: nobody waited for it.

## Options

| Option | Reads a row | Pages that must be cached | |
|---|---|---|---|
| Each version holds the delta back to the oldest snapshot | 1 | The last few minutes' versions, about 1 GB | Every write must read the version before. Not built |
| Cleanup unlinks versions that no snapshot sees | 1 | The first few minutes', about 1 GB | A second write of every leaf, and replicas report only their oldest snapshot. Not built |
| The old value stays in the leaf | 0 | None | Rows grow, and every full leaf splits. Not built |
| A cache of rebuilt rows | 20 at first | The rows | Helps only a dump that repeats itself. Not built |
| **The leaf points to a base, and bases are kept together** | 1 | About 60 bytes a changed row | Built, `c8cc575` |

The difficulty is that an XOR delta is good only against the next value. A base holds plain bytes instead:
all that lies between two margins that no change since has touched. The margins are in the stamp, so a
writer checks them against the leaf and reads no version. Anchors now hold the same span, where they held
the whole row.

## What it costs

- Six more bytes in each row's stamp. Index entries have no value, and go without.
- A base is logged in both directions. In the small night of `cache-pressure.md`, a transaction's log went
  from 225 to 245 bytes, and its stored bytes from 230 to 255. That is the worst case, since in two minutes
  most changes are a row's first. So bases are made only once the floor is 131,072 transactions old.
- A transaction's versions are no longer in address order. Only its first change to a row may go on the
  bases' shelf, so undoing the other shelf first is right. After a crash there is no list of either, and
  rollback follows each row's chain instead.
- Only the oldest snapshot gains. A dump that starts under a forgotten snapshot walks anchors as before.

In that night, the disk's reads at 120 s fell from 63,947 to 35,581 a second, while the dump rose from 91
to 120 MB/s.

## Bases by key range

With data ten times the memory, the bases do not fit either. After ten minutes over a third of 42 million
accounts have changed, and their bases fill 0.9 GB in order of time, so a dump reads a page for each. By
arithmetic that is 65,000 reads a second on each of twelve replicas.

| Option | |
|---|---|
| A scan gathers many leaves' addresses, and reads them sorted | To meet a page twice it must gather a hundredth of the table, for each worker. Not built |
| Cleanup rewrites bases in key order | A second write of every changed leaf, to point at the copy. Not built |
| A tree of bases, by key | A payment would read a cold leaf of that tree. Not built |
| **The lane follows from the key's place in its tree** | No format changes, and no page is read. Built |

A lane covers one stretch of the tree, so a worker needs that lane's pages alone: about 3.5 MB of the 0.9 GB
with the 267 lanes of a 1 GB node. In the test's 12,000 rows, changed in no order, a twelfth of the keys had
their bases on about 300 of 316 pages, and now has them on under a quarter.

- The first try gave each leaf of a small tree a lane of its own, which put 300 bases on 8 pages for 2. A place
  now has at least 16 leaves.
- Addresses no longer rise within a transaction, so it lists its placed versions, up to 1,024. Later ones go to
  its own lane as before.
- A lane's open page can be old, and a rollback after a crash starts from a writer's oldest page. So a placed
  page closes once the store has grown by 128 MB, and that rollback passes over pages by their summaries.

## Rows added since

The last range of a dumped table is open-ended, so its worker read every page that the night had appended,
found nothing, and began again at once. A birth position in each inner entry would avoid even the first
read, but changes every inner node for a cost that is 0.6% of a 3 TB dump. Instead a node remembers the
long ranges in which a snapshot saw nothing (`b8f56f5`). Nothing can make that false, so nothing cuts them.

## Cleanup afterwards

One transaction in ten deletes, so every version page named a tombstone, and releasing a 30-minute
snapshot would have read all 8 GB back. Under an old floor, deletes now go on the bases' shelf too, and the
primary remembers which pages name none. After a restart or a failover it reads them all.

## Do the tests notice?

Each of these was broken once, and a test failed: ignoring a change outside the margins; undoing a crashed
transaction in page order; letting a transaction that has written use a remembered range.

## Several old snapshots

With [kept snapshots](kept-snapshots.md) or [the history](recent-past.md), the night's dump is never the oldest, so the last limit above became the usual case.

| Option | Reads a row, in the oldest and the newest of eight | |
|---|---|---|
| As it was | 1, and one for each change since | |
| Each keep starts a generation, whose first change to a row makes a base | 8 and 1 | It makes the oldest worse. Not built |
| **The same, and a base links to the row's earlier ones** | 2 and 1 | The writer reads the last base, if that is in memory. No format changes: the links follow an anchor's own. Built |
| Rebuilt leaves are cached for each snapshot | None, the second time | A dump would flood the pool. Not built |
| **A stripe's columns are cached for each snapshot** | None, from the third time | It took only another name for the stripe. Built |

A reader takes a link in its next step, not at once, so that a scan still fetches a leaf's versions together.
Linking across a base that had narrowed its margins made the model test stop at a delta that did not fit.

An earlier form of `bench/time_kept_snapshots.py` ran once for each, on three cores of a busy machine, with 60,000 to 80,000 accounts and about 900,000 payments. The figures are a
replica's CPU in each of the eight snapshots, over a new snapshot's. The aim was 3 at most.

| | A hot row's lookup | The first sum | A later sum | `COPY` |
|---|---|---|---|---|
| Before | 1.3 to 1.8 | 9 to 66 | 12 to 91 | 3.4 to 17.5 |
| After | 0.8 to 1.7 | 7 to 26 | 0.14 to 0.26 | 2.7 to 9.1 |

The generations gain the first sum and `COPY`, and the cached columns the later sum. **A first scan misses the aim**, as the oldest snapshot's always has. A new snapshot sums a row in about 40 ns, and one step back
takes about 280, of which decoding and copying are a fifth each. Only an old value that stays in the leaf could close that.

A payment's log was 221 bytes with them, 205 before the generations, and 185 with none kept.

## What a step back costs

A counter showed that the walks were as short as designed: 1.1 to 2.6 steps a row, nearly all to bases. So the cost was in the step. It built a
`Version` with all its links, copied that three times, and copied the row twice. Now it decodes in place, reads links only until one is seen, and
patches the scan's own copy of the leaf.

The figures are ns of CPU a row, on a busy machine, for 300,000 accounts that 1.4 million payments had changed, with the writers stopped. Both programs read the same folder.

| | New snapshot | Oldest of eight | Fourth | Newest |
|---|---|---|---|---|
| Steps a row | 0 | 2.6 | 1.8 | 1.1 |
| The first sum, before | 46 | 501 | 557 | 212 |
| After | 42 | 389 | 260 | 117 |
| `COPY`, before | 174 | 822 | 721 | 389 |
| After | 189 | 552 | 478 | 286 |

Another run after the change gave 405, 394 and 140 for the sums, so the gain is a quarter to a half. `COPY` now takes 1.5 to 2.9 times a new snapshot's CPU. **A first sum takes 3 to 9 times, and still misses.**

The roofline says that it must, in this format. A step touches the pool's bucket, the frame and two or three lines of the version, and decodes 12 to 30 varints. With the misses overlapped
that is 45 to 60 ns, against about 140 now, and the profile is flat. So two steps are over 3 times a 45 ns sum even at the limit, and a packed leaf's sum takes 5 ns.

| Not tried | |
|---|---|
| Links of fixed width | It would save about a fifth of a step, and is a new format |
| Decoding only the wanted bytes of a packed leaf with unseen writers | A delta that changes the length could move unwanted bytes into wanted places, so each row needs a way back |

## Copying versions together

The profile's largest stalls were a second lookup of each version's page, and the decoding of bytes that had only just been stored. These are ns of CPU a row for a first sum, on a busy
machine, with 300,000 accounts, 2.8 million commits and no writers. Each row ran just after the unchanged program, whose figures are in brackets.

| | Oldest of eight | Fourth | Newest |
|---|---|---|---|
| A scan copies 64 versions, and then decodes them | 507 (529) | 427 (463) | 178 (180) |
| And decodes four long varints a word at a time, with three functions flattened | 416 (548) | 391 (456) | 165 (181) |

I expected 40% from the first, and it gave about 6%. Both give about a sixth, and were kept. The profile is as flat as before. A new snapshot summed those packed leaves in 15 ns a row.

## At the night's size

[The figures](../docs/performance.md#kept-snapshots-and-the-history) are far worse than the small runs' 3 to 9 times: a first sum takes 5 to 55 times a new snapshot's CPU, and `COPY` up to 5.3.
The cost rises evenly with age, by about 220 ns a row for each generation, though a row needs only about two steps. The likely cause is that 3.9 GB of versions did not fit the replica's 2 GB.
A third of the rows do not change in any one generation, so a scan needs some of every later generation's pages, and reads them all. Reads were not counted. The fifth sum was still slow, since a full pool
waits for four scans before it caches a stripe's columns.

**So the aim of 3 times is missed, and tuning cannot meet it.** A scan would have to find each generation's old values in key order and in columns, which is a new stored form.

The writers made 0.87, 0.84 and 1.00 of their twin's rate. Those turns began just after the eighth keep, when nearly every change to a cold row makes a base, so they are the worst part of a generation.
While the first seven were kept, the two clusters ran side by side and shared their clients' cores, and the ratio was 0.93. In a profile just after a keep, making a version takes 3.7% of the primary
and appending it 6.3%, both mostly in cache misses. Leaving out the search for the last anchor might save 1%, and was not tried.
