# What cannot be known after a loss

The manual has limits that read like bugs. Each was looked at again for a fix. Those below have none, or none that is not worse. They are
argued from the code, but for [those that were run](#tried-on-the-program).

## No fix is possible

Most have one cause. Two pasts leave the same bytes on every machine that can be reached, so whatever the program does is wrong for one of them.

| Limit | The two pasts |
|---|---|
| Voters and etcd are all put back with their memory | They were put back, or they were only paused. With etcd intact, asking it before each reply would close the last second, but commits must go on without etcd |
| The cluster opens on an old log while all that know better are down | A member that is down has later commits, or is gone for good. Waiting for it would let any dead replica keep a restarted cluster shut. It keeps its commits when it returns |
| Two voters lose their disks; every copy of a page is lost; a standalone node loses its disk | The bytes are gone. Only more copies help |
| Two voters with the same skipped log open while the third is down | They are sound, and the third is gone for good, or they are not. It keeps its data when it returns |
| Damage to the very last write before a crash | It was damaged, or never finished |
| A sequence repeats a value after a loss | The lost history drew one value, or all of them. Only refusing `nextval` for good is right for both |
| A restore that finds no note meets another's sequence values, epoch or transaction IDs | The other restore took place, or did not. A clock can order them only if it is right, and only in a range as wide as an ID's |
| A pooler answers a saved commit with an error | The pooler writes that error, after the node has died |
| A node that is cut off takes an old superuser's password | The password has changed since, or has not. One that lacks only etcd [asks the voters](bugs/old-password-without-etcd.md) |
| Wrong passwords from an address hold up that user's right ones from there | A login is a guess or is not, and only the verdict tells. Behind a proxy, all clients have one address |

A node that has skipped log and still runs 0.4.0 can lead for another reason: two voters on 0.4.0 make a primary with none of this release's code.
If only one is left, its log may have the only copy of a commit, so it must be able to win.

## A fix is possible, and was not made

| Limit | What it would take |
|---|---|
| A replica that is too far behind to compare logs is copied over, though it may have another history | Setting aside the data of every replica that was long away, which needs twice its room |
| An old primary had a million unsaved transactions | A longer skip, which [broke the stream's 32-bit IDs](bugs/lost-payment-called-committed.md) |
| A deployment from before the second authority lets any of its certificates write to etcd; a member cannot be expelled | New keys on every machine, which only the operator can install |

## Why restores that find no note have no fix

Such a restore has only the backup and the clock, and those are the same whether or not another restore came first. So its start is one function of the two, and must lie above all that
any earlier restore can have given.

- **Sequences.** The earlier one may have drawn every value. Even a margin fails: to rise with the clock alone for 30 years, an `int` allows about two values a second.
- **Transaction IDs, with a wrong clock.** The function has nothing else to go by.
- **With a right clock** there is a fix, which [keeps IDs behind the calendar](ids-behind-the-calendar.md). This page used to deny that, by taking for granted that two restores must be 2^40 apart.

## A second look

Each claim above was attacked again. Three fell: [the killed `recover`](bugs/late-proposal-opened-the-cluster.md), [positions of an unmet history](bugs/position-of-an-unmet-history.md) and
[IDs under a right clock](ids-behind-the-calendar.md). Each had overlooked a witness, or taken a cost for a law. These stood:

| Limit | The attempt | Why it fails |
|---|---|---|
| Two old disks | Find a trace of the commit | The test stops etcd and the third voter before the commit is made, and the other two disks become copies of the third. So nothing that the election reads was written after it |
| | Wait for every member | It saves the commit only if a replica got it, and a replica that is gone for good then keeps every restarted cluster shut |
| | Note each commit in etcd | It would work, until etcd goes back too. But then no commit is made without etcd, and each pays a second consensus |
| IDs under a wrong clock | Judge the clock by what is known | Done, where anything is known. A restore by a clock that is a day fast leaves only its note, so the same backup and clock must serve with and without it. `test_two_restores.py` runs both |
| A pooler's error | Answer before the commit is saved, or never close | The first is a lie, and a dead node's kernel closes for it |
| An old password on a node that is cut off | Refuse the superuser there | It would lock the operator out of just the node that needs one. Every other answer of that node is as old |

For sequences, three rules were simulated on 100,000 pairs of restores that know nothing of each other. The sequence was a `bigint`, a year old, and drawn 1 to 100,000 times a second.
The backups were from any time in its last week, and the restores 10 s to a day apart.

| The restore starts at | The second is not past the first | With a `setval` in that week | Median skip, with no `setval` |
|---|---:|---:|---:|
| The backup's value, plus a million for each second since the backup (as built) | 48% | 49% | 3 × 10^11 |
| The backup's value, plus a million for each second since a fixed day | 13% | 30% | 3 × 10^13 |
| The sequence's start or last `setval`, plus a million for each second since then | 0% | 25% | 3 × 10^13 |

So the last rule would close the case for a `bigint` that nobody sets. It was not built. It cannot help an `int`, it is wrong after a `setval`, and every restore would pay for the sequence's whole
age, which grows by 3 × 10^13 a year. No rule can be promised, so the manual says to use `setval`.

## Tried on the program

A model ran these on four shared cores, once each unless it says otherwise.

| Limit | What happened |
|---|---|
| The cluster opens on an old log | It does. `tests/cluster/test_two_old_disks.py` checks what is promised |
| A killed `baton recover` opens the cluster | It did, if a proposal was on its way. That was called unfixable, and [was not](bugs/late-proposal-opened-the-cluster.md) |
| A stopped primary gives the count of a change | It said `UPDATE 1` of a row that its successor had deleted. That needs time left on a 400 ms lease, and [has since been fixed](confirming-every-reply.md). Its `COMMIT` then hung, though with a true clock such a one ends after 3 s. By the code, the faked clock makes the kernel's timers fire early |
| A million unsaved transactions | Not reached. With both voters' logs stalled, four loops of rollbacks left 657 bytes unsaved. Thousands of sessions were not tried |
| Replies ignore timeouts while voters stall | With a timeout of 0.5 s, `setval` and a commit waited 20 s, until the primary ended their sessions. A logical message and a new slot gave up within 1.5 s. Reads, an unlock and a cancel did not wait |
| etcd fails as a voter is replaced | Commits went on with the other voter, and stopped once that was killed. They were back 0.2 s after etcd. Counting the old and the new voter jointly would change the rules that the Spin model proves, and was not tried. It has an expected failure |
| A primary with a slow CPU never hands over | Stopped for 45 ms in every 50, it kept its place for 40 s, at 205 commits a second against 667. Nothing that it measures tells that from [overload](slow-machines.md) |
| A read got no answer for 40 s, while a replica was cut off | Not in three more such cuts, at a seventh of that rate. [Slow scans](handoff-stress.md#scans-collapsed-twice-over) can take as long with no cut, which may be the cause |

## Suspicions

| Suspicion | Outcome |
|---|---|
| A restart after `recover`'s fetch hides the loss | [Reproduced, and fixed](bugs/restart-after-a-fetch-hid-a-loss.md) |
| A shard's copy misses a page | [Reproduced, and fixed](bugs/shard-copy-missed-a-splits-page.md) |
| With `log_dir`, a replica gives its folder up for a copy that does not fit | [Reproduced by a tester, and fixed](bugs/small-log-device-ends-snapshots.md) |
| A node that skipped log aborts at every start | [Reproduced, and fixed](bugs/unchecked-node-was-trusted.md) |
| A fault during `recover` loses commits | Not in the history checker's `broken_recover` |
| A procedure that commits, and then times out, loses or keeps an advisory lock wrongly | Not in six orders of locking, unlocking and committing |
| A machine whose folder was copied to its successor takes the name back | By the code it does. It then counts as an old disk, and catches up before it votes or answers |
| A replica with a full disk is given a vote | By the code it can be, if it still holds the log's end. It is replaced once it stops keeping up, and no commit is lost |
