# A subscriber kept copied rows that its publisher had lost

**Found by** an independent tester (a model).

**How it showed.** A publisher's disk was put back to before a table's first copy. Once its log had grown past the copy, the
subscription said `following`.

**Cause.** The proof of a common history is the last applied transaction, sent again. A copy is no transaction.

**Fix.** Each copy leaves a logical message in the publisher's log, just after its snapshot. While the slot is before a copy,
the subscriber looks for that message, once for each start of the publisher.

A slot that has gone back is no sign, since PostgreSQL's does so at a plain restart. Asking the stream itself for messages would
bring every other program's too.

**Test.** `tests/e2e/test_lost_copies.py`.

**Cost.** A consumer with `messages` sees one with the prefix `baton_first_copy`. A replica takes no message, so a copy from one
needs [another witness](lost-copy-from-a-replica.md). Before cluster version 5 its position is only in the primary's memory.
