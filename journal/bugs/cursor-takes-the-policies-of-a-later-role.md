# A cursor took the policies of a later role

**Found by** an independent tester (a model).

**How it showed.** After `SET ROLE`, `DECLARE` and `RESET ROLE`, a tenant's cursor gave all rows.

**Cause.** Privileges were checked for the role that began it. Policies asked for the current role at the first row.

**Fix.** A run keeps the role that it was authorized for, and its policies ask for that one. A portal whose rows are put
off runs as that role.

**Test.** `tests/sql/cases/roles/cursors.case`.
