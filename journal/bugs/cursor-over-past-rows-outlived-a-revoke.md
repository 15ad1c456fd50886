# A cursor over baton_rows_at outlived a REVOKE

**Found by** an independent tester (a model).

**How it showed.** It gave 49,999 more rows of a table that had been made anew.

**Cause.** A right on a dropped table or column counted as still held.

**Fix.** It goes by the grants that outlive the object.

**Test.** `session/rights_in_the_past.case`.
