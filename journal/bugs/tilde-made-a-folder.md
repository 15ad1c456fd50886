# A path with `~` made a folder of that name

**Found by** an independent tester (a model).

**How it showed.** `archive_dir = "~/b"` put the backups in a folder called `~`, beside the settings.

**Cause.** It is a relative path like any other.

**Fix.** Every path in the settings is refused if it starts with `~`, unless it exists. Expanding it would have moved the folders of those who had written it.

**Test.** A case of `test_a_setting_that_would_take_none_is_refused`.

**Cost.** None.
