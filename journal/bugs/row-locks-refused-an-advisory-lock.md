# Others' row locks refused a first advisory lock

**Found by** an independent tester (a model).

**How it showed.** Five transactions had read 1,000 partitions `FOR SHARE`. A session with no locks got 53200.

**Cause.** Each took 8 kB of the budget for each tree, and a file for each with over 200 keys.

**Fix.** A transaction has one set of keys and one file, whatever its trees and modes. A session's first 16 advisory locks are not counted.

**Test.** The last two tests of `test_many_open_transactions.py`.
