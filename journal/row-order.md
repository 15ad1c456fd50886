# Rows in the order of their insertion

## The problem

A table lies in the order of its primary key. If that is a random `uuid`, a day's rows are each in another leaf, and every
insert changes a cold leaf of whole rows. In the ledger at ten times the memory, one day's settlement read 4,100 leaves for 4,100 rows.

## The options

| Option | Verdict |
|---|---|
| A new kind of table, with its own locks and side entries | Not needed. A table with no key already lies under rising row numbers, and a deferrable key is already an index that goes by the name of primary key |
| **`WITH (row_order = insertion)`, which gives any primary key that form** | Built. No stored form is new, and side entries follow the row number |
| That by default for every `uuid` key | Measured below, and not chosen |

## The numbers

`bench/run_ledger.py --engine baton --payments 1500000 --ratio 10 --ratio 30 --seconds 12 --clients 16 --warm-up 30000 --no-limit`, on four
shared cores, so only counts and CPU are given. The key's order was run three times, and the others once, with `NOT NULL UNIQUE` in place of the key,
which is stored in the same way. `check.sql` gave zeros each time.

| | By key | `payments` by insertion | `accounts` too |
|---|---|---|---|
| A pipelined payment at 10 times: reads, and kB written | 2.5 to 2.6, and 12.5 to 13.6 | 2.0 and 4.6 | 2.5 and 8.7 |
| At 30 times | 11.9 to 12.3, and 26 | 7.7 and 15 | 9.6 and 16 |
| A day's settlement at 10 times: reads | 4,000 to 4,300 | **199** | |
| The same, cached: µs of CPU | 2,800 to 3,100 | 1,200 | |
| A merchant's dashboard: reads | 25 | 17.5 | |
| An account's statement, which looks payments up by key: reads | 45 to 46 | **66** | |
| The same, cached: µs of CPU | 58 to 70 | **103** | |

## The first choice

History gains much, and a table that is looked up by its key loses: `accounts` gave back all of the gain in reads at ten times. Both have
a `uuid` key, and nothing at `CREATE TABLE` tells them apart. Every cached lookup by key would pay for a gain that comes only beyond memory,
and `ORDER BY` the key would no longer be a plain scan. So the default stays the key's order. The night's keys rise, so it could only lose, and was not run.

That leaves users who set no options without the gain, which is a miss. A rule could still be right where the key is added to a loaded table,
as `pg_restore` does, since the rows then show whether they came in the key's order. That was not built.

With the option forced on every table, the differential tests agreed with PostgreSQL. Nine of the SQL cases differed, in their plans, in limits on
keys, in the order of waiting upserts, and where dropping the key no longer rewrites the table.

Both orders are mixed in the history checker, which also switches them under its writers, and in the generators of schemas, subscriptions and dumps.

## The default, with filters

With [filters](key-filters.md), whose page has the method, a key's index is cheap to insert into, and a leaf of whole rows still is not. Single runs:

| Reads | By key | `payments` by insertion | `accounts` too |
|---|---|---|---|
| A pipelined payment at ten times | 1.2 | **0.5** | 0.7 |
| With 100 MB | 5.9 to 8.4 | **3.0 to 3.4** | 8.0 |
| A day's settlement | 8,000 | **340** | |
| A merchant's dashboard | 22 | **15** | |
| An account's statement | **44** | 62 | |

| Rule | Verdict |
|---|---|
| Every table | No. The night's keys rise, so it could only lose. It was not run |
| Every `uuid` key | No, by the last column. The documents of `bench/beyond`, which are read by key and in its order, would lose too |
| Reorder a full table when it gets an index by time | No. `CREATE INDEX` would copy the table, and hold up its writers for that long |
| **A `uuid` key, and a sign that rows are wanted by time, at a moment when no row has to move** | Built |

There are two such moments. A migration makes an empty table and then its indexes, of which one starts with a time. And `pg_restore` adds the key to rows that lie in the order of a time.
The second will also take tables like `accounts`, if they have the time of their creation. Those then cost what they did in PostgreSQL, and the key is added without copying the table.

The choice is not recorded as an option, since PostgreSQL would refuse that in `pg_dump`'s output. `baton dump` sees it by the key's having a tree of its own.

This misses a table that is filled under its key and only then indexed, a random key that is text, and a `baton restore` of PostgreSQL's dump, which declares the key first. Those still need the option.
