# Suspected faults of streams that were left as they are

Each was tried or read by a model. Those that were fixed are in [bugs](bugs/README.md).

| Suspicion | What happened | Why it stays |
|---|---|---|
| Two consumers get one slot's backlog | Reproduced: pause a replica that has sent a commit, and start a second consumer 7 s later. Both read it | No fix is possible. The first had it in its socket before the fault, and had not confirmed it, so the second must get it too. Only the holder can confirm, so nothing is lost |
| A slot function gives rows twice if the primary is away, or consumes rows that a lost connection never delivered | Only read | The reply and the slot's move cannot be one step. Either order has one of the two faults, as in PostgreSQL. Peeking and then advancing loses nothing |
| Statements in a replica trigger fire ordinary triggers | Reproduced: one row here, and none in PostgreSQL 15 | The manual promises that they behave as in any session, and triggers are written to that |
| A subscriber that declares its key as generated cannot follow | Not reproduced for a Baton subscriber. PostgreSQL 15 stops with an error, as it does with PostgreSQL as the publisher | It refuses the column if it is sent, and an update if it is not. Both ways [were tried](bugs/generated-key-cannot-be-subscribed.md) |
| A dump during a first copy has a part of a table | Only read | It has exactly its snapshot, in which readers see the same. Refusing it would cost the other tables their dump |
| Backups show subscriptions' passwords | Not reproduced: the folder and its files are for their owner alone | |
| `REPLICATION` reads every published change, foreign keys are not checked, and `password_required` is ignored | Only read | PostgreSQL does the same, the last for a superuser's subscription, which all are here |

## A table that is empty until its new copy

`copy_again` empties the table in its own transaction, so a copy that then fails on a row leaves it empty, with the subscription stopped. The publisher has the rows. These were only reasoned through.

| Option | |
|---|---|
| **Empty it in the copy's transaction** | The one to build. It needs a stored mark, since a table that awaits its first copy must keep its rows, and looks the same. Such a table could not be split among connections, and would need room twice. In a two-way pair, writers would have to wait from the snapshot on |
| Try the copy first, and roll it back | Needs no mark. But the statement would take as long as a copy on one connection, and the publisher can still fail afterwards |

`ENABLE ALWAYS` triggers fire in that copy as in the first, and as they do in PostgreSQL's.

## Draining a publication that is given up

This was built for three losses of moved tables, which were later [fixed another way](changing-publications.md), and passed 139 end-to-end tests. But the net for followers, with a new step that moves tables,
then failed for two of its three pairs on seed 901. The cause was not found, so the change was left out.

The old publication stayed in the stream up to the primary's position, and only the new list's tables and kinds of change were applied. By reading, one failure was of a table that had left with changes waiting,
which the drain ignored. The other was of a moved table that was then replaced, and known only by its new OID. That step was not run without the change, so both may be older losses.
