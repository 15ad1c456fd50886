# The stages of a restore

A user's function in an index or check may need any object, row or grant. But no grant may be in force before its table's policies and triggers,
and those must not act on the load.

So the first transaction makes every object, with its owner and closed to others. The rows, and the rules that call no function, follow in parallel.
The last transaction gives the grants, runs all that calls a function, and adds the triggers. Nobody else sees a grant before it commits.

| Option | Why it lost |
|---|---|
| Grants, policies and triggers first, and a load that ignores them | Applications could write before keys and checks stand, and a policy that reads a table not yet loaded shows too much |
| Early grants for owners alone | An owner of one table is a mere user of the next |
| An order from `pg_depend`, stored in the dump | Dumps that exist have none. The target's binder knows the same, and says so by refusing a step |

**Cost.** Indexes, checks and partition keys that call functions are made one at a time, and an interruption repeats them all. A million rows with one such index took 4.7 s to restore, and 1.5 s with 0.4.0
(one run each, on three cores of a loaded machine).

Owners and members of `pg_write_all_data` need no grant, so [the server keeps them out](bugs/restore-let-those-in-who-need-no-grant.md).

**Net.** `tests/e2e/test_what_is_dumped_restores.py` grows schemas from seeds. It stops each restore before every transaction, and compares each role's rights with the
source's. Now and then it also has each role read and write every table. At the end it compares everything, and runs `baton check`. Each of its four seeds fails on 0.4.0.
