# Any role became a superuser when a dump was restored

**Found by** an independent tester (a model).

**How it showed.** A role set one of its own settings under a name that began with `search_path=` and went on
with SQL. After a dump and a restore it was a superuser.

**Cause.** Settings are kept as name=value, and a name could hold `=`. The dump pasted a search path into its
SQL as it was stored.

**Fix.** Such a name gets 42602. A path is split into schemas and each is quoted, which also covers `SET ...
FROM CURRENT` on PostgreSQL. Reading a dump of version 1 or 2 does the same to its statements. A setting that
the target finds meaningless is named and left out, since any role could otherwise make dumps useless. The
other stored texts were tried with awkward names by the random test.

**Test.** `test_a_dump_of_version_2_comes_back_and_makes_no_superuser` and
`test_a_settings_name_cannot_hold_another_setting`, in tests/e2e/test_dump_fidelity.py.

**Cost.** Dumps have version 3.
