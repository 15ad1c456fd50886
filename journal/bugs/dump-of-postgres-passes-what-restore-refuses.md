# A dump of PostgreSQL passed what its restore refused

**Found by** an independent tester (a model).

**How it showed.** The restore stopped at a body that Baton cannot run, or at a check that read another table.

**Cause.** The rehearsal checked no bodies, and checks ran during the load.

**Fix.** Checks that call functions follow all rows. The rehearsal checks the bodies of the functions that tables name. It sees only what
`CREATE FUNCTION` sees: not the queries inside PL/pgSQL, nor the functions that those bodies call.

**Test.** `tests/differential/test_moving_awkward_schemas.py`.
