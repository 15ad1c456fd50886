# `take` left the key out if the node's folder was spelt otherwise

**Found by** an independent tester (a model).

**How it showed.** With `--folder DIR/`, the backup was not encrypted, and the node then refused its own
folder.

**Cause.** The names were compared as text.

**Fix.** `Place::is_at` compares where they lead, through links and relative names, even if the folder does
not exist yet.

**Test.** `test_the_nodes_key_goes_with_its_folder_however_that_is_spelt`, in
tests/e2e/test_archive_outcome.py.
