# Restoring, and what a dump leaves out

**Problems.** A dump of PostgreSQL dropped row security and kept the grants, so one tenant could read
another's rows. A restore failed one cause at a time, some only after every row was loaded, and had to
start again. The options were compared by reasoning; nothing here was timed.

## What is left out

| Option | Verdict |
|---|---|
| Dump everything, and let the restore refuse | The operator learns of it only after hours of copying |
| One flag that accepts every omission | It stays in a script, and hides the policy that is added next year |
| **List each thing, and stop unless each is named** | Chosen. A file of names is the record of what was decided |

That list cannot know which built-in functions and types the target lacks. So the restore tries every
definition on the empty tables, undoes the trial, and lists all that were refused.

## Carrying on

| Option | Verdict |
|---|---|
| A file of finished parts beside the dump | A crash between the commit and the note loads a part twice, and a table with no key would not notice |
| Count each range's rows in the target | The target's tree has other keys for a table with no key |
| **A row for each step, in the step's own transaction** | Chosen. Inserting it first also waits out a session of the earlier attempt |
