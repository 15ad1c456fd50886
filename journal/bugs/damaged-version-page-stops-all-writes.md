# One damaged page of old versions stopped a worker's writes

**Found by** an independent tester (a model).

**How it showed.** Inserts into any table got XX001 while a snapshot was open.

**Cause.** The page stayed the open one of its lane, so each write tried to append to it.

**Fix.** A lane whose page cannot be read opens another.

**Test.** `test_writes_go_on_when_the_open_page_of_old_versions_is_damaged`.

**Cost.** None.
