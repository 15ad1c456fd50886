# A plan's look at its table's size read pages under a row lock

**Found by** `test_a_function_fetches_its_rows_before_its_first_lock`, which failed once and was then given a warm-up.

**How it showed.** A function whose rows had all been fetched needed a page server after it had locked its first row.

**Cause.** A kept plan estimates its tables' sizes once a second, from a few leaves, whatever locks its session holds.

**Fix.** Under row locks the look is put off until the session's next statement that holds none, or for at most another second, so that a long
load still gets new plans. Skipping it was rejected, since a transaction's second statement would keep its first plan for ever. The warm-up is gone.

**Test.** `tests/e2e/test_page_waits.py`. The older test could not be made to fail again.

**Cost.** Making a plan, and starting some scans, still read a few leaves for estimates, under whatever locks.
