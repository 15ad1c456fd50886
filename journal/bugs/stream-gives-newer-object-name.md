# The stream printed a regclass value with the consumer's newest catalog

**Found by** an independent tester (a model).

**How it showed.** A value that was written as `daily` was sent as `retired` once that table was renamed, so
one commit gave different bytes over time.

**Cause.** Only the OID was logged.

**Fix.** Each value of `regclass`, `regtype`, `regnamespace` or `regrole` carries its names, as [an
enum's](stream-enum-labels.md) carries its labels. The schema is left out if the consumer's search path has
it.

**Test.** `tests/sql/ddl/publication_test.cpp`, `AnObjectHasTheNameThatItHadWhenTheRowWasWritten`.

**Cost.** Those names are in the log, in version 2 of the change format.
