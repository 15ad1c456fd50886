# `to_char` printed an offset for a zone that has a name

**Found by** an independent tester (a model).

**How it showed.** Under `SET TIME ZONE 'UTC+3'`, `TZ` gave `-03` where PostgreSQL gives `UTC`. Under 5.5 it gave
`+0530` for `+05:30`.

**Cause.** A zone with one offset kept only the offset.

**Fix.** It keeps the name that it was given.

**Test.** `tests/sql/cases/types/fixed_zone_names.case`, whose answers PostgreSQL wrote.

**Cost.** Not measured.
