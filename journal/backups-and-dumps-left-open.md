# What stays open in backups and dumps

## No fix is possible

| What goes wrong | Why |
|---|---|
| A dump by 0.4.0 needs `--view` if a view reads a function that returns that view's rows | The view's types come from the function's, and those from the view's, so the dump has them nowhere. A view of `int` and one of `numeric` give the same definitions, as `test_an_old_dump_of_a_view_in_a_circle_opens_with_its_columns` checks. A guess would change answers |
| Points inside a gap cannot be restored, nor later ones until the next backup ends | If the folder takes no writes, no commit waits for it and disks are finite, some log must go. The alarm is on throughout, and that backup starts by itself |
| Whoever can write to an encrypted folder can put back an earlier state | That state was sound once, and a restore has nothing but the folder and the key. A time or position that is given does show it |
| A restore from a read-only folder fails if its backup is pruned | It has no way to show itself. It fails aloud |

## Not fixed

| What goes wrong | |
|---|---|
| A chain in which views and functions take turns restores in quadratic time | Each round makes one link. 200 took 9 s |
| Definitions that take over four fifths of the heap are refused | The same dump restores into a node with more `memory` |
| A backup also holds the log that slots keep, and several workers can each read one page server at `backup_rate` | Both cost only room and speed |
| The schedule does not prune a folder that is too full for the archive | The alarm is on, and `baton backup prune` works there |
