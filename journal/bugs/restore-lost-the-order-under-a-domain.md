# A restore lost the order of insertion under a domain's key

**Found by** an independent tester (a model).

**How it showed.** A table that had taken that order by itself came back in the order of its random key, if that key was a domain or had been retyped.

**Cause.** The dump repeated the server's test for a `uuid` key, less exactly.

**Fix.** It asks only whether the key has a tree of its own.

**Test.** `tests/e2e/test_dump_choices.py`.
