# A second loss of etcd dropped a member that was down

**Found by** an independent tester (a model), as a lead.

**How it showed.** etcd lost its data again before `baton recover` had run. A replica that was down stayed off the list, so nothing named it or kept log for it.

**Cause.** The voters brought such members back only once between two working records.

**Fix.** They do so again whenever their own entry is missing.

**Test.** `test_one_that_has_joined_again_is_remembered`.
