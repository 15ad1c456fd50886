# A trigger took a value that its domain forbade

**Found by** an independent tester (a model).

**How it showed.** A BEFORE trigger added -500 of a positive domain to a total. `SET a = a` refused an old value.

**Cause.** A domain was checked as the row was stored, like a constraint of the table.

**Fix.** It is checked where a value becomes the domain's: in a cast, COPY's input, a foreign key's action, a subscription, and what a trigger
changes. The first attempt checked COPY's values in the plan, a batch at a time, and so named the wrong line.

**Test.** `tests/sql/cases/values/domains_in_tables.case` and `tests/e2e/test_domains.py`.
