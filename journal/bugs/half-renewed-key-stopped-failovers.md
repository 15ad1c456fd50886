# A certificate without its key stopped failovers

**Found by** an independent tester (a model).

**How it showed.** With a new certificate beside the old key, a reload said that the old one stayed in use. But once the
connections to etcd had closed, no election could be held.

**Cause.** Calls to etcd read the files for each connection, and failed if they did not fit.

**Fix.** They fall back on the last files that worked. Reading them only at a reload lost, since a node that is never
reloaded would then lose etcd when its first certificate expires.

**Test.** `tests/e2e/test_half_renewed_key.py`.
