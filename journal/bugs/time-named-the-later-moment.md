# A restore by time took the later of two moments

**Found by** a model, reading the code.

**How it showed.** The clock ran through a time while nothing was committed, was stepped back, and ran through it again. `--time` ended at the second
moment, with every commit between the two, and exited with 0.

**Cause.** Commit times alone cannot tell a quiet spell from a jump ahead, so [a rule of thumb](quiet-spell-taken-for-clock-jump.md) took a gap as wide as
a step back for a jump. If the step came before the next commit, the times showed nothing at all. This had been judged beyond repair, but the primary can see a step.

**Fix.** The wall clock's lead over `CLOCK_BOOTTIME` changes only at a step. A commit logs that lead and the machine's boot ID when they are not the last commit's, and also
the step, if the boot is the same. Checkpoints keep the last setting, so a step across a restart of the node is measured too. `txn::Timeline` then knows how much time
really passed between two commits, and counts every gap in which the clock may have shown the time. The rule of thumb is gone.

| Option that lost | Why |
|---|---|
| Both clocks and the boot ID in every commit | About 15 more bytes in each, on every node |
| Only the setting, and the reader works out the step | A reader starts at a backup's end, where it has not seen one |
| Refusing every time that the commits pass twice | One commit under a wrong clock would spoil hours of times. That is still what happens where no step was measured |

**What stays.** Across a reboot or between machines there is no common clock. A gap there counts if the two commits lie on either side of the time. So a quiet spell that
a reboot ends, with the clock set back, leaves the same log as a prompt reboot, and is not seen. Neither are two steps that cancel out between two commits,
or a passing before the two backups that a restore reads on from.

**Test.** `test_a_step_back_over_a_quiet_spell_makes_two_moments`, and `tests/txn/commit_time_test.cpp`. The older test of a quiet spell stood in for waiting by stepping
the wall clock, which is now seen for what it is, so it moves both clocks.

**Cost.** One more reading of a clock in each commit, and 25 bytes in the first after a step or a change of machine.
