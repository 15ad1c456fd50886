# Renaming a publication made its streams skip commits

**Found by** an independent tester (a model).

**How it showed.** A subscriber confirmed past five commits that were written after the rename.

**Cause.** A change names its publications as they were called when it was written, and a stream compared only names.

**Fix.** The logged shape has each publication's OID too. A stream follows every publication that has had one of its
names, when it started or in any change since. Changes that 0.2.0 logged have only names.

**Test.** `test_a_stream_follows_its_publication_through_a_rename` in `tests/e2e/test_slots.py`.

**Cost.** If two publications swap names, a stream that was running got the tables of both. That has been
[fixed](swapped-publication-purges-an-archive.md), and `tests/e2e/test_publication_names.py` has the running stream.
