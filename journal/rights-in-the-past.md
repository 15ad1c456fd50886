# Rights in the past

Grants always came from the newest catalog. But a policy, a trigger or a function can judge by rows, and an old snapshot has old rows.
In PostgreSQL only a transaction that has been open since then has such a snapshot. Kept snapshots and the history gave one to anybody, for up to a year.

`PastAccess` now decides what each import may do, from an origin that is signed into the token.

| Token | Needs | May write |
|---|---|---|
| Kept, by name or token | The owner's privileges, or `pg_read_history` | No |
| Of the history | `pg_read_history` | No |
| An ordinary export, or a slot's | Nothing | While it is under a minute old, or its exporter is open on this node, or nothing kept is as old as it |

An export from an import has the origin of what was imported, so passing a token on never renews it.

The third row closes a route that the first two leave open. A role can export a token while it is a member, and the history then keeps that importable.

| Option for that row | Why not |
|---|---|
| Always read-only | PostgreSQL lets an importer write, and so did every release |
| Writable while anything pins the snapshot | The role can pin it itself, by a read-only import on any node |
| Ask the exporter's node whether it is open | It needs a new request between replicas, and a token names no node |
| Need a privilege to read, too | A resumed dump has only such a token. The role could read those rows when it exported it |

So a writer that imports another node's export over a minute late is refused, if there is a history or an older kept snapshot.

The origin waits for cluster version 7. Before that, a token counts as kept if a kept snapshot has its position, and any other as an export of long ago.
So all of them are read-only, but one of the history needs no privilege from whoever is handed it. A node of 0.6.0 enforces none of this.
