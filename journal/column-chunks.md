# Columns for reports, beside the rows

A cached scan copied every leaf and visited every row, at 25 to 50 ns a row whatever it wanted. So plans went through indexes, and
descents were two fifths of TPC-H's CPU. Now [stripes that do not change keep their columns](../docs/reports.md).
