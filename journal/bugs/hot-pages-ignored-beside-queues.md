# A node that started with queued changes ignored its hot pages

**Found by** asking why page servers read more from disk in each of three runs in a row.

**How it showed.** At a twentieth of the night's size, page servers read 48 MB a second in the first 12 s after a restart, and 1.5 once they had settled.

**Cause.** The list of hot pages is only for a pool that starts empty, and empty meant that no frame had been used. But the queued changes that a start finds take frames too.
So nearly every node that was short of memory skipped its list. A page server then read its pages in the files' order, which hid the fault.

**Fix.** The pool is empty if no frame holds a page. Those 12 s now read 8 MB a second.

**Test.** `Warmer.ANodeThatStartsWithQueuedChangesReadsItsHotPages`.
