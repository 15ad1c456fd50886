# A drop of under an eighth of the data left a full disk full

**Found by** reading the code, after a full disk had been mended for larger drops.

**How it showed.** A table whose pages lay among those of larger ones was dropped, and no file became shorter.

**Cause.** A file shrank only when it had lost an eighth of its pages, and kept an eighth as slack. It also forgot such a
loss at a restart, unless that was over half.

**Fix.** On a full disk a file shrinks once a thirty-second of it is gaps, whatever made them, and keeps a sixty-fourth.

**Test.** `Shrink.AFullDiskGetsBackGapsThatWouldOtherwiseBeKept`.

**Cost.** A node that becomes full moves pages in the background, and its files grow again as they are rewritten. Not measured.
