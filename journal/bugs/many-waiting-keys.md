# A large delete or load under a foreign key got 54000

**Found by** an independent tester (a model).

**How it showed.** Deleting 400,000 parents with long keys failed, though the child was empty. So did loading
as many children before their parents under a deferred key. Smaller nodes got 53200 first.

**Cause.** Keys that waited for a check or an action were all kept in memory, up to 128 MB, and then expanded
into maps outside the node's budget.

**Fix.** `KeyQueue` keeps all but the last megabyte in a temporary file, for both sides of a foreign key and
for deferrable unique keys. An action takes as many keys in a round as query memory allows. Children that must
change in their parents' order are sorted in as many passes as memory calls for.

**Test.** `tests/e2e/test_waiting_keys.py`.

**Cost.** A child with no index on its key is scanned once for each round. Not measured.
