# Pages on their way from page servers had no place in `memory`

**Found by** a reader of the history (a model).

**How it showed.** 300 paused cursors added 130 MB to a replica with 768 MB, nearly all that it has for statements.

**Cause.** Reading ahead was limited by the size of the pool, but lives on the heap, whose limit is far smaller. A page server counted a borrower's unanswered questions, though one may ask for 16 pages.

**Fix.** Excerpts ahead of scans, and pages that are expected, each get a share of the heap. A server counts pages.

**Test.** `Excerpts.ThoseAheadOfAScanAreLimitedByTheHeap`, `tests/paging/outbox_test.cpp` and `tests/cluster/test_memory_for_loans.py`. The last passed before too, since a small node's pool is smaller than its heap.

**Cost.** Many scans at once read less far ahead. Speed was not measured. A server may still hold 12 MB for each borrower that stops reading.
