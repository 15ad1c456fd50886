# An error that was raised as a cancel showed an unsaved commit

**Found by** an independent tester (a model).

**How it showed.** A function raised its own message under 57014. It left at once, with a balance that a failover undid. A
subscription likewise took a trigger's 57014 or 40001 for a passing fault, so `disable_on_error` and `SKIP` did not work.

**Cause.** The engine knew its own errors by their SQLSTATE, and a function can raise any.

**Fix.** `RAISE` marks its errors, and those places ask for the mark.

**Test.** `AnErrorThatIsRaisedAsACancelWaitsAsAnyOther` in `tests/pgwire/replies_of_bodies_test.cpp`, and
`test_a_triggers_error_is_not_taken_for_a_passing_one` in `tests/e2e/test_subscriptions.py`.
