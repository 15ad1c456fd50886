# A dump lost every password, and a check obeyed the database's timeouts

**Found by** an independent tester (a model).

**How it showed.** With `ALTER DATABASE ... SET role`, a superuser's dump had no password verifiers and said nothing. With a stored `statement_timeout`, no large table could be checked.

**Cause.** Each command undid its own choice of stored settings, and none undid the role.

**Fix.** `use_tool_settings` does it for dumps, restores and checks. It leaves a role that the client's options name, and the stored role of one who is no superuser, who may need it to read anything. A dump without verifiers says so.

**Test.** `tests/e2e/test_settings_of_tools.py`.
