# System views answered with nothing, zero or a wrong value

**Found by** an independent tester (a model).

**How it showed.** `pg_stat_archiver` was all NULL while log was archived, `pg_stat_bgwriter` counted no requested checkpoint
and no time, and `information_schema` listed no NOT NULL.

**Cause.** Nothing kept those figures, and a column that a view's code leaves out is zero or NULL.

**Fix.** The checkpointer and the archiver count their work. NOT NULL is listed under PostgreSQL's names. Comparing every
column of 44 views with PostgreSQL 15 for one schema found more, which are mended too: `pg_settings` gave times as text with no
unit, and `pg_tables.hastriggers`, `pg_class.relhasrules`, `pg_attribute.atthasmissing` and `pg_database.datctype` were wrong.
The differences that remain describe PostgreSQL's own storage or built-in functions, or are NULL.

**Test.** `tests/e2e/test_system_views.py` and `tests/sql/cases/schema/true_columns.case`.

**Cost.** Two readings of the clock for each write of the checkpointer. Not measured.
