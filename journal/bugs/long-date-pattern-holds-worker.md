# A long date pattern kept its worker

**Found by** timing each call of `LargeArguments`, which had once passed its limit of 1 s under ThreadSanitizer.

**How it showed.** Under that sanitizer, `to_timestamp` with a pattern of 24 kB ran for 0.26 s without a yield, and no cancel
could shorten that.

**Cause.** Patterns were read into one buffer for each thread, so their reader could not yield.

**Fix.** Each pattern is an object of its own, and its reader yields. `repeat`, `array_fill` and `array_to_string` also hold for
0.3 to 0.5 s there, in single copies of 70 MB or more, but the test cancels them long before. They are left, since a yield while
two copies are held would raise the peak of memory. The next longest are single calls into MPFR and RE2, of at most 0.07 s.

**Test.** `tests/types/long_patterns_test.cpp`.

**Cost.** One reference count for each row. Not measured.
