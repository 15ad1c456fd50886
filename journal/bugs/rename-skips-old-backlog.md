# Renaming a publication skipped a backlog that 0.2.0 wrote

**Found by** an independent tester (a model).

**How it showed.** After the upgrade and a rename, a stream under the new name passed over the changes that
0.2.0 had logged, and the slot moved past them.

**Cause.** Those changes name their publications but have no OID, so only the name could match.

**Fix.** A publication remembers the name that it had before its first rename, and such changes match that
too. A rename that 0.2.0 itself made left no trace, so a stream
[stops](stream-forms-did-not-wait-for-the-version.md) at what was logged before it. Renaming it back gives those changes. Both were
tried by hand on a folder of 0.2.0.

**Test.** `tests/formats/test_old_backlog.py`.

**Cost.** One more field at the end of a publication's row in the catalog.
