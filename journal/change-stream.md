# The change stream

A write record holds a delta against a page, so the log could not be decoded by itself. Only one
design was built. The others below were weighed on paper, and have no numbers.

## Records of their own

The design first meant a published table's write records to carry whole rows. But one row's change is
several records (the row, its large values, a delete and an insert if its key moves), a rollback to a
savepoint is more page changes, and their format was being tuned for the night at the same time. So
`TableWriter` logs each change once more, as cells, and an unpublished table pays one null check.

A transaction's changes are one string, logged in pieces of 32 kB and at its commit. A payment adds one
record. Each piece has its offset, which made savepoints free: a rollback is a piece that starts lower.

## Finding a change's shape

| Option | Why not |
|---|---|
| Read the catalog at the change's position, as PostgreSQL does | A slot would hold the floor, so a stalled consumer would keep every old version. It is also where PostgreSQL lost changes |
| Log the shape in each transaction | About doubles a payment's changes |
| Keep shapes in a tree | Needs a collector that knows of every slot on every node |
| **Log a shape once in each 4 MB of log, and name it by its hash** | Kept. A reader starts at most 4 MB early |

The check is made at the commit, against the place of the transaction's first piece. Making it at each
change would race with the period's end.

## Large transactions

Spilling to files needs disk in proportion to the transaction, and a second format. The log is already
on disk and already kept, so a transaction over 2 MB is dropped from memory and read again at its
commit. The price is that ten overlapping loads read their stretch of log ten times more.
`tests/e2e/test_memory.py` streams 128 MB through a 64 MB node.

## Slots

Slots as rows of a tree would have survived failover too. But a node must hold a slot's log from the
moment that it opens, before it can read a page, and a node that borrows its pages may never have that
tree. So they are records, and part of each checkpoint. That exposed two gaps: the log recycled segments
as soon as it opened, and a copied folder's log began at its checkpoint.

Logging every confirmation would never let the log rest: the record moves the log, the consumer confirms
that, and so on. Progress is logged only if a commit was delivered or log can be released. With an idle
PostgreSQL 18 subscriber, the log's position stood still.

## Publications

Each table repeats its publications in its shape. A transaction under REPEATABLE READ could otherwise
create a table from a catalog that lacks a new `FOR ALL TABLES` publication, and log nothing. The price
is that changing a publication locks all its tables. Taking them one by one deadlocked with a writer that
took them in another order, so `Edit::lock_together` lets go of all of them after 20 ms.

## Protections removed once

| Removed | Test that failed |
|---|---|
| Logging shapes afresh for a new slot | `ANewSlotDoesNotRelyOnAShapeLoggedBeforeIt` |
| Open transactions holding back a slot's restart | `ANewReaderGoesOnFromWhereverAnotherSaysTo` |
| Savepoint cuts when reading again | `GivesExactlyWhatWasCommittedInOrder` |
| A copied folder starting at the slots' log | `test_a_node_that_copied_its_folder_has_the_log_of_an_old_slot` |
| No recycling before the slots are known | The same |
| A new table's lock on publications | `ATableThatIsBeingCreatedJoinsAPublicationOfAllTables` |
| Giving way in `lock_together` | `PublishingSeveralTablesGivesWayToAWriterThatTakesThemInAnotherOrder` |

One test was wrong at first. It expected the log's folder to shrink once a slot was invalidated, but
released segments are renamed for reuse. It now looks at where the oldest one starts.
