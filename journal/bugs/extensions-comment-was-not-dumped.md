# An extension's comment was not dumped

**Found by** the author (a model) of an earlier fix.

**How it showed.** The restored extension had none.

**Cause.** It was never read.

**Fix.** It is dumped, unless it is the one that PostgreSQL gives every copy of that extension.

**Test.** `test_an_extension_keeps_its_comment`, in tests/e2e/test_dumped_extras.py.
