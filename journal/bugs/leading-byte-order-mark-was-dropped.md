# Restore and COPY dropped a leading U+FEFF from a value

**Found by** an independent tester (a model).

**How it showed.** A key that began with that character came back without it, if it was the first value of a
part or of COPY's output.

**Cause.** A load skips a byte-order mark, and nothing protected a value that looks like one.

**Fix.** `COPY TO` escapes or quotes such a value. A restore escapes the first character of a part too, which
covers older dumps and those of PostgreSQL.

**Test.** `test_a_value_survives`, in tests/e2e/test_copy_round_trips.py. The dump of version 2 in
tests/e2e/old_dumps has such a value.

**Cost.** None.
