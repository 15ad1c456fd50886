# A passing error inside a bulk delete was not tried again

**Found by** an independent tester (a model).

**How it showed.** One `InternalError` for one key failed `take` and `prune` at once.

**Cause.** The client looked for an error only at the root of a 200's body.

**Fix.** It finds a key's error too, and repeats the request. `OperationAborted` and a bare 408 also pass.

**Test.** `test_a_passing_error_of_a_delete_is_retried`, in tests/e2e/test_unreliable_store.py.
