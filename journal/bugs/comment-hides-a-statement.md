# A comment hid a statement from the log

**Found by** an independent tester (a model).

**How it showed.** `/* password */ DELETE ...` was in neither the log nor `pg_stat_activity`.

**Cause.** Everything after those letters was left out, wherever they stood.

**Fix.** The text is cut into pieces. After the word, only constants and the next word are left out, and in a comment
only the rest of that comment. Text that ends inside a quote cannot run, and is still cut off at the word.

**Test.** `tests/sql/parse/redact_test.cpp`.

**Cost.** None.
