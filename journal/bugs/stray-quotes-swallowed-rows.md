# Two stray quotes in a CSV file swallowed the rows between them

**Found by** an independent tester (a model).

**How it showed.** Two unquoted memos with an inch mark made `COPY 200` of 1,000 rows, as in PostgreSQL.

**Cause.** A quote in the middle of a field starts a run that may cross lines.

**Fix.** A run with a line break gets 22P04 if it opens or, as a second tester showed, closes in the middle of a field. One beside only blanks, or beside another quote, is still taken, since people type the first and a doubled quote under another `ESCAPE` gives the second.

**Test.** `tests/sql/cases/copy/csv.case`.
