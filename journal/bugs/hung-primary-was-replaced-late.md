# A busy primary's hung disk took 20 s to fail over

**Found by** an independent tester (a model).

**How it showed.** Under load, commits stopped for 20 s where the manual says 5.

**Cause.** The primary blamed itself only if a voter held its appended end. Log that is appended behind a hung write is never
sent, so the stall looked like every disk's.

**Fix.** It compares with what it has sent. The simulation sent everything at once, which hid this, and now stops at a hung sync.

**Test.** `APrimaryWithAHungDiskIsReplaced`, in the corrected simulation.

**Cost.** None.
