# Reads starved while sessions took turns at LOCK TABLE

**Found by** an independent tester (a model).

**How it showed.** Three sessions each held a table for 20 ms in turn. A one-row SELECT was passed over until
its statement timeout. No release had this.

**Cause.** A reader gives its lock up as soon as it is granted, and then plans again. That asked for the table
again, behind the next locker.

**Fix.** A statement waits only once for each table. It still holds nothing while it reads, so the next locker
does not wait for it.

**Test.** `tests/sql/cases/session/reader_keeps_its_turn.case`.

**Cost.** None.
