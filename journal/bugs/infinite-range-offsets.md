# RANGE frames were wrong for infinite offsets over infinite keys

**Found by** an independent tester (a model).

**How it showed.** Such a frame got 22013 or other rows than in PostgreSQL. So did `'1 month -29 days'
PRECEDING` in March.

**Cause.** The edge was the key less the offset, which for two infinities is NaN. And an edge on the wrong
side of its key was taken for a negative offset.

**Fix.** An edge that is NaN for a key that is not reaches every number. Only the offset itself is checked,
for being negative or NaN.

**Test.** `tests/sql/cases/query/range_offsets.case`.

**Cost.** Not measured.
