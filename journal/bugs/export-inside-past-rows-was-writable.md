# An export from inside baton_rows_at gave a writable token

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** A policy's stable function exported the past view as a new, ordinary token. A removed member wrote through it.

**Cause.** An export took its origin only from the transaction's import.

**Fix.** Exporting and keeping are refused there.

**Test.** `session/rights_in_the_past.case`.
