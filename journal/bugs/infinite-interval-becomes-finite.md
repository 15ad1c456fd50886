# An infinite interval became finite

**Found by** an independent tester (a model).

**How it showed.** In binary, it was stored as 178956970 years.

**Cause.** Its two patterns were taken as fields.

**Fix.** They get 22008, in parameters and `COPY` too.

**Test.** `test_an_infinite_interval_is_refused_in_binary` in `tests/e2e/test_following.py`.
