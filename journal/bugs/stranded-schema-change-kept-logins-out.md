# A damaged page of old versions kept every login out

**Found by** an independent tester (a model).

**How it showed**: A standalone node was killed with `ALTER TABLE` uncommitted, and the page of old versions that it had written to was
damaged. Every login got XX001, so sound tables could not be read or dumped, and nothing could be dropped.

**Cause**: The table's committed definition was only in that page, and the catalog loads as a whole.

**Fix**: Each change to an entry of the catalog, or of the list of trees to free, stores a second copy of its version among the counters,
which are in another file. Readers and the late rollback use the copy when the page is damaged, so the change is undone in full. That covers
roles, grants and types as well as tables. An entry in the list of trees to free has cleanup remove the copies, whatever becomes of the transaction.
A reader also passes over a damaged base now, since that is only a shortcut.

Failing just the one object was the other way. But definitions refer to each other, and a role or a grant that cannot be read has no safe meaning.

**Test**: `test_schema_changes_are_undone_without_their_page_of_versions`.

**Cost**: A schema change logs and stores its versions twice, until no snapshot needs them. Not measured. The copy is the record after the change, so a crash
between the two leaves that one version single. So does a damaged page of the counters, and so did earlier releases.
