# Voters that stood still together took the lead from a sound primary

**Found by** two independent testers (models).

**How it showed.** The primary said that its link lost packets, though none was sent again, and handed over to a node that stalled.

**Cause.** Any late answer counted as a loss. Voters that stop together do not see that of each other, so nothing was subtracted.

**Fix.** Late answers are forgotten while both voters have lately reported standing still.
Counting the socket's retransmissions was set aside. It misses a lost answer, which the other end sends again, and blames the link when a whole virtual machine stops.

**Cost.** A link that does lose packets is not noticed while both voters stall. Neither would be a better primary then.

**Test.** `SlowPrimary.StaysIfItsVotersStandStillTogether`.
