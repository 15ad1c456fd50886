# A key that was already gone failed a backup

**Found by** an independent tester (a model), with a mock store.

**How it showed.** A bulk delete that reported `NoSuchKey` for one key failed `baton backup take`.

**Cause.** The answer was judged twice. The client let that code pass, and `remove_keys` then threw for any error.

**Fix.** Only the client judges it, and its message names the key.

**Test.** `test_a_delete_does_not_mind_a_key_that_is_gone`.

**Cost.** None.
