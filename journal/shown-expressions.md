# Showing expressions as PostgreSQL does

The catalog stores a default or a check as text, much as it was written, and `pg_get_expr` showed that. Tools parse PostgreSQL's form,
and [Rails stored NULL](bugs/rails-loses-quoted-defaults.md) for a default that lacked its cast.

| Option | Why not |
|---|---|
| Cast only a lone literal | Negative numbers, `now() + '1 day'` and every check on a `varchar` would still differ |
| Store PostgreSQL's form | Existing definitions would keep the old one, or need an upgrade |
| Print the bound tree | It has lost the syntax: NULLIF is a CASE, and shared operands are variables |
| Reuse `show_casts`, which pins types for `ALTER TYPE` | It shows Baton's casts, and Baton widens `bigint > 0` where PostgreSQL has an operator for the pair |
| The old form under an empty search path, so that dumps stay as they were | Tools that compare schemas use that path too |

**Chosen.** The stored text is bound when it is shown, which gives each part's type, and the syntax tree is printed with those. Text that
cannot be bound over one table, such as a policy with a subquery, is shown as before.

Of about 3,000 generated checks, the first version showed 125 in another way than PostgreSQL 15, and none with another meaning. The real differences
were comparisons of rows, and `length` of a `char(n)`.

## Where it differs on purpose

- PostgreSQL's text changes at a restore: `varchar IN (...)` moves its cast to the elements, and `(a AND b) AND c`, as BETWEEN makes it, loses parentheses.
  Baton shows the first form of the one and the second of the other, so a dump of a restored database equals the dump.
- Times are in UTC and ISO style in every session, since `information_schema` is made without the session's settings.
- An implied cast to a composite is not shown, since no index can have one. Nor is one to a domain with a length, which would cut a value that it should refuse.
- The fields of a ROW that is not compared keep their literals untyped, and the pretty form has fewer doubled parentheses.

## What it cost

A restored definition has casts that a newly written one lacks. `ATTACH PARTITION` compared texts, so it would have refused a table with the same check.
It now compares what is shown, which also mends this for a schema that came from PostgreSQL.
