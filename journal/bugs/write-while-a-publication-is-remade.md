# A stream missed what was written while its publication was made again

**Found by** an independent tester (a model).

**How it showed.** `BEGIN; DROP PUBLICATION p; INSERT ...; CREATE PUBLICATION p ...; COMMIT` gave a stream neither the row nor
an error.

**Cause.** A table in no publication logs nothing, and a commit that made or dropped a publication was taken to have written
nothing. A drop was also compared with the making of its successor by their commits, which here are one.

**Fix.** Once a transaction has changed a publication, each later statement that writes, truncates or rewrites logs one byte,
which a rollback to a savepoint takes back. Its first such change says whether it had written before. Each also carries its own
position.

Naming the written tables would stop fewer streams, but a running stream does not know the tables that joined after it began.
PostgreSQL 15 stops for any table too.

**Test.** `test_no_write_is_skipped_while_a_name_passes_to_another_publication` and the one after it, in
`tests/e2e/test_publication_names.py`.

**Cost.** It needs cluster version 5.
