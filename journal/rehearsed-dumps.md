# A dump of PostgreSQL rehearses its restore

**Problem.** `baton dump` listed what it could not carry from a fixed set of catalog queries. With all of that left out, 9 of 18
public schemas dumped whole and were then refused by the restore: for an `inet` or `bit` column, or for a default that called a
left-out function. The user learnt this after copying every row.

| Option | Verdict |
|---|---|
| More catalog queries: a list of Baton's types, and `pg_depend` from each left-out object | Not built. PostgreSQL records no dependency on a built-in function, so `to_tsvector` in an index would pass. The list would also go stale with each new feature |
| Call the parser and binder on each definition | Not built. A definition binds only against those before it, so this needs a catalog, which needs the DDL layer and a store. It also misses what only DDL refuses, such as a role's setting |
| Ask the user for the target server | Not built. A dump is often taken before the target exists |
| **Run the definitions on an empty node inside the dump's process** | Chosen. It is the restore's own code, so the two cannot drift apart |

A clean schema costs one trial, as a restore makes anyway. Only if that fails is each step tried alone, in rounds, since any step
may need any other. A refused `CREATE TABLE` is taken apart into its columns, defaults and constraints, so that a ledger is not
given up for one default. What is left is then tried again as a restore would run it.

A view over a table that `-T` excludes cannot be judged on an empty node, and the target may have that table. Such steps stay in
the dump, untried. Rows are not rehearsed: a row that is too wide is still found by the restore.
