# A new secret revived a retired password, and an edit could not be undone

**Found by** an independent tester (a model).

**How it showed.** A node's file had a verifier that it had not yet started with, and that the cluster had since replaced. After a change of `cluster.secret` it became every
node's. And putting the earlier files back after a change of password did nothing.

**Cause.** Both came with the list of retired verifiers. Its digests were keyed by the secret, and it refused every verifier on it.

**Fix.** The digests have no key: a verifier has a random salt, and the list is sealed in etcd. A retired verifier is taken from a folder that has missed no change, and whose last settings had the one in force.

**Test.** `tests/cluster/password_test.cpp`.

**Cost.** None.
