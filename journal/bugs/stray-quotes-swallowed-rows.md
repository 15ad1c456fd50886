# Two stray quotes in a CSV file swallowed the rows between them

**Found by** an independent tester (a model).

**How it showed.** Two unquoted memos with an inch mark made `COPY 200` of 1,000 rows, as in PostgreSQL.

**Cause.** A quote in the middle of a field starts a run that may cross lines.

**Fix.** Such a run gets 22P04 if it has a line break. One after only blanks, or right after a closing quote, is still taken, since people type the first and a doubled quote under another `ESCAPE` gives the second.

**Test.** `tests/sql/cases/copy/csv.case`.
