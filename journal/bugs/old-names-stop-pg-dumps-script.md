# A name that 0.4.0 had stored stopped pg_dump's script

**Found by** a second reader (a model), who saw that the test left a materialized view's rows out.

**How it showed.** The script failed at `REFRESH MATERIALIZED VIEW`, or at rows under a check, if the definition had a literal such as `'h'::regproc`.

**Cause.** Release 0.4.0 stored the name without its schema, for each use to look up, and the script has no search path.

**Fix.** When such a literal is used, a name that the session's path lacks is looked for in `public`. Giving the script a path would change
what functions' bodies mean, and resolving the name when it is defined would change the literal for sessions with other paths.

**Limit.** A name in another schema is not found. `baton restore` uses the owner's path.

**Test.** `test_pg_dumps_script_keeps_them` in `tests/e2e/test_names_in_old_literals.py`.
