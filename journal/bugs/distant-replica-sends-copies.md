# A distant replica sent copies to the main site

**Found by** an independent tester (a model).

**How it showed.** A new replica took its whole copy from a `never_votes` replica, past a voter in its own zone.

**Cause.** The rule that such a replica feeds none that may vote was applied to parents, and not to sources of copies.

**Fix.** Both choices use it.

**Test.** `ADistantSiteGivesNoCandidateACopy` in `tests/replication/relay_tree_test.cpp`.
