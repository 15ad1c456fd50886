# A page server could vote, and a replica below one never could

**Found by** an independent tester (a model).

**How it showed.** A voter that was restarted as a page server won an election, and took no SQL. And a replica that the tree had
put below a page server never took a dead voter's place.

**Cause.** Only `first_voters` was checked, not etcd's record. New voters come from the roots, and a replica asks for a new place
only when its parent fails it.

**Fix.** A page server refuses to take a voter's name. Replicas are never put below page servers.

**Test.** `test_a_voter_cannot_come_back_as_a_page_server`, and `NodesThatCannotVoteLeaveRootPlacesForThoseThatCan`.

**Cost.** Page servers relay only for each other.
