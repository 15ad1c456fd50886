# An idle primary's last moments had its successor's commits

**Found by** an independent tester (a model).

**How it showed.** After a switchover to a voter whose clock was 3 s behind, a time from before it gave a commit from after it.

**Cause.** The old primary's clock was taken to have stopped at its last commit.

**Fix.** With the history on, an idle primary logs an empty commit about three times a second. Its clock is taken to have run on for half a second after the last, or for 15 s if the successor's is plainly behind. A time that both can have shown is refused.

**Test.** `test_past_across_clocks.py`.

**Cost.** Those commits. After a quick switchover between machines, up to half a second of moments is refused.

**What is left.** A primary that answers for over half a second while it can save nothing, and a successor that is behind by just so much that its first commit falls in that stall.
