# A reported setting showed a value that was not saved

**Found by** an independent tester (a model).

**How it showed.** An UPDATE by key that copied a column into `application_name` answered at once, with the
value in ParameterStatus. A failover then undid that value.

**Cause.** Such an update's count need not wait for the row's last commit, and nothing knew that `set_config`
had shown the row.

**Fix.** `set_config` waits until what its transaction has read is saved. Holding back only ParameterStatus
would have left `pg_stat_activity`, and counts that depend on `current_setting`.

**Test.** `tests/pgwire/unsaved_test.cpp`, `AValueInAReportedSettingIsWithheld`.

**Cost.** A transaction that calls `set_config` after taking over a hot row waits for one save while it holds
the row. Not measured.
