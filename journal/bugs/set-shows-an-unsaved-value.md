# SET in a body showed an unsaved value

**Found by** an independent tester (a model).

**How it showed.** A block put a balance from an unsaved commit into `application_name`, and another session read it in
`pg_stat_activity`.

**Cause.** Only `set_config` waited, from when the value of a `SET` could only be the client's own.

**Fix.** `SET` in a body waits too.

**Test.** `ASettingThatABodyMakesIsNotShown` in `tests/pgwire/unsaved_test.cpp`.

**Cost.** A `SET` in a body that has just taken a hot row waits for the last holder's commit.
