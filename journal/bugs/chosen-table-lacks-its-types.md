# A chosen table lacked its types

**Found by** an independent tester (a model).

**How it showed.** With `-t`, domains and enums inside composites were missing.

**Cause.** The choice looked one level deep, and only at `CREATE TYPE`.

**Fix.** It follows types to any depth. A domain brings its checks and its owner.

**Test.** `tests/e2e/test_dump_choices.py`.
