# SERIALIZABLE writers and fresh reads: a design

`models/serializable.pml` checks the rules of the first part, and catches eight ways to break them.

## Problem

PostgreSQL's SSI tracks readers and can fail them, and so cannot run on a standby. If writers took effect in the log's order, every snapshot on every node would be
a prefix of a serial order, and readers would need nothing.

## The rule

A serializable writer commits only if nothing that it read was written by a commit between its snapshot and its own record.

| Part | Design | What the model showed |
|---|---|---|
| Whose keys count | Every writer's, at any isolation level | With only serializable writers' keys, a READ COMMITTED update slips between a read and the commit |
| The cost while nobody uses it | A count of watchers. Writers collect keys only while it is above zero | One who wrote before that has only some of its keys. It must count as having written all of each tree that it touched |
| The snapshot | Taken at the appended end, after the watch has begun | The saved position can be from before the watch, and those commits left no keys. So can a snapshot taken a moment too early |
| What it is checked against | Appended commits, since locks pass on before the save | Checking saved ones misses the last holder of a lock |
| Where | Most outside the commit mutex, and the rest inside | Without the second part, a commit gets in between |
| Memory | A ring of commits' keys. A reader whose unchecked commits have left it fails | Taking them for harmless lets an anomaly pass |
| A hot row | Check the reads so far, move the snapshot on, and run the statement again | Moving with no check gives one transaction two states |

An imported snapshot is older than any watch, so a transaction that imports one can write only if the ring reaches back that far.

## Where it goes

- **Reads.** Every read of entries passes `TreeView`, `Scan` or `Stripes`, so the set lives in the `View`'s transaction, under a lock for parallel tasks. A scan records as far as it
  got. A stripe that is read from chunks or skipped by its bounds records its whole range, and so does a jump over dead or unseen ranges. A tracked query is not spread over replicas.
- **Constraint checks** read at the appended end and hold locks, so they need no record. But a unique violation that the transaction catches is a read of that key.
- **Writes.** `RowAccess` knows the key where `note_version` does not, and `insert_run` has several. Dropping, truncating or rewriting a tree writes all of it. A rollback to a savepoint may leave
  keys in the write set, and must leave all in the read set.
- **Schema changes.** A tracked transaction fails if the schema version has moved and any table that it used has another shape. Catalogs are cached, so their reads pass no `TreeView`.
- **Coarser sets.** Past a budget, a tree's keys become one range, on either side. That only adds conflicts.

The trap in the night is `holds`, a queue. Its readers scan from the head, so each settle conflicts with every other, unless `SKIP LOCKED` records only the row that it took. That is not serializable, and has to be decided.

## Fresh reads

A replica must learn a position that was confirmed after the statement began, and wait to replay it. `txn/shared_questions.h` has the sharing. But its questions cost the primary 0.7 ms of CPU each, as connections.
Twelve replicas that each ask a thousand times a second would take all eight cores. A pin's ticket travels in the replication stream for about 0.06 ms, so the position should come back with that, once a voter's round has confirmed it.
