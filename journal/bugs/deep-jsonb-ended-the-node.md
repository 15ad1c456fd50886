# A deep jsonb could end the node

**Found by** an independent tester (a model).

**How it showed.** A table's owner set `baton.as_stored`, loaded a value 5,000 deep, and applied `@>` to it. The node ran out of stack.

**Cause.** The setting lifted the limit on depth altogether, and containment recursed over stored text without one. Every other recursive function parses first, which has the limit.

**Fix.** Containment gives 54001 past 256 levels. The setting admits 512, the most that a release could store.

**Test.** `test_jsonb_taken_as_stored_is_bounded_and_harmless` in `tests/e2e/test_dump_misfits.py`.

**Cost.** A comparison for each level. Not measured.
