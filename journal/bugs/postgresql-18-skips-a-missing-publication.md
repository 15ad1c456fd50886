# A subscriber of PostgreSQL 18 skipped changes whose publication was missing

**Found by** a reading of what `tests/e2e/test_right_or_stopped.py` assumes (by a model).

**How it showed.** A row that was written between the drop of a publication and its remaking never came, and the state was
`following`.

**Cause.** Version 18 sends a warning where earlier ones end the stream, and warnings were ignored.

**Fix.** That warning is taken for the error, 42704. It is known by its function's name, since its text may be translated.

**Test.** `test_a_change_that_postgresql_had_no_publication_for_stops_it` in `tests/e2e/test_changing_subscriptions.py`. It
shows this only with version 18 in `BATON_TEST_PUBLISHER`.

**Cost.** As with version 15, adding a new publication to a subscription that is behind stops it.
