# A restore took a quiet spell for a jump of the clock

**Found by** an independent tester (a model).

**How it showed.** The clock was stepped back 40 s soon after a wrong DELETE that followed 25 s without a commit.
`--time` restored to the second time that the clock ran through that moment, with the DELETE, and exited with 0.

**Cause.** Any gap between commits that was half as wide as the step back counted as a jump ahead.

**Fix.** A gap counts as a jump only if the step back is ten minutes or more, and the gap is as wide and at most a tenth
wider. Otherwise the restore lists the positions and stops. Commit times alone cannot tell a jump from a quiet spell of
just that length. Refusing always was rejected, since one commit under a wrong clock would then spoil every time for
hours.

**Test.** `test_a_quiet_spell_is_not_taken_for_a_jump_of_the_clock`.

**Cost.** After a small jump of the clock, times within it need `--position`.
