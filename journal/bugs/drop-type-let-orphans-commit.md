# `DROP TYPE ... CASCADE` let an orphan past a deferred foreign key

**Found by** an independent tester (a model).

**How it showed.** A transaction inserted an orphan, dropped the type of a column of that table's primary key, and committed.

**Cause.** Losing its key copies a table, and the copy does not show who wrote a row. So the check took the orphan for an older one. Only
statements that name the table were refused while its checks waited.

**Fix.** The copy itself is refused with 55006, whatever leads to it. That covers `DROP SCHEMA ... CASCADE` too.

**Test.** `tests/sql/cases/schema/deferred_checks_and_drops.case`.

**Cost.** PostgreSQL allows that drop, and checks at the commit. Here it needs `SET CONSTRAINTS ALL IMMEDIATE` first.
