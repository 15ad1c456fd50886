# A new setting locked a role out after going back

**Found by** an independent tester, before any release had it.

**How it showed.** At cluster version 5, `ALTER ROLE ... SET baton.fresh_reads = on` was stored. Back on 0.5.0, that role could not log in.
A function's `SET` clause did the same to its calls.

**Cause.** A stored setting is text, so nobody took a new name for a new stored form. 0.5.0 refuses a name under `baton.` that it does not know.

**Fix.** A `SettingDefinition` says since which cluster version it, or one of its values, may be stored. Roles and functions ask `require_storable`.
`default_transaction_isolation = serializable` is the first such value.

**Test.** `test_nothing_is_stored_that_the_last_release_refuses` tries to store every setting that `pg_settings` lists, and then logs in and calls
each function on the last release. So it also finds a later setting that forgets to say so.
