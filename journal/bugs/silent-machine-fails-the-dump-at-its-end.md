# A silent machine failed a dump at its end

**Found by** an independent tester (a model).

**How it showed.** "was lost with its parts at the end", with the snapshot still open.

**Cause.** The listener's workers had ended before it gave the machine up.

**Fix.** Once all others have left, the listener writes the parts of any that did not store the manifest. Manifests that others stored by
then still name the lost place.

**Test.** `tests/e2e/test_dump_endings.py`.
