# Some stored values could not be dumped or restored

**Found by** an independent tester (a model).

**How it showed.** A `bytea` of 33 MiB stopped every restore, and one of 12 MiB every dump of a small node. So
did the least interval, deep `json` made by functions, and rows that added columns had taken past 4,000 bytes.

**Cause.** COPY held a whole row's text, several times over, and took at most 64 MiB. The readers of intervals
and `json` took less than the functions could make. A row's size was checked only when it was written.

**Fix.** A dump asks for `SPLIT_ROWS`, with which a large text, JSON or `bytea` goes out in slices, and a load
gathers a long text row piece by piece. Both readers take all that can be stored, and functions cannot make
`jsonb` beyond its limits. ADD COLUMN rewrites a table whose rows might no longer fit, and so refuses if one
does not.

Trying other extremes found two siblings, which are refused now: a timestamp that rounds past the last one, and
a number in `json` beyond the range of `double precision`.

**Test.** `test_large_values_come_back_on_small_nodes`, `test_values_at_their_limits_come_back` and
`test_a_column_that_takes_rows_past_their_limit_is_refused`, in tests/e2e/test_dump_fidelity.py.

**Cost.** ADD COLUMN copies a table of some hundreds of columns. What an earlier release had already stored past the limits is
[another page](old-values-past-their-limits.md). Speed
was not measured.
