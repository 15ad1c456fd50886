# A late removal took a part from a dump

**Found by** an independent tester (a model).

**How it showed.** A dump into a bucket succeeded, and lacked a part.

**Cause.** A worker whose node failed removed the part's name. The store applied that request after the part had been written again.

**Fix.** Nothing is removed in a bucket, where an unfinished upload leaves no object.

**Test.** `tests/e2e/test_dump_endings.py`.
