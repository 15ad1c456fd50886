# A generator for subscriptions whose sources change

## The problem

Bugs in which a subscriber says `following` and differs from its publisher were found and mended one at a time, and the list never ended.
`test_right_or_stopped.py` draws faults, but only the few schema changes that the manual already said were noticed.

`tests/differential/following` draws any change of a column, type, partition, table or publication, on either side or both, between writes,
while the subscriber is disabled, paused, blocked by a lock or behind a held link. At each check it must be equal or stopped with an error that names a table,
and equal after the manual's cure. A second mode takes only the manual's steps for a migration, and must never stop.

## Decisions

| Question | Chosen | Lost |
|---|---|---|
| Where a step's names come from | The publisher's system tables, read before each step. A refused step does nothing | A model of the schema. It would repeat both servers' rules, and a shrunk history would break it |
| What is right | The publisher's rows, by name, through its filters and column lists | `baton_compare_subscription`, which is itself under test |
| How a history is kept | As text, one `verb: argument` a line, which replays without the generator | A seed alone, which changes its meaning with each new move |
| How many changes before a check | One to five | Many. One rightful stop and its cure would hide the harm of all the others |
| The cure | The hint's command, for the named table only. Then every other table must be equal too | Subscribing anew, which cannot fail, and so hid the cures that did |
| Holding the link | A relay holds only the connections that stream | Holding all of them, under which no `ALTER SUBSCRIPTION` could be tried |

Three differences are excused until the table is copied again, since the operator asked for them: a publication that holds back a kind of change at the time of the check,
a first copy into a table that still has waiting changes, and a skipped transaction. A history ends early if the two sides' definitions can no longer be made the same.

## What it found

On 0.5.0, seeds 1 to 100 of the first mode fail 20 times from Baton and 28 times from PostgreSQL 15. Each is a subscriber that says `following` and differs.

    PYTHONPATH=bench:tests/e2e:tests/differential /usr/bin/python3 -m following --program build/baton-0.5.0 --publisher postgres

Beyond the known cases, 0.5.0 said `following` with other rows after:

- `TRUNCATE` of one partition under a published root, or its drop and re-creation there;
- `DROP EXPRESSION` on both sides while inserts waited, which got NULL. That is the manual's own cure for another stop;
- labels that swapped their texts inside a composite or an array, or while the column had another enum type for a moment;
- a partition that was dropped on both sides while its rows waited. They went to the default partition;
- any change of a table's effective row filter or column list, also by `ADD PUBLICATION`, or by two publications swapping names.

It then ran against drafts of the fingerprint, and found holes in those:

- A `TRUNCATE` in the stream excused every new file of its transaction, so `TRUNCATE root; INSERT; TRUNCATE partition` passed, as did writes while the table was unlogged.
- A partition that was made, filled and dropped on the publisher alone, and labels that were renamed, used and renamed back.
- A filter that was added to a partition which is also published through its parent.
- After a crash of PostgreSQL, every partition seemed to have left. Only the second mode could see that, since the first takes any stop.
- The hint's command was refused for a table that had left the publication since, and named the wrong table after a swap of names.

With the fingerprint, 235 of 240 fresh seeds of the first mode pass, and 116 of 120 of the second, from Baton and PostgreSQL 15 and 18. The nine failures are stops whose cure is refused, or that are needless.
What is still open is in `tests/known_issues`, and a long run meets it now and then: `test_generated_histories.py` has five cases, and `test_streams.py` the `TRUNCATE` of a partition after its root's.
The second mode leaves out two steps that it found to stop the subscription: a new generated column, of which the manual now says so, and from Baton a constant composite default, which is a known issue.

## Wrong guesses

- A formula that changed on the publisher alone seemed to go unnoticed. In each such history it had changed before the first copy, which is the manual's limit for tables that differ from the start.
- The first version missed the known bugs of tables that change publication: 0 of 60 seeds on 0.5.0. They need four steps in one order, with a second publication that lacks the table.
  A move that takes those steps together found them in 2 of 30. Random order alone does not reach deep sequences.
- Shrinking a migration took away the waits and refreshes that made it a correct one. Waits now stay, and the reason for the stop must stay the same.
- Random histories hit the `TRUNCATE` hole only after a move was written for it, from reading the rule.

## Not drawn

A subscriber whose partitions differ from the publisher's, two subscriptions, a standby as the publisher, mixed releases, and a writer that runs beside the steps.
Nothing checks that a change which a publication holds back stays away, or what a stopped table holds before its cure.
