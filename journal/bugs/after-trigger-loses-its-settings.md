# An AFTER trigger lost its settings

**Found by** an independent tester (a model).

**How it showed.** A trigger guarded a fee with `set_config`. Fired by a cascade, or deferred from a `SECURITY DEFINER`
function, it charged three times. A cursor that was fetched after `SET ROLE` lost its settings too.

**Cause.** Work for another role used the code of upkeep, which puts every setting back.

**Fix.** Only the search path is put back.

**Test.** `tests/sql/cases/roles/settings_of_put_off_work.case`.
