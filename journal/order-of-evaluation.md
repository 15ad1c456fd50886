# Order of evaluation in a batch executor

Three wrong answers had one root: batches and pushed-down conditions run things in another order than a
reader of the SQL expects. Each was found by running the statement on PostgreSQL 15.

## Volatile calls

`currval` in a default saw the batch's last `nextval`.

| Option | |
|---|---|
| A row at a time wherever there are two volatile calls | It would take bulk loading from a table with a serial column and a random UUID. Not built |
| A cap on the batch size inside every operator | Written first. It puts a step in every `next()`, for statements that are rare |
| **The planner decides whether two calls can interact, and puts one-row steps between the nodes above them** | Chosen. Other plans run exactly as before |

Calls of `nextval` on different sequences are independent, and so are the clock and `random()`. That was too
generous at first: the generator showed that `lastval()` in the next statement can tell which sequence came
last, if a `CASE` skips one for some rows. Such calls now count as interacting.

## Guards

`kind = (SELECT 1) AND val::numeric > 10` failed, since every subquery went last. The written order is not
enough either, because PostgreSQL sorts by cost and applications rely on it unknowingly. Catching an error
and retrying after the other conditions would accept the most, but cannot repeat a volatile call. So
conditions that cannot fail go first, and the rest follow in PostgreSQL's order.

## Views

A reader's cast could run on a row that the view hides, and print it in the error. Guarding only the views
that are granted to other roles would make a plan's safety depend on grants that can be newer than its
catalog. So every view is guarded. To keep expression indexes usable, a view over one table takes the
reader's conditions into its scan and tests them last. Over a join, such a condition waits for the join.
