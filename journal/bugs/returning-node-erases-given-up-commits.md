# A node that was down for a recovery erased the last copy of some commits

**Found by** a model, reading the code for every way in which a node erases saved log.

**How it showed.** `baton recover` gave up commits that only a stopped node had. When that node returned, it replaced its data. The operator had never been shown what
it held, and the only copy of acknowledged commits was gone. A voter that had crashed cut such commits off as an unsaved tail, since it had not yet noted that they were saved.

**Cause.** A later epoch that followed a loss counted as leave to erase anything.

**Fix.** Such a node links its files into a folder `given-up-…`, which a standalone node can open, and only then copies. A tail that may have been saved counts too. With no room for both, it
keeps its folder and takes no log. `recover` names the nodes that are down, and those that run with another history. Leaving every such node down until an operator came was set aside: it could be
a voter that the cluster needs.

**Test.** `test_a_node_that_was_down_for_recover_sets_its_commits_aside`, and `tests/cluster/testimony_test.cpp`.

**Cost.** That node's disk holds its data twice until someone deletes the folder. One with only a doubtful tail now copies pages, where it used to cut its log.
