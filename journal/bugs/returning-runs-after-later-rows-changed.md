# RETURNING ran after later rows had changed

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... RETURNING balance()` gave 30, 30, 30 for 10, 20, 30.

**Cause.** The step above the change asked for one row, and the change made a whole batch anyway. And a trigger did not
count as something that `currval()` could see.

**Fix.** A change that returns rows makes no more than it is asked for. A write whose table runs a user's code keeps its
calls in order.

**Test.** `tests/sql/cases/routines/row_by_row.case`.
