# Two model tests came near their timeout under ThreadSanitizer

**Found by** CI, where `PowerCuts/…seed14` took up to 509 s of its 600, and timed out under load.

**Cause.** No hang. A profile shows the test on a core throughout, with 37 to 46% in the sanitizer's check of byte ranges, spread over the log's checksums, the unpacking of leaves and copies.
No caller has over 4%. Each cut of the primary also has a new replica replay the log from its start.

**Fix.** The limit only ends a test that hangs, so it is 1,800 s under that sanitizer. Seeds, steps and checks are as they were.

**Rejected.** Fewer steps, or turning the range checks off: both would test less.
