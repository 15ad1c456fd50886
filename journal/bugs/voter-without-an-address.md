# A command said "cannot resolve :" of a voter

**Found by** an independent tester (a model), once, in `baton recover`.

**How it showed.** The message named no node. `baton status` gave it too, for a voter that etcd had no entry for.

**Cause.** Such a voter is listed with an empty address, which was then dialled.

**Fix.** The commands say that etcd has no address for it.

**Test.** `test_a_voter_that_etcd_has_no_address_for_is_named` in `tests/cluster/test_forgotten_members.py`.
