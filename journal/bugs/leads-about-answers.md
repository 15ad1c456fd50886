# Leads about answers that led to no fix

**Found by** independent testers (models), who listed them unconfirmed. Each was run beside PostgreSQL 15.

| Lead | Outcome |
|---|---|
| Old values under a domain's NOT VALID check, a `SETOF` view with an outer join, a BEFORE trigger that sees forbidden values or has no columns, a plain `SET` under a `SET` clause, a zone that a function sets, `IN` over subqueries of several types, volatile calls under `WITH TIES`, deferred checks under `ALTER` and `REINDEX`, `DROP EXTENSION` under an index, `id = 1 / $1` over a join, the word `password` in a `DO` block | Both gave the same answer |
| Joins of `date` with `timestamptz` in `Pacific/Apia` | Baton counts 13 rows with and without `IS TRUE` around the condition. PostgreSQL counts 13 with and 11 without, so its derived equality is wrong |
| `'ǅ' ~* 'ǅ'` and errors from rows that `OPEN` makes early | They differ, as the manual says |
| `CREATE TABLE AS` with a data-changing `WITH` | It gets 0A000 |
| Attaching a table to one whose foreign key refers to it | Baton takes it, and PostgreSQL gives 0A000 |

`plpgsql.extra_errors` was ignored, and `SET` of it now gets 0A000.
