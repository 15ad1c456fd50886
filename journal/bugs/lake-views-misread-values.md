# The manual's views for a data lake misread or refused ordinary values

**Found by** an independent tester (a model).

**How it showed.** A quote, a row of over 2 MB or stored CSV text failed every query. A folder named `day=...` replaced a column's values, and times before the year 1 became NULL or AD.

**Cause.** The recipe left DuckDB's defaults on, and let its reader parse times. Its only test had plain values, and was skipped without DuckDB, as it was in CI.

**Fix.** The views read every field as text, with those defaults off, and cast it. `make test` installs DuckDB, and the test cannot be skipped.

**Cost.** One part is read on one thread. A NaN in a `numeric` still fails the queries that read it.

**Test.** `tests/e2e/test_data_lake.py`.
