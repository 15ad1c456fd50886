# An empty `--time`, `--position` or `--snapshot` was ignored

**Found by** an independent tester (a model).

**How it showed.** With an unset variable in `--time "$before"`, a restore kept the mistaken DELETE and exited
with 0.

**Cause.** An empty string stood for an option that was left out.

**Fix.** Any empty argument of any command is a mistake, with exit status 2. That covers `-d`, `--node` and
`--to` too.

**Test.** `test_an_empty_target_is_a_mistake`, in tests/e2e/test_backup.py.

**Cost.** Scripts that pass an empty option on purpose must leave it out.
