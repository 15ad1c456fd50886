# A restore lost a domain's inherited default

**Found by** an independent tester (a model).

**How it showed.** Inserts stored NULL in a column of a domain over one with a default.

**Cause.** Two fixes met. A restore sets defaults last, and setting one now leaves the domains above as they were: with none.

**Fix.** A restore spells out the default that each domain has from its base.

**Test.** `tests/e2e/test_old_meanings.py` and `tests/e2e/test_restored_types.py`.
