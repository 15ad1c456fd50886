# A simulation had too few seeds to show what it asked for

**Found by** `NorDoesRaisingTheLeadOfIdsWhichNoLaterRecordLowers`, under AddressSanitizer.

**How it showed.** No promise was broken, but none of its 18 seeds replaced a voter, which the test requires of some seed.

**Cause.** The test was wrong. That happens about six times in 250 seeds, and seven before a change to the protocol moved them.

**Fix.** It runs at least 100 seeds, the same 18 among them, with the same assertions.
