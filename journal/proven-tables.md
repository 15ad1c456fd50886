# A table is proven, or it is not

## The problem

In three releases running, a subscriber said `following` and differed from its publisher. Each time the known routes were closed by more rules, and
model-written scripts found new ones: over twenty against 0.6.0, the worst with only PostgreSQL's default options. The stream lost next to nothing. The fault was
that the subscriber went on unless a rule objected, so every change that no rule knew was silent. And since an objection was a stop that only an operator could lift,
each rule was pushed to guess that a change was harmless.

## The design

A table is **proven** by a copy or a comparison. It stays so only through a change on the list below. Any other makes it **unproven**, and so does a stretch that
nothing watched. An unproven table goes on taking changes, every node says `checking`, and the subscription compares it by itself. Only a difference stops it.
So a doubt now costs reading, and not an outage, and no rule needs to guess.

A table that is meant to differ is **accepted**: by `copy_data = false`, `keep_rows`, `SKIP`, rows of its own, a second publisher or changes that are held back.
It behaves as a proven one does, and its comparison after an unsafe change will most likely stop it. So it needs no stored state of its own yet.

Stops that keep a wrong row from being stored stay stops: a label or column whose name has passed to another, another formula, a row within a partition that has left
one side, and now a value that the type here would round. A comparison would find these only after readers had seen them.

## Safe changes

| Change | Why the rows stay equal |
|---|---|
| An index, constraint, default, trigger, grant or comment, on either side | No stored value changes. What they do to later rows there is in the stream |
| A new nullable column with no default | Old rows are NULL on both sides. The column here must be younger than the table's last proof, so that its shape tells what its rows hold |
| A new column with a constant default | Both shapes hold the one value that old rows have, and the two are compared. So are the defaults that the stream gave rows meanwhile |
| A new generated column on Baton, with the same expression and functions | It is an immutable function of equal rows |
| A dropped column | It is no longer published, and only published columns count |
| A wider type there that rewrites nothing | No value changes, and each later one must read back alike here |
| A new label. A renamed label, column or table, once both sides have done it | No row is written. Until both have, a change that could mean two things stops |
| A new empty partition | It has no rows to miss. On PostgreSQL it is empty now, or was made as a partition, or has as many rows as the stream gave it |
| A streamed `TRUNCATE` | It is carried out here. On PostgreSQL the rows are then counted, since the same transaction may have hidden more behind the new file |
| A table that leaves the publication | The operator has said that it is not to be followed. A comparison lists it |

A partition that leaves is not on the list, even if its namesake leaves too. The two may have other bounds, and another subscription may have rows in it.

## How it is built

**The stored form is an old one.** The reason why a table is unproven lies in the field that 0.6.0 reads as "doubt this table at the end of the window". So it needs no new
cluster version, it is saved with the position that it holds for, and going back a release turns it into a stop.

**The table is still judged while it is unproven.** The first sketch reused the stored doubts, and compared before going on. But a doubted table is not judged,
so the way to the comparison's snapshot would have stored the very rows that the guards are for.

**A verdict needs a quiet table.** The comparison notes its tables before it takes the publisher's snapshot. Any unsafe change that is noticed afterwards takes its table off that note,
and the table waits for the next round. A look runs ahead of the stream, so noting them at the snapshot's position would have missed a change that was seen just before.

**It does not hold the stream up for an open transaction.** The snapshot's slot is made under the subscription's lock, and PostgreSQL makes a slot only when its open transactions
have ended. So a first slot is made and dropped without the lock. Only a transaction that begins in between can still hold the applier.

**A half-done migration heals.** A partition is dropped here and then there, so a difference after a change here waits up to 10 s for the second step. If it has stopped the table all the same,
the comparison runs again when either side's definition changes. Retrying on a timer was set aside: each try applies the waiting changes and reads the whole table.

**The list of tables is checked too.** A table that joins with rows, or is dropped or detached there, gives no change that could be judged. A look lists the publisher's tables,
and the stop comes when the stream has passed that look, so that a dropped table first gets its waiting changes.

## What went wrong on the way

- A comparison restarts the stream three times, and a Baton publisher still had the slot each time. That showed as 13 stops in a run of ordinary migrations. The attempt now waits for its own slot.
  The first fix missed that the old stream's last confirmation can come late, which failed 18 of 100 runs on a loaded machine.
- Noting this side's shape again when a verdict was stored used the comparison's older catalog. A streamed `TRUNCATE` in between would have made the table unproven for ever.
- "All columns' rows were rewritten" is the only trace of an attach and detach on PostgreSQL. It also fired for a plain detach, so it counts only where a publication goes through roots.
- A tester (a model) found ten faults in the first version, within half an hour. Equal rows proved a new generated column, though its formula differed, and a composite type whose fields had changed places: a comparison says nothing of later rows, so that is a stop again.
  The slot was made under the subscription's lock while PostgreSQL's writers waited for this very subscriber, which froze them all. Such a subscriber now makes it without the lock, and tries again if the stream has passed it.
  A table that left while `copy_again` was pending was forgotten with its rows, and later copied onto them. The comparison minded spellings that the stream takes, as of `json`. A wider column counted as narrower.
  A partition that was detached and stayed a partition was missed, so its root is now kept. And the stop for a new partition came before that for a dropped one, which its cure then hid.
  A `TRUNCATE` that the publication holds back, and a partition only here that left the publication, stopped it needlessly.

## What it costs

Nothing was timed. A comparison reads both sides whole: the testers measured 2.6 µs a row here and 0.5 µs there. It now follows every drop of a partition under a published root,
which read nothing before. That is the worst cost, and the first to remove. A Baton publisher serves one more connection for each subscription.

## What is left to build

1. **Ranges.** The comparison reads a whole table in one snapshot, which holds cleanup back on both sides, and starts over after a failover or any `ALTER SUBSCRIPTION`.
   It should go by ranges of keys in short snapshots, store how far it has come, be paced, and show that in `baton_subscriptions`.
2. **A partition's change should read only its bounds,** on both sides. That needs the publisher's bounds in the look and in the markers.
3. **A hold without a restart.** The applier should pause at the snapshot's position and take the verdict itself. Now a large transaction is applied again.
4. **One marker for every saved shape** on a Baton publisher, with a description that is compared as a look is. Now each kind of change still has its own marker,
   and a rewrite that changes values is a stop, where it should be `checking`.
5. **The rest of the description:** the types of a composite's fields, and the parent of partitions that are published by name, as a table of its own.
6. **A stored state for accepted tables,** so that the view can tell them from proven ones, and one whose changes are held back is not compared in vain.
7. **Delete the remaining guesses** once a comparison is cheap: the counts after a `TRUNCATE` and of new partitions, `were_made_as_partitions`, `was_only_truncated`, and all else that reads `cmin`, `ctid` or a row's age.
8. **The generator** should draw other partitions here, two subscriptions, a standby as publisher, mixed releases, a writer beside the steps, and changes that no rule knows. Then 500 fresh seeds.
9. **Figures:** the rate of applying beside 0.6.0's, and each side's CPU and reads for a comparison.
