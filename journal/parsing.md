# From text to a bound statement

Times are the best of seven runs of a loop around `parse()` and `bind_query()`, on one core of a
machine that was shared with other builds, so the same code varied by about a third between runs.

## Problem

A client that does not prepare has every statement parsed and bound, and a payment of five statements
has about 30 µs of CPU. Loaders send INSERTs of half a megabyte. Both run on a fiber's 1 MiB stack.

## The tree

libpg_query offers JSON, protobuf or PostgreSQL's raw structs. The first two were measured beforehand
at 24 and 26 µs for a short UPDATE, so only the raw route was built. Our own tree is plain values behind
`shared_ptr`. An arena was considered and not built, because the simple form is cheap enough:

| Statement | Parse | Bind |
|---|---|---|
| SELECT by key | 1.2 µs | 1.2 µs |
| The night's UPDATE | 1.8 µs | 1.7 µs |
| INSERT of five values | 2.5 µs | 1.8 µs |
| INSERT of 10,000 rows | 6.3 ms | 3.5 ms |
| INSERT of 100,000 rows | 68 ms | 37 ms |

The raw route needs PostgreSQL's headers, which are not quite the library's. Comparing every enum with
`pg_query.proto` found `LimitOption` renumbered. Read through the header, a plain LIMIT would have
become WITH TIES.

## Checking size before the grammar runs

A depth limit in our converter is not enough. The grammar calls `exprLocation`, which recurses with no
limit, to place errors such as a second ORDER BY. So a long text is scanned first.

| Scanner | Parse of 100,000 rows | |
|---|---|---|
| `pg_query_scan`, the public call (5a1ec62) | 195 ms | Packs every token into protobuf, and we unpack it. It holds them all before any limit can apply |
| `core_yylex` directly (kept) | 68 ms | Streams, and stops at the token limit. It needs its own `sigsetjmp` |

The public call came first, on the guess that long statements were too rare to matter. A profile showed
its protobuf code costing more than the grammar.

## What the limit missed

Counting the syntax tree's depth let one test kill the server: comparisons of 32-field rows, nested 65
deep. Each is two levels as written and over 60 once it is lowered to AND and OR. The binder now
charges a row comparison for its fields.

## Stored text

Views, defaults and checks are stored as SQL text, not as serialized bound trees, so the catalog's
format does not change when the binder does. Text as written would change meaning with the search path,
the time zone or a new column. It is therefore printed again with what the binder resolved, as
`tests/sql/cases/binding/stored_text.case` shows. The cost is that a rename must rewrite the views that
use the name, and that a view is parsed each time a statement on it is bound.

## What comparing with PostgreSQL found

The generator was first run against PostgreSQL on both sides, with different planner settings, to see
that its queries have one right answer. Against Baton it then found four kinds of difference: the type
of `NULLIF` over two kinds of timestamp, `-> 0` on a `jsonb` scalar, interval input that took a date,
and parameters that got a type where PostgreSQL's rules give another or none. Later it found that
`(SELECT x AS a, x AS b)` gave both columns one id, so that grouping by one grouped by the other. It found
no wrong rows from joins, windows or indexes. Queries written on purpose to be odd found a crash that it had not:
`SELECT unnest(a) ... GROUP BY unnest(a) + 1` read a column from beneath the grouping.

One difference was PostgreSQL's. Version 15 answers this with 2 and not NULL, so the generator leaves
filters off grouping sets:

    SELECT g FROM generate_series(1, 3) g WHERE g = 2 GROUP BY ROLLUP (g) ORDER BY 1 DESC LIMIT 1;

## Paying for long statements

The limit of two million tokens allowed trees of several hundred megabytes outside the memory budget,
built without yielding. Peak memory for one statement of 800,000 tokens, with its plan, was 177 bytes a
token for `VALUES`, 216 for an `IN` list, 318 for `OR` and 363 for an array of sums. A script of 100,000
tiny statements took 592, so it is undercharged. A text of over 16 kB now pays 400 bytes a token from
the query memory before it is parsed, and is parsed on the blocking pool, where libpg_query's
thread-local state is safe. Shorter texts pay nothing, or a busy node would refuse ordinary statements
because sorts had taken the memory.

## Dates

The first reader took a date's parts wherever it found them, and so accepted `{2,2,5}`. Patching
cases would not have ended, because PostgreSQL's refusals come from where it cuts the text into
fields. The reader now cuts first, in the same places. On 100,000 mutated dates the first version
still accepted 267 that PostgreSQL refuses, and read 11 differently: a `T` in a `time`, a fraction on a
year, and a zone with `-0` in it. Those are refused now. Most of the 466 that only PostgreSQL accepted
were nonsense that it takes for a POSIX time zone.
