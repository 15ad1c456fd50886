# A DELETE could not meet a temporary row twice

**Found by** an independent tester (a model).

**How it showed.** It got 27000 if its trigger had deleted any other row.

**Cause.** An erased entry of a private tree leaves no stamp, so it was put down to the last statement that had erased
any.

**Fix.** While two running statements erase from one tree, the keys of one of them are kept with their stamps. Keeping
every erased key was rejected, since a plain DELETE must free room and not take it.

**Test.** `tests/sql/cases/routines/temporary_rows_met_twice.case`.
