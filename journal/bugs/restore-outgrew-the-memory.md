# A restore outgrew the memory, and the node could not be dumped

**Found by** an independent tester (a model).

**How it showed.** A dump of 250,000 columns took a node with `memory = "64MB"` to 155 MB, and stopped half way with 53200.
With half as many it finished. Either way, `baton dump` then got 53200.

**Cause.** `baton.restoring` lifted the limit on definitions altogether. And a scan of a system table held all its rows in
one array, which for `pg_attribute` was as large as the catalog.

**Fix.** A restore may take twice the usual share, which is four fifths of the heap. Tables are created in one transaction, so
too many columns leave nothing behind. A system table's rows spill to disk like any stored result.

**Test.** `tests/e2e/test_catalog_memory.py`.

**Cost.** An earlier release's dump with more definitions than that needs more memory than it had. A system table's values are copied once more. Not measured.
