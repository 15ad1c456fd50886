# A cache from 64 to about 140 MB was never warmed

**Found by** an independent tester (a model).

**Cause.** The threshold was 8,192 frames, from when a frame took 8 kB. A block now takes twice that.

**Fix.** It is stated in bytes.

**Test.** `Warmer.ACacheOf64MegabytesIsWorthIt`.
