# A dropped definer failed a report

**Found by** an independent tester (a model).

**How it showed.** An older snapshot got "role 16386 has been dropped".

**Cause.** The dropped function's OID was taken for a role's.

**Fix.** A call finds its owner as it begins, with `Identity::owner_of`.

**Test.** `tests/sql/cases/roles/old_snapshots.case`.
