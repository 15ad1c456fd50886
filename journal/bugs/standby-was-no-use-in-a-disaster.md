# A standby did little while the other region had no primary

**Found by** reading the manual's limits.

**How it showed.** A node that restarted answered nothing until a promotion. A voter that was down was never replaced, so a second fault left the standby unfit to promote.

**Cause.** Only a primary said how far a node had to catch up, and only a primary replaced voters.

**Fix.** After 15 s with no primary, a node takes the saved log that its region's running voters have. It answers if most voters vouch for that, and its log has the last forced promotion.
Either of two voters that miss the third for 10 s swaps a spare in. Status now gives a region's obstacle on nodes that answer too, or an interrupted switch would look sound.

**Test.** `tests/cluster/test_standby_alone.py`.

**Cost.** No primary has promised to keep what such a node's snapshots need, so they may get 40001 when one returns. An import still needs a primary.
