# unaccent left accents

**Found by** an independent tester (a model).

**How it showed.** Vietnamese, Romanian and Greek letters, combining marks and signs came back unchanged.

**Cause.** Its table ended at U+017F.

**Fix.** The table now has PostgreSQL 15's result for every character. An index can only reach the function through a
user's IMMUTABLE one, so the upgrade follows bodies to find those.

**Test.** `tests/sql/cases/types/unaccent.case` and `tests/e2e/test_unaccented_index.py`.
