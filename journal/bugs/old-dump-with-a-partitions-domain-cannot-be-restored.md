# An old dump of partitions with a domain was refused

**Found by** an independent tester (a model).

**How it showed.** The restore stopped at `ATTACH PARTITION`, with "different type for column".

**Cause.** 0.4.0 gave partitions the base types. `ATTACH` now compares domains, and only folders were mended.

**Fix.** A restore gives each partition its table's types. A domain that only the partition had becomes a check that is not valid.

**Test.** `tests/e2e/test_old_meanings.py`.
