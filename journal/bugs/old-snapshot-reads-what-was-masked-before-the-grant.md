# An old snapshot read what was masked before the grant

**Found by** an independent tester (a model).

**How it showed.** An owner hid a secret and then granted a view, a function or a table. An older snapshot read the
secret.

**Cause.** Only the granted relation itself was compared with its newest shape.

**Fix.** Where the snapshot lacks the right, `shows_no_more` compares everything under the object: views, partitions,
functions, and what their bodies name. Names in the text of `EXECUTE` count only if they are written out.

**Test.** `tests/sql/cases/roles/old_snapshots.case`.
