# An owner's code ran with the caller's schema

**Found by** an independent tester (a model).

**How it showed.** In a cascade and a deferred trigger, a clerk's function ran as the table's owner. A superuser's
`REFRESH` read the wrong table.

**Cause.** Privileges followed `AsOwner`. The search path followed a second field, which only `SECURITY DEFINER` set.

**Fix.** `Identity` keeps the path, and every change of the acting role reaches it. It keeps one for each owner, since a
schema change can hold its own path while upkeep runs.

**Test.** `tests/sql/cases/roles/acting_as_an_owner.case`.
