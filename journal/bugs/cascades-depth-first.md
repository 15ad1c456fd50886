# Cascades ran depth first

**Found by** an independent tester (a model).

**How it showed.** Accounts and transfers both belonged to a tenant by cascade, and a transfer named an
account. Deleting or renumbering the tenant got 23503. A statement that deleted a row's grandparent and
inserted that row reported the insert, and stored nothing.

**Cause.** One key's action was followed at once by all that its changes called for, before the next key
acted. And a new row's check was held back for its turn only if the statement itself changed the parent's
table, not if a cascade would.

**Fix.** `TableWriter::finish` keeps one queue of turns for all of a statement's writers, and an action's
changes join its end, as PostgreSQL's trigger events do. A check waits for its turn if any chain of actions
can reach its key. A check of a row that an action wrote is dropped if another action has changed that row
since. A parent's key now also counts as changed when only its spelling does, as from 2.5 to 2.50.

Of 10,500 statements over random graphs of keys, three then differed from PostgreSQL, each with a data-changing WITH. One was a new
row that another key's action had changed before its check, and is fixed. In the other two a WITH deletes a table whose key
the statement updates, and only one of the servers refuses. No constraint is broken either way.

**Test.** `tests/sql/cases/write/cascade_order.case`, whose expectations PostgreSQL wrote.

**Cost.** A delete that only a deeper cascade made possible is now refused, as in PostgreSQL. Speed was not
measured.
