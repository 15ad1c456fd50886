# A voter whose folder did not open erased the only copy

**Found by** an independent tester (a model).

**How it showed.** The primary's disk was lost, and the only other voter with the last 200 payments had one bad sector.
`baton recover` said nothing of it, and the voter overwrote its folder at once.

**Cause.** With no store, the node reported an empty log, both to `recover` and to its own check against the primary's
history. So did one that was reopening its store.

**Fix.** A folder that does not open is surveyed: its control file, and its log from the saved position on, erring
towards more. `recover` refuses while such a node may have more than the best log. The node takes a donor's copy only if
that has all of it, and the primary's under the same rule as an open folder. One that cannot be surveyed is set aside if
the primary's history has any loss. A node between two stores says that it is opening.

**Rejected.** Reporting the survey as the node's log would have made it the best voter for `recover`, though it votes as
an empty disk. Setting every unsurveyable folder aside would need room for two copies, where the elections have shown
that nothing is lost.

**Test.** `tests/cluster/test_shut_folders.py`.

**Cost.** `recover` needs such a node stopped, or its folder moved away. It does not rescue the sound part of that log.
