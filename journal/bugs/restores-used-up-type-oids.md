# After five restores, `CREATE TYPE` failed for good

**Found by** an independent tester (a model).

**How it showed.** 54000, "no OIDs are left for types", with one type in the database.

**Cause.** OIDs come from a counter, which skipped a sixteenth of 2^32 at each loss. A type's OID must be below 2^30.

**Fix.** OIDs skip 500,000 to a million at each loss, so over a thousand losses fit.

**Test.** `test_types_can_be_made_after_many_restores`.

**Cost.** None.
