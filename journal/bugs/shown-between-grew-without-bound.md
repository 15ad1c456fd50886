# Showing a nested BETWEEN ignored the timeout and the memory

**Found by** an independent tester (a model).

**How it showed.** A check of 400 bytes took 12 s and 385 MB to show.

**Cause.** Each level spells its operand out up to four times, with no bound and no yield.

**Fix.** The shower counts its bytes and yields. Past 256 kB and sixteen times the stored text, the text is shown as it is stored. An array's implied cast is now also shown on its elements, as a restore would show it, unless their types differ. The first try did it for those too, and a second tester showed a generated column that changed its meaning in a restore.

**Test.** `tests/sql/cases/schema/shown_meanings.case`.
