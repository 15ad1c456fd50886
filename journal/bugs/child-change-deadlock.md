# Changing a foreign key deadlocked with plain updates of its parent

**Found by** an independent tester (a model).

**How it showed.** Beside sessions that each updated their own account's balance, adding, validating or
dropping a key of a child gave 40P01 in about half the tries, to the change or to a writer.

**Cause.** Every write locked its table and then all that foreign keys linked to it, even if it touched no
key. The change locked the child and then the parent.

**Fix.** A plan lists only the tables that its changes can reach: parents for an insert or an assigned foreign
key, and children for a delete or an assigned unique column. Letting a writer give its locks back while it
waits would not help a payment, which holds the parent from an earlier statement. A delete of a parent can
still deadlock with such a change, as in PostgreSQL. A waiter that [waited for another row's
holder](renumbered-rows.md) was the other needless deadlock.

**Test.** `tests/sql/cases/schema/linked_writers.case`.

**Cost.** None: most writes take fewer locks. Not measured.
