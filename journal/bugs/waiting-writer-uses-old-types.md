# A writer that waited behind a schema change used the old types

**Found by** an independent tester (a model).

**How it showed.** An insert that was sent during `ALTER COLUMN TYPE` read its parameter as the old type, and
committed a rounded value. Unprepared statements that returned `*` got "cached plan must not change result
type".

**Cause.** Parse planned with no lock, so only Execute waited. And a second plan had to keep the first one's
columns even if no client had been told of them.

**Fix.** Parse takes the writers' lock on the tables that the statement writes, as in PostgreSQL. Columns are
fixed only once the client can know them. An unnamed reader, which takes no lock, starts at its first Bind.

**Test.** `tests/pgwire/stale_shape_test.cpp`, `AWriterThatWaitsReadsItsParametersAsTheNewType` and
`AnUnnamedReaderHasTheColumnsOfItsBind`, and `tests/sql/cases/schema/after_a_wait.case`.

**Cost.** A privilege check and a lock request more in each Parse of a write. Not measured.
