# A session with no search path shared another's declarations

**Found by** an independent tester (a model), by reading.

**How it showed.** Its `t%ROWTYPE` was that of another session's search path, where it should have failed.

**Cause.** A newly compiled body had version zero of the search path, which is also that of a path that was always empty.

**Fix.** It takes the version that it was compiled with.

**Test.** `test_a_session_with_no_search_path_shares_no_declarations` in `tests/e2e/test_routines.py`.
