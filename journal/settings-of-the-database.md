# Settings of the database, and moving them from PostgreSQL

## The problem

A tester (a model) moved a database whose `postgresql.conf` had `timezone = 'Europe/Berlin'` and `default_transaction_isolation =
serializable`. Dump and restore said nothing, and a January payment was reported in December. The dump looked only at
`pg_db_role_setting`, and Baton had nowhere to keep a default for all sessions.

## Where they are stored

| Option | |
|---|---|
| A line in each node's configuration | Nodes could disagree, so an answer would depend on the replica. A restore could not set it |
| A new kind of catalog row | Needs a key, a lock and a place in every list of kinds |
| **Two more lists in the first superuser's row** | Every cluster has that row, it cannot be dropped, and a login reads it already |

A role's row gains a third list, for `IN DATABASE`. With one database, that had been stored as the role's own, so `RESET` of one removed
the other. The lists follow the row only if there are any, and only from cluster version 6.

Upkeep of another role's table ran under the node's defaults. It now runs under the database's, or an index whose function goes by the time
zone would be built in UTC and written in Berlin.

## What a move carries

Carrying the whole configuration would stop every move at `shared_buffers`. So the server's settings are taken from a list of the twenty that
change answers, where they differ from Baton's. What was set for the database or for all roles is all taken, since someone meant it. The
dump's rehearsal then finds what Baton refuses. They are merged into `ALTER DATABASE`: a server's `serializable` that the database overrules
must not stop the move.

PostgreSQL shows a session only the value that won. If the dump's role or client overrules the server, the dump stops and says so.
`pg_file_settings` would not do in its place, since it lacks the command line and shows edits that are not loaded. An application's own settings are in
no other view, though, so they come from there. One that a definition reads and that has a value from nowhere known is listed and not carried: it may
be the operator's own `PGOPTIONS`, and a tenant's name must not become everyone's default.

## When a restore sets them

In its first transaction, after which it logs in again, so that checks and indexes are made under them. The default role and the
`default_transaction_` settings wait for the last, since a read-only database would shut out the restore itself.
