# A new column differed on a subscriber that said `following`

**Found by** an independent tester (a model).

**How it showed.** A Baton publisher added a column that was generated, or whose default was NULL by an expression or over 64 kB, and the subscriber's got other values.
Looking for the same kind found more: a default that went into the rows by a rewrite on either side, a function of a generated column that was replaced there,
and `timestamp` made `timestamptz` under two time zones.

**Cause.** Both sides took a column's old values from its shape, and said nothing where that had none. And nothing looked at what values are computed by.

**Fix.** The publisher's marker gives the value, a digest of a long one, or the formula. Only a volatile default has none, and that stops the table as before.
Where the shape here has no value, the first row stands for the rest, since a scan for each new column would read terabytes.
A changed function is a marker from Baton, and part of the column's digest on PostgreSQL. A conversion here that depends on the session is a doubt, since the zone that it had is not stored.

**Test.** `tests/e2e/test_changed_sources.py`, and the generator's `add_column_otherwise`.

The first fix read a table's first row wherever the shape had no value for old rows. That stopped a subscriber whose backfill had already arrived, which
`test_a_backfill_from_before_a_swap_of_names_is_applied` showed. The row is now read only after a rewrite.
