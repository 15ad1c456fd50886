# A NULL in a NOT NULL domain stopped the restore

**Found by** an independent tester (a model).

**How it showed.** An outer join's NULL was stored and dumped, but its `COPY` got 23502.

**Cause.** A restore put off a domain's checks until after the rows, but not its `NOT NULL`.

**Fix.** That is put off too, at the cost of a scan. If rows break it, it becomes a check that is not valid. Letting `COPY` skip domains lost: any table's owner could then have forged a domain's values.

**Test.** `tests/e2e/test_restored_types.py`.
