# A chosen table came without its domain's sequence

**Found by** the author (a model) of an earlier fix.

**How it showed.** A dump with `-t` succeeded, and its restore was refused.

**Cause.** The domain came along, but a sequence counted only as a table.

**Fix.** A domain that comes along brings the sequence in its default, with its value, owner and grants, unless the target has one
of that name or it is excluded.

**Test.** tests/e2e/test_dumped_extras.py.
