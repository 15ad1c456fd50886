# A stream followed both of two publications that had swapped names

**Found by** an independent tester (a model).

**How it showed.** An archive lost its rows, though its publication sent only inserts.

**Cause.** A stream followed for good every publication that had the name in any change.

**Fix.** It goes by the identity that the name had at its start. Only an earlier change that this publication did not have goes by
the name, as in PostgreSQL, since it would otherwise be skipped.

**Test.** `test_a_publication_that_has_given_its_name_away_is_not_followed` in `tests/e2e/test_publication_names.py`.
