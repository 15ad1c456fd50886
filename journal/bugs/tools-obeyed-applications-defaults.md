# A dump lost every password, and a check obeyed the database's timeouts

**Found by** an independent tester (a model).

**How it showed.** With `ALTER DATABASE ... SET role`, a superuser's dump had no password verifiers and said nothing. With a stored `statement_timeout`, no large table could be checked.

**Cause.** Each command undid its own choice of stored settings, and none undid the role.

**Fix.** `use_tool_settings` does it for dumps, restores and checks. It leaves a role that the client's options name, and the stored role of one who is no superuser, who may need it to read anything. A dump without verifiers says so.

**Failed first.** `SET ROLE NONE`. A second tester showed that a dump's own `RESET ROLE` then brought the stored role back, so that later revokes only warned. The session now logs in again with `role=none`.

**Test.** `tests/e2e/test_settings_of_tools.py`.
