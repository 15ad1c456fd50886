# A member of a table's owner could become a superuser

**Found by** an independent tester (a model).

**How it showed.** A role indexed its group's table on its own function, detached a superuser's partition as the group,
and replaced the function. The index was rebuilt as the superuser. Also, `ATTACH` ran the new parent's key as the
unrelated owner of a partition further down.

**Cause.** `DETACH` asked only whether the current role owned the code. Beneath that, a new function body ran at once as
the owner of any table that used it. `ATTACH` read the rows before the new parent was above them.

**Fix.** `DETACH` asks whether anyone would gain the rights of the partition's owner. That alone left the same hole after
a superuser's own `DETACH`. So when another role sets off upkeep of a superuser's table, an expression that reaches an
ordinary role's code runs as the caller. `ATTACH` computes keys as it will afterwards.

**Limit.** What a superuser does to its own table, such as `INSERT` or `REINDEX`, still runs that table's functions as
the superuser, whoever owns them. So does a foreign key's action on it. PostgreSQL has the same rules.

**Test.** `tests/sql/cases/roles/upkeep_lends_no_rights.case`.
