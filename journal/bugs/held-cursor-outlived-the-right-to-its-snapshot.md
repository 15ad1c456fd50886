# A held cursor outlived the right to its snapshot

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** It gave rows after `pg_read_history` was revoked.

**Cause.** The privilege was checked through the transaction's import, which the cursor outlives.

**Fix.** The cursor keeps that.

**Test.** `session/rights_in_the_past.case`.
