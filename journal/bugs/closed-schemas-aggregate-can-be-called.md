# A closed schema's aggregate could be called

**Found by** an independent tester (a model).

**How it showed.** `SELECT admin.fold(x)` needed no `USAGE` on `admin`.

**Cause.** An aggregate's call lost the mark that asked for the check.

**Fix.** The binder [lists the schema](stored-text-calls-a-closed-schemas-function.md) for every kind of call.

**Test.** `tests/sql/cases/roles/closed_schemas.case`.
