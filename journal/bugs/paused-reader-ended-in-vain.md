# A paused reader was ended for memory that could not have helped

**Found by** an independent tester (a model).

**How it showed.** A client that paused for a few seconds in a large result was disconnected, when another
session asked for more memory than the node has at all.

**Cause.** Every refusal counted as a shortage, and during a shortage a stalled session that holds megabytes
is ended.

**Fix.** A refusal counts only if the request would fit on an idle node. A reader that does keep others from
memory or locks is still ended, as the manual says.

**Test.** `test_a_paused_reader_is_not_ended_for_a_request_that_can_never_fit` in
`tests/e2e/test_kept_memory.py`.

**Cost.** None.
