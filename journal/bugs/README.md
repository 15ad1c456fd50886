# Bugs

One page for each bug that was fixed after 0.2.0: who found it, how it showed, its cause, its fix, its test and its cost.
The testers were models. Those that are still open are among the [known issues](../../docs/known-issues.md).

An earlier attempt at some of these never reached the main branch, and its commits are lost. So the fixes here were written afresh.

The grouping below, by subsystem and then by kind of cause, is model-labelled.

| Subsystem | Pages |
|---|---:|
| [Storage and page servers](#storage-and-page-servers) | 73 |
| [Failover and replicas](#failover-and-replicas) | 79 |
| [Recovery after a loss](#recovery-after-a-loss) | 55 |
| [Backups and the archive](#backups-and-the-archive) | 57 |
| [Dumps and their restores](#dumps-and-their-restores) | 84 |
| [Publications and slots](#publications-and-slots) | 34 |
| [Subscriptions](#subscriptions) | 74 |
| [Transactions and locks](#transactions-and-locks) | 68 |
| [Schema changes and the catalog](#schema-changes-and-the-catalog) | 56 |
| [Constraints, triggers and writes](#constraints-triggers-and-writes) | 30 |
| [Queries and types](#queries-and-types) | 83 |
| [Functions and PL/pgSQL](#functions-and-plpgsql) | 45 |
| [Privileges and logins](#privileges-and-logins) | 50 |
| [Sessions and memory](#sessions-and-memory) | 86 |
| [Upgrades](#upgrades) | 45 |
| [Commands, tests and the manual](#commands-tests-and-the-manual) | 32 |
| [Fixed in 0.7.0](#fixed-in-070) | 123 |

## Storage and page servers

### No room was kept for the work that frees room

- [`baton check` hung on a full disk](check-hung-on-a-full-disk.md)
- [A background move filled the disk while an old snapshot lasted](move-fills-the-disk-under-a-snapshot.md)
- [A node with a smaller disk never got room back](smaller-node-never-got-room-back.md)
- [A replica with no room answered no scan](full-replica-answers-no-scan.md)
- [A replica with no room kept every dropped table on the others](stalled-replica-keeps-dropped-tables.md)
- [A rollback on a full disk never ended](rollback-on-a-full-disk.md)
- [A second start on a disk with no room waited for room](second-start-without-a-reserve.md)
- [A start on a wholly full disk sometimes waited for room](start-on-a-full-disk-sometimes-hangs.md)
- [Baton's own data filled a disk for good](own-data-fills-the-disk.md)
- [No room was kept for a rollback after a crash](inherited-rollback-had-no-room.md)
- [On a full disk, a slice's journal kept a drop from freeing room](journal-keeps-a-drop-from-freeing-room.md)
- [A disk that filled just before a checkpoint's commit got no room back](commit-waited-for-a-journals-room.md)
- [One large write drained the reserve, and still waited](large-write-drained-the-reserve.md)
- [Shrinking a file on a full disk made it longer, and stopped checkpoints](shrinking-takes-the-checkpoints-last-room.md)
- [The reserve went to whatever had filled the disk](reserve-was-given-up-at-once.md)
- [With no room at all, a drop freed nothing and a start could hang](no-room-at-all.md)
- [With no room at all, one schema change stopped every login and read](unsaved-schema-change-stops-reads.md)

### Room was measured on the wrong device, too late or by the wrong rule

- [A drop of under an eighth of the data left a full disk full](small-drop-gives-no-room.md)
- [A forgotten snapshot filled smaller voters](snapshot-fills-smaller-voters.md)
- [A full log device slowed recovery](full-log-device-slowed-recovery.md)
- [A node did not start while its log's device was full](full-log-device-keeps-a-node-shut.md)
- [A schema change could commit into a file that a slow log had yet to make](schema-change-outruns-a-slow-log.md)
- [A schema change just after the disk filled stopped every login](schema-change-without-room-stops-logins.md)
- [A stalled slot filled the log's device](slot-fills-the-log-device.md)
- [Full page servers refused no write, and then stopped reads](full-page-servers.md)
- [No metric showed that the log's device was full](full-log-device-raises-no-alert.md)
- [With `log_dir`, a voter's other device set the retention limit](small-log-device-ends-snapshots.md)

### One damaged page stopped work that did not need it

- [A damaged map of free pages stopped the copying of shards](damaged-map-stops-shard-copies.md)
- [A damaged page of old versions kept every login out](stranded-schema-change-kept-logins-out.md)
- [A rollback that needed a damaged page never ended](damaged-page-stopped-a-rollback.md)
- [Dropping a damaged table did not always let backups go on](drop-does-not-free-backups-of-damage.md)
- [One damaged page kept a standalone node from opening](damaged-page-keeps-node-shut.md)
- [One damaged page kept its whole shard from being copied](damaged-page-kept-its-shard-from-being-copied.md)
- [One damaged page of old versions stopped a worker's writes](damaged-version-page-stops-all-writes.md)
- [One damaged page stopped all cleanup, or the rebuilding of every shard](damaged-page-stops-background-work.md)
- [One damaged page stopped every dump, `baton check` and its own table's drop](estimates-failed-on-a-damaged-page.md)
- [One unreadable block and a DROP TABLE ended a node at every start](unreadable-block-stops-shrinking-node.md)
- [Rows got XX001 for minutes after their page was repaired](rows-stay-refused-after-their-page-is-repaired.md)
- [The search for a stranded transaction's rows stopped at a damaged leaf](late-rollback-stopped-at-a-damaged-leaf.md)

### Damage was misjudged, or there was no second copy

- [A damaged identity file kept a node shut](damaged-identity-kept-node-shut.md)
- [A failed spill gave a wrong row](failed-spill-gave-a-wrong-row.md)
- [A flipped bit in the last write dropped acknowledged commits](flipped-bit-in-last-write.md)
- [A node that was asked for a damaged record did not notice its own damage](lender-ignores-its-damaged-log.md)
- [A read error that passed destroyed the last copy of a page](passing-read-error-destroys-page.md)
- [A short or missing log file was taken for the log's end](missing-log-taken-for-its-end.md)
- [A shrinking file made a passing read fault permanent](shrinking-copied-a-wrong-read.md)
- [A standalone node that lost its log's device did not use its mirror](lost-log-device-ignores-the-mirror.md)
- [Damaged log cost a standalone node its last commits, or kept it shut](damaged-log-on-a-standalone-node.md)
- [One flipped bit in a small file or a page map kept all data out of reach, and no check saw it](damaged-small-file-keeps-data-shut.md)

### A start, a replay or a copy assumed a state that did not hold

- [A backup that was taken after a shard copy could not be restored](backup-after-a-shard-copy.md)
- [A full replica of page servers failed its reads](full-borrower-fails-its-reads.md)
- [A node that started with queued changes ignored its hot pages](hot-pages-ignored-beside-queues.md)
- [A page that could not be read for a while was given up if it missed much](long-missed-changes-destroyed-a-page.md)
- [A restart forgot the pages that a slice had lost](restart-forgets-lost-pages.md)
- [A second power cut left a log that did not open](second-power-cut-left-a-log-that-did-not-open.md)
- [A shard that was copied before the first table had no catalog](shard-copy-without-catalog.md)
- [A start could wait for ever for a file of pages](start-waited-for-a-lock-without-limit.md)
- [A voter that was deposed during its replay skipped the rest of its log](deposed-during-replay-skips-commits.md)
- [A voter whose log's device had gone back never caught up](old-log-device-strands-the-node.md)
- [In a cluster with no commit, voters ended if they started before the page servers](empty-cluster-needs-page-servers.md)
- [Shards that a page server had let go came back after a crash](released-shards-come-back-after-a-crash.md)
- [With page servers, a cut-off replica failed its reads](cut-off-replica-fails-its-reads.md)

### A page server's state was judged from too little

- [A full page server erased the last good copy of a page](full-server-erased-the-last-good-page.md)
- [A page server that was stuck or kept crashing never had its shards rebuilt](stuck-page-server-not-rebuilt.md)
- [A page server with given-up commits made other nodes' reads fail](given-up-page-server-fails-others-reads.md)
- [An absent page server lost its log at once](absent-server-loses-its-log-at-once.md)
- [Nothing showed that shards had too few copies](too-few-copies-not-shown.md)
- [Status let the operator discard the last good copy of a page](removed-server-had-the-last-good-page.md)

### Background work overlooked what ran beside it

- [A background move gave up beside writers of the wide column](move-gave-up-beside-writers.md)
- [A background move made `LOCK TABLE ... NOWAIT` fail](move-refused-a-lock.md)
- [A large drop stopped all other cleanup](a-large-drop-stopped-cleanup.md)
- [A shard's copy missed the new page of a split](shard-copy-missed-a-splits-page.md)
- [A shrinking file called sound pages damaged](shrinking-called-a-sound-page-damaged.md)

## Failover and replicas

### Health was judged or reported by the wrong sign

- [A node's log gave only its first trouble with etcd](log-kept-the-first-reason.md)
- [A busy primary's hung disk took 20 s to fail over](hung-primary-was-replaced-late.md)
- [A candidate without the operator's word said nothing](candidate-without-the-word-said-nothing.md)
- [A cluster that could not fail over was called protected](cluster-was-wrongly-called-protected.md)
- [A full primary passed its health check](full-primary-passes-its-health-check.md)
- [A primary whose data device hung was never replaced](hung-data-device-keeps-the-primary.md)
- [A replica that got no log passed `/health/replica`](stale-replica-passed-its-health-check.md)
- [A slow log device kept the primary while its data was read](slow-log-device-keeps-the-primary.md)
- [A voter whose data device hung counted as protection](voter-with-a-hung-data-device-is-called-protected.md)
- [An etcd of two members was called protected](etcd-of-two-members-is-called-protected.md)
- [The slower the disk, the later the handover](slower-disk-hands-over-later.md)
- [Two voters with the same damaged record shut the cluster](two-damaged-voters-shut-the-cluster.md)
- [After a restart, page servers copied shards that others still had](shards-moved-after-a-restart.md)

### A node's answers did not follow its role or position

- [A deposed primary answered a COPY's rows, and a Sync](deposed-primary-answered-a-copy.md)
- [A deposed primary answered statements that take no snapshot](deposed-primary-answered-without-a-snapshot.md)
- [A deposed primary counted a row that was gone](deposed-primary-counted-a-row.md)
- [A new cluster's replica opened before there was a catalog](replica-opened-before-the-catalog.md)
- [A new replica answered from a half-replayed copy, and cancelled its first reports](new-replica-opens-too-soon.md)
- [A pool stayed on the old primary](pool-stays-on-the-old-primary.md)
- [A primary whose clocks had all stopped answered stale](stopped-clock-kept-a-lease.md)
- [A replica answered with commits that it knew were given up](stranded-replica-answers-with-lost-commits.md)
- [A replica that replaced its data gave its readers no conflict error](replaced-data-ends-readers-without-a-conflict.md)
- [A replica's position was behind a commit that it had shown](replay-position-behind-snapshot.md)
- [The region's lease did not stop fresh reads](lease-and-fresh-reads.md)
- [After `baton reopen`, a second cut left a leased region writing](reopening-outlasted-the-next-lease.md)
- [A standby's long lease covered its successor](lease-outlived-its-standby.md)
- [A function that turned fresh reads on read stale rows](function-turned-fresh-reads-on.md)

### etcd was trusted to be there and never to go back

- [A forgotten member was listed again after a loss of etcd](forgotten-member-returns.md)
- [A new record forgot a page server that was away](new-record-forgets-an-absent-server.md)
- [A new record forgot a replica that was down](new-record-forgot-an-absent-replica.md)
- [A restored etcd hid newer page servers](restored-etcd-hides-newer-page-servers.md)
- [A restored etcd made page servers erase their shards](restored-etcd-makes-servers-drop-their-shards.md)
- [A second loss of etcd dropped a member that was down](second-loss-of-etcd-dropped-a-member.md)
- [A voter that was replaced while away got no log while etcd was down](replaced-voter-gets-no-log.md)
- [An etcd or two disks that went back opened the cluster without saved commits](old-record-elected-an-old-log.md)
- [Every node ended when etcd started empty and was then restored](empty-then-restored-etcd-ended-nodes.md)
- [Page servers never enrolled in a remade record](page-servers-never-enrol-in-a-remade-record.md)
- [Reinstalled machines founded an empty cluster beside the real one](empty-cluster-founded-beside-the-real-one.md)
- [Restoring etcd under a running cluster made two primaries](restored-etcd-made-two-primaries.md)
- [While etcd was down, a voter stayed uncounted and a damaged primary kept stalling](voter-uncounted-while-etcd-was-down.md)
- [No way back after the old region lost its etcd](no-way-back-after-a-lost-etcd.md)
- [An old region that had led in a higher epoch did not come back](old-region-of-a-higher-epoch-stayed-out.md)
- [A rebuilt region took writes beside the promoted one](a-rebuilt-region-wrote.md)

### A name or an address was taken for a node's identity

- [A node took another replica for the primary](call-reached-another-node.md)
- [A page server at a lost one's address was counted twice](page-server-counted-twice.md)
- [A question from a standby's node ended its stream of log](questions-ended-a-standbys-stream.md)
- [A replaced machine took its name back](replaced-machine-took-its-name-back.md)
- [A replaced machine with a host name ended its successor](replaced-machine-kept-its-host-name.md)
- [The old process of a replaced voter still counted](a-voter-was-only-a-name.md)
- [Old addresses in the settings hid a forced promotion](old-addresses-hid-a-promotion.md)

### A rule for roles, sources or kept log missed a case

- [A distant replica sent copies to the main site](distant-replica-sends-copies.md)
- [A lost voter's place went to the primary's own zone](vote-goes-to-the-primarys-zone.md)
- [A page server could vote, and a replica below one never could](page-servers-and-voters.md)
- [A replica in a third zone never got its zone's vote](replica-in-a-third-zone-never-votes.md)
- [A replica that was away over a switchover had to replace its data](switchover-dropped-an-absent-replicas-log.md)
- [A standby overwrote all its copies at once](standby-overwrote-every-copy.md)
- [A standby's borrowing replica never got a place](standbys-borrower-had-no-place.md)
- [A switchover cancelled a report on a replica that had just come back](switchover-cancels-a-returned-replicas-report.md)
- [A switchover chose a voter that was stopping, or had just died](switchover-to-a-voter-that-is-going.md)
- [A switchover to a distant voter was undone](switchover-to-a-distant-voter-is-undone.md)
- [A zone's loss moved the primary beside a voter](lost-zone-moves-the-primary-beside-a-voter.md)
- [`baton raise-version` left commits in one zone](raise-version-crowded-a-zone.md)
- [A second forced promotion repeated sequence values](second-forced-promotion-repeats-sequences.md)
- [A forced promotion could end with the region shut](a-forced-promotion-ended-shut.md)

### A time limit or a clock did not fit what it measured

- [`baton up` killed a node during its last checkpoint](up-cut-the-last-checkpoint-short.md)
- [A frozen voter kept the operator's word for as long as it was frozen](frozen-voter-kept-the-operators-word.md)
- [A jump of the primary's clock cancelled reports on replicas](clock-jump-ends-leases.md)
- [A replica over 300 ms away never joined](distant-replica-never-reaches-etcd.md)
- [A short burst of resets stopped commits for 20 s](lost-answer-stalled-a-follower.md)
- [A slow disk kept the operator waiting](slow-disk-keeps-the-operator-waiting.md)
- [A slow link stopped a replica for good](slow-link-stops-a-replica-for-good.md)
- [One slow answer from etcd ended an operator's command](commands-give-up-on-a-slow-etcd.md)
- [Overloaded lenders made replicas ask all of them, and then the voters](hedges-under-overload.md)

### Name look-ups and connections were assumed to behave

- [A host name's first address, if silent, hid its others](silent-address-hid-the-next.md)
- [A name with two addresses was served on one](name-with-two-addresses-is-served-on-one.md)
- [Callers that proved nothing delayed a failover](strangers-delay-a-failover.md)
- [Debian's hosts file kept a node unreachable](own-name-on-loopback.md)
- [Silent callers made health checks fail](silent-callers-failed-health-checks.md)
- [With slow name look-ups, a failover never ended](slow-name-lookups-stop-failover.md)

## Recovery after a loss

### A decision counted the wrong witnesses

- [`baton recover` gave up commits that a running node had](recover-ignored-running-replicas.md)
- [`recover` ended the replica that had the commits](recover-ends-the-replica-that-has-the-commits.md)
- [`recover` refused log that it could take](recover-refuses-log-that-it-could-take.md)
- [`recover` took a slow node for down](recover-takes-a-slow-node-for-down.md)
- [`baton recover` gave up on a node that was still enrolling](recover-gave-up-on-an-enrolling-node.md)
- [A copy vouched for its source, and the sound voter gave its data up](copy-vouched-for-its-source.md)
- [One voter's restart during an outage shut the cluster, and cost every slot](restarted-voter-shuts-the-cluster.md)
- [Two voters gave up their pages before the third had won](two-voters-gave-up-before-the-election.md)
- [Two voters that lacked the same log opened without the third](two-voters-lacked-the-same-log.md)
- [Two voters with the same skipped log outvoted the sound third](two-damaged-voters-outvote-a-sound-one.md)

### A node's account of what it had or had lost was wrong

- [`recover` dropped commits that a replica had, if that had crashed too](recover-drops-a-crashed-replicas-commits.md)
- [A crash during `recover` made kept commits look given up](restart-during-recover-refuses-kept-positions.md)
- [A disowned node set its half copy aside too](disowned-copy-starts-over.md)
- [A handover forgot that the record had been made again](handover-forgot-a-remade-record.md)
- [A new record hid a loss](new-record-hides-a-loss.md)
- [A node that was down for a recovery erased the last copy of some commits](returning-node-erases-given-up-commits.md)
- [A record that was made again took no version for an old one](remade-record-took-no-version-for-an-old-one.md)
- [A restart after `baton recover`'s fetch hid a loss](restart-after-a-fetch-hid-a-loss.md)
- [A voter whose folder did not open erased the only copy](damaged-voter-is-erased-with-the-only-copy.md)
- [Voters that were put back with their memory went on as if nothing had happened](voters-put-back-with-their-memory.md)

### An order outlived the command that gave it

- [`baton recover` failed, and still took effect](recover-called-an-old-address.md)
- [`baton recover` failed, and the cluster opened all the same](recover-failed-and-the-cluster-opened.md)
- [A killed `baton recover` left its word with the voters](killed-recover-left-its-word.md)
- [A killed `baton recover` still opened the cluster](late-proposal-opened-the-cluster.md)
- [A late proposal opened the cluster after `baton recover` had failed](late-proposal-undid-a-failed-recover.md)
- [A stopped `recover` spoilt a later failover](stopped-recover-spoils-a-later-failover.md)

### Positions in two histories were taken for the same

- [`baton recover` used a lost epoch's number again](recover-reused-an-epoch.md)
- [`WAIT FOR LSN` took a position of a history that nobody had met](position-of-an-unmet-history.md)
- [A far-behind replica was copied over though it had another history](far-behind-replica-was-copied-over.md)
- [A history that began after a recovery answered for the time that was lost](history-begun-after-a-loss.md)
- [A replica that had just been copied could not prove its history](copied-replica-could-not-prove-its-history.md)
- [A restored cluster took another's positions for its own](restores-shared-an-epoch.md)
- [A slot could be advanced to another restored cluster's position](advance-takes-another-clusters-position.md)
- [After `baton recover`, `WAIT FOR LSN` succeeded for a lost commit](wait-for-a-lost-commit-succeeded.md)
- [After going back to a node's history, `WAIT FOR LSN` confirmed a commit of the other one](other-historys-position-passed.md)
- [Two functions gave positions without the jump](positions-without-the-jump.md)
- [Two histories with one epoch's number were taken for one](reused-epoch-joins-two-histories.md)

### Transaction IDs or sequences skipped too little or too far

- [A dump that was restored again after a recovery gave lost transactions' IDs again](dump-restored-again-repeated-ids.md)
- [A new record left transaction IDs below 2^62 if nothing was lost](lossless-new-record-kept-low-ids.md)
- [A restore did not say that it had skipped no transaction IDs](restore-kept-quiet-about-ids.md)
- [A restore to a later point ran into an earlier one's sequence values](later-restore-repeated-sequence-values.md)
- [A restore without a superuser left an outbox ahead of the transaction IDs](restore-left-an-outbox-ahead-of-the-ids.md)
- [A second loss gave the same sequence values as the first](second-loss-repeated-sequence-values.md)
- [After `baton recover` from an old primary, lost payments were called committed](lost-payment-called-committed.md)
- [After `baton recover`, `pg_xact_status` called lost payments committed](ids-were-given-again-after-a-loss.md)
- [After `baton recover`, sequences gave values again](sequences-repeated-after-a-loss.md)
- [After a dump and a restore, an outbox skipped rows](restored-dump-gave-old-ids-again.md)
- [After five restores, `CREATE TYPE` failed for good](restores-used-up-type-oids.md)
- [Copying a table back from a restored backup spoiled the live cluster's transaction IDs](copied-rows-spoiled-transaction-ids.md)
- [IDs in a plain bigint were given again after an old dump was restored](old-dump-gave-unmarked-ids-again.md)
- [Restores that finished together started their sequences together](simultaneous-restores-missed-each-other.md)
- [Transaction IDs leapt by billions when etcd's record was made again](ids-leapt-with-a-new-record.md)
- [Transaction IDs went back after a new record at version 5](ids-went-back-at-version-5.md)
- [Transaction IDs went back though the clock was right](ids-went-back-with-a-right-clock.md)
- [Trial restores used up the margin between two restores' sequences](trials-used-up-the-sequence-margin.md)

## Backups and the archive

### A failure looked like success or progress

- [A damaged manifest stopped pruning, with no alarm](damaged-manifest-stops-pruning-unnoticed.md)
- [A stopped command stopped the schedule, with no alarm](stopped-command-stops-backups-unnoticed.md)
- [Advancing the slots after a recovery stopped the archive, with no alarm](advanced-slot-stops-the-archive-unnoticed.md)
- [An archive with no backup raised no alarm](archive-without-a-backup-raised-no-alarm.md)
- [An emptied piece of archived log raised no alarm](emptied-piece-raised-no-alarm.md)
- [Backups stalled with no alarm](stalled-backups-raised-no-alarm.md)
- [Damage in the backlog stopped the archive and the backups, with no alarm](damaged-backlog-stops-the-archive-unnoticed.md)
- [Incremental backups built on a missing file](backups-build-on-a-missing-file.md)
- [The alarm stayed off while no archiver ran](no-alarm-without-an-archiver.md)
- [The metrics stayed 0 while a node could not archive](metrics-missed-a-failing-archiver.md)

### A slow, failed or repeated request was misread

- [A folder that was slow to list stopped the archive for good](week-of-log-on-a-mount-stops-the-archive.md)
- [A hung backup volume took former primaries out of the cluster](hung-archive-stopped-commits.md)
- [A key that was already gone failed a backup](missing-key-failed-a-bulk-delete.md)
- [A manifest that came after its backup's prune made `verify` fail](late-manifest-of-a-pruned-backup.md)
- [A manifest that the store applied late ruined the backup that had replaced it](late-manifest-ruins-the-backup.md)
- [A passing error inside a bulk delete was not tried again](passing-errors-inside-a-200-are-not-retried.md)
- [A repeated unlock removed the next holder's lock](repeated-unlock-removes-the-next-lock.md)
- [A request that was sent twice undid a later one](repeated-request-undid-a-later-one.md)
- [A slow link stopped the archive for good](slow-upload-stops-the-archive-for-good.md)
- [A slow or lost answer to an upload's end failed the dump](lost-answer-to-an-uploads-end-fails-the-dump.md)
- [One silent connection stopped the archive over HTTP/2](silent-http2-connection-stops-the-archive.md)
- [One silent request failed the whole backup](silent-request-fails-the-backup.md)
- [Throttling counted as damage](throttling-counted-as-damage.md)

### A position or a time was trusted without its history

- [`backup take` copied a replica that was cut off](backup-of-a-cut-off-replica.md)
- [A backup from a deposed primary lacked commits](backup-from-a-deposed-primary.md)
- [A node that was put back to an image spoiled its archive](archive-joined-two-histories.md)
- [A restore by time took the later of two moments](time-named-the-later-moment.md)
- [A restore took a quiet spell for a jump of the clock](quiet-spell-taken-for-clock-jump.md)
- [After `baton recover` with a remade record, archiving never began again](archive-never-resumed-after-recover.md)
- [An incremental backup built on another history](incremental-backup-of-another-history.md)
- [One commit under a fast clock ruined restores by time](fast-clock-ruined-restore-by-time.md)
- [The archive continued a backup of another history](archive-continues-a-backup-of-another-history.md)

### A missing folder or file was taken for a new or pruned one

- [`take` wrote under an empty mount point](backup-goes-under-an-empty-mount-point.md)
- [`verify` missed the loss of the oldest manifest in a bucket](verify-missed-a-lost-oldest-manifest.md)
- [A new archive began under an empty mount point](first-archive-went-under-an-empty-mount-point.md)
- [Advancing the archive's slot stopped archiving for good](advanced-slot-stopped-the-archive.md)
- [An absent backup mount shut the cluster under systemd](backup-mount-under-systemd.md)
- [In a bucket, a lost manifest gave a shorter history](lost-manifest-in-a-bucket-shortens-history.md)
- [Without its mount, a node archived to its own disk](archive-went-under-an-empty-mount-point.md)

### Two jobs did not allow for each other

- [`verify` beside a prune reported damage](verify-beside-a-prune-reports-damage.md)
- [A backup ended just before its new archive began](backup-came-before-its-new-archive.md)
- [A new archive did not join a backup that was being finished](backup-cut-off-from-a-new-archive.md)
- [A restore failed when its backup was pruned](restore-failed-beside-a-prune.md)
- [An archiver that could not work kept the work, and a paused one broke the archive](failing-archiver-kept-the-work.md)
- [Root's killed restore stopped the owner's prunes](killed-restore-stopped-pruning.md)
- [Shards that moved failed the running backup](moved-shards-fail-the-backup.md)
- [The archive's slot could not be dropped](archives-slot-cannot-be-dropped.md)

### One fault stopped a whole command

- [`backup restore` aborted on a full disk](backup-restore-aborted-on-a-full-disk.md)
- [A prune failed on a full disk](prune-failed-on-a-full-disk.md)
- [An unreadable head stopped archiving and every restore](unreadable-head-stops-the-archive.md)
- [One damaged file blocked restores that did not need it](one-damaged-file-blocked-every-restore.md)

### A setup or a state was not provided for

- [While a standby's node archived, no backup was taken](standby-that-archived-took-no-backups.md)
- [A page server ignored `archive_dir`](page-server-ignores-archive-dir.md)
- [A proxy variable sent a backup for loopback to another machine](proxy-variable-sends-a-local-backup-in-the-clear.md)
- [After a gap in the archive, nothing later can be restored until the next backup](archive-gap-waits-for-a-backup.md)
- [Backups in a second folder could be neither verified nor pruned](second-folder-cannot-be-verified.md)
- [The last replica could not be backed up](distant-replica-cannot-be-backed-up.md)

## Dumps and their restores

### The dump did not read or keep something

- [A dump left out the row order of an empty table, and of a materialized view](dump-lost-a-row-order.md)
- [A dropped public schema returned after a restore](dropped-public-schema-returns.md)
- [A dump dropped the grants on an extension's functions](dump-drops-an-extensions-grants.md)
- [A dump lost the values that an upgrade had kept](dump-dropped-waiting-values.md)
- [A dump misread PostgreSQL 18's columns](dump-misreads-postgres-18s-columns.md)
- [A dump of PostgreSQL dropped a type's collation](dump-of-postgres-drops-a-types-collation.md)
- [A dump silently dropped some things](dump-silently-dropped-settings.md)
- [An extension's comment was not dumped](extensions-comment-was-not-dumped.md)
- [Dump and restore changed stored generated values](dump-changed-generated-values.md)

### A partial dump or its report chose the wrong objects

- [A chosen partition could not be restored](chosen-partition-cannot-be-restored.md)
- [A chosen table came without its domain's sequence](chosen-table-lacked-its-domains-sequence.md)
- [A chosen table lacked its types](chosen-table-lacks-its-types.md)
- [A dump left publications, grants and settings out without a word](dump-left-things-out-unnamed.md)
- [A dump listed two policies as one](dump-lists-two-policies-as-one.md)
- [A dump without rows filled materialized views](schema-only-fills-materialized-views.md)
- [An excluded table spoiled a dump](excluded-table-spoils-the-dump.md)
- [An excluded table took another's restrictive policy along](excluded-table-drops-a-restrictive-policy.md)
- [Choosing dropped partitions and their rules unnamed](choosing-drops-partitions-rules-unnamed.md)

### What was written did not read back as the same thing

- [A `regproc` stopped the restore](named-routine-stopped-the-restore.md)
- [A literal that named a routine or a type stopped dumps and restores](view-names-a-routine.md)
- [A restored call lost an overload that no cast can choose](restored-call-lost-an-overload-that-no-cast-chooses.md)
- [A restored index no longer served its upsert or query](restored-index-serves-nothing.md)
- [A restored view still called another overload](restored-view-still-calls-another-overload.md)
- [A shown definition changed its meaning](shown-definition-changed-its-meaning.md)
- [One view stopped every dump](one-view-stopped-every-dump.md)
- [Restore and COPY dropped a leading U+FEFF from a value](leading-byte-order-mark-was-dropped.md)
- [Restored definitions called another overload](restored-definitions-call-another-overload.md)
- [Some stored values could not be dumped or restored](stored-values-could-not-be-dumped.md)

### Steps ran before what they depend on

- [A dump could not be restored once a grantor had lost its schema](passed-on-grant-spoiled-restores.md)
- [A dump did not restore if a definition named an index](dump-that-named-an-index.md)
- [A function of a row type was restored too late](function-of-a-row-type-is-restored-too-late.md)
- [A regclass in a domain stopped a restore](regclass-in-a-domain-stops-the-restore.md)
- [A restore lost a domain's inherited default](restore-loses-a-domains-inherited-default.md)
- [A restore ran a check before its owner had its rights](restore-withholds-an-owners-rights.md)
- [A restore refreshed materialized views out of order](restore-refreshes-views-out-of-order.md)
- [A restore withheld a schema from its owner](restore-withholds-a-schemas-grants.md)
- [A restored index's function found a partitioned table empty](restored-index-found-a-partitioned-table-empty.md)
- [A sound dump's definitions could not be restored](dumped-definitions-could-not-be-restored.md)
- [Definitions in a circle could not be restored](definitions-in-a-circle-cannot-be-restored.md)
- [In a restore, a policy read a materialized view before it was filled](policy-read-an-unfilled-view-in-a-restore.md)

### Existing data was held to the rules for new data

- [A check that raised stopped a restore](check-that-raises-stops-the-restore.md)
- [A domain's check stopped a restore](domain-check-stops-the-restore.md)
- [A dump did not restore if a row failed a corrected function](old-dump-failed-corrected-rules.md)
- [A dump of a very wide table did not restore](wide-dump-did-not-restore.md)
- [A dump of PostgreSQL passed what its restore refused](dump-of-postgres-passes-what-restore-refuses.md)
- [A dump of very many tables did not restore](many-tables-did-not-restore.md)
- [A function that lost IMMUTABLE stopped a restore](function-that-lost-immutable-stops-the-restore.md)
- [A NULL in a NOT NULL domain stopped the restore](null-in-a-required-domain-stops-the-restore.md)
- [A restore stopped at a partition whose rows no longer fitted](restore-stopped-at-a-partitions-misfits.md)
- [A restored partition hid its rows](restored-partition-hides-rows.md)
- [After a restore, nobody could read a table whose policy reads a materialized view of it](policy-reads-its-own-view.md)
- [Dumps with values that 0.2.0 had let past their limits did not restore](old-values-past-their-limits.md)
- [PostgreSQL refused the restore of an event trigger or a domain](postgres-refused-a-restore.md)

### The restore ran with the wrong rights or settings

- [A plain name in a function's body stopped a restore](unqualified-name-in-a-body-stops-the-restore.md)
- [A restore built indexes without their owner's settings](restore-ignores-an-owners-time-zone.md)
- [A restore filled a materialized view through a policy that had not bound it](restorer-refreshes-under-policies.md)
- [A restore lent the superuser to any caller](restore-lends-the-superuser-to-any-caller.md)
- [A restore opened a new public schema to everyone, and refused definitions that name relations](restore-opened-public-and-missed-names.md)
- [A restore opened every tenant's rows while it ran](restore-grants-before-row-security.md)
- [A restore ran a partition key as the superuser](restore-runs-a-partition-key-as-the-superuser.md)
- [A restore ran a partition's functions as the superuser](restore-runs-a-partitions-functions-as-superuser.md)
- [A restore ran a role's definer function as the superuser](restore-runs-a-definer-function-as-the-superuser.md)
- [A restore refreshed views in UTC](restore-refreshes-in-utc.md)
- [A restored table got the target's default privileges](restored-table-takes-default-grants.md)
- [An owner could truncate a table whose restore had not finished](owner-truncated-a-half-restored-table.md)
- [An unfinished restore let in those who need no grant](restore-let-those-in-who-need-no-grant.md)
- [Only a superuser could restore a row that no longer fits its partition](misfit-partition-strands-a-restorer.md)
- [Only a superuser could restore a trigger that is older than a generated column](older-trigger-stops-a-restorer.md)
- [Only a superuser could restore once schema `public` had had a grant](grant-on-public-stops-a-restorer.md)
- [Restoring a dump of PostgreSQL needed the owner of public](restore-needed-owner-of-public.md)

### A table's key or index was confused with its partition's

- [A partition's check with the name of its table's key stopped a restore](partitions-check-named-like-a-key-stops-the-restore.md)
- [A restore gave a partition its index twice](restore-doubled-a-partitions-index.md)
- [A restore made a partition's own index a part of its table's](restore-adopts-the-wrong-twin.md)
- [A restore made a partitioned table's unfinished key valid](restore-validates-an-unfinished-key.md)
- [A restore merged a partition's own foreign key with its table's](partitions-own-key-was-merged.md)

### A failure or a change during the run was mishandled

- [A dump of PostgreSQL lost a column, or read another table](dump-of-postgres-followed-new-names.md)
- [A dump of PostgreSQL missed a changed type](dump-of-postgres-misses-a-changed-type.md)
- [A dump taken beside a restore could not be restored](dump-beside-a-restore-cannot-be-restored.md)
- [A dump's workers never returned to a replica](dump-workers-stay-on-the-primary.md)
- [A late removal took a part from a dump](late-removal-takes-a-part-from-a-dump.md)
- [A refused restore rewound the live database's sequences](refused-restore-rewound-sequences.md)
- [A restore swallowed a cancel](cancel-leaves-a-restored-view-empty.md)
- [A silent machine failed a dump at its end](silent-machine-fails-the-dump-at-its-end.md)
- [Two dumps spoiled one folder](two-dumps-spoiled-one-folder.md)

## Publications and slots

### A name was taken to mean the same thing over time

- [A newer publication skipped the backlog](newer-publication-skips-the-backlog.md)
- [A partition's changes came under its root's old name](renamed-table-is-streamed-under-its-old-name.md)
- [A publication that took another's name sent that one's deletes](name-brings-unpublished-deletes.md)
- [A stream followed both of two publications that had swapped names](swapped-publication-purges-an-archive.md)
- [A stream missed what was written while its publication was made again](write-while-a-publication-is-remade.md)
- [A stream missed writes before an older publication got the table and the name](older-publication-takes-over.md)
- [A table that moved to an older publication lost its waiting changes](moved-table-lost-its-backlog.md)
- [A temporary slot confirmed a lasting one of the same name](temporary-slot-eats-lasting-slot.md)
- [Renaming a publication made its streams skip commits](renamed-publication-skips-commits.md)
- [Renaming a publication skipped a backlog that 0.2.0 wrote](rename-skips-old-backlog.md)
- [Three more routes round the stops of a stream](small-stream-finds.md)

### A slot's state did not follow its consumer's outcome

- [A cancelled slot function on a replica left the slot in use](cancelled-release-keeps-slot-busy.md)
- [A cancelled slot function took effect](cancelled-slot-function-takes-effect.md)
- [A failure that a function handled still consumed a slot](handled-failure-consumes-changes.md)
- [A loop consumed the changes that it had read ahead](loop-consumes-changes-that-it-read-ahead.md)
- [A poller's last commit did not free its slot](advance-refuses-the-last-commits-position-after-recover.md)
- [A reply that was withdrawn had still moved its slot](withdrawn-reply-still-consumes.md)
- [A slot function in a correlated subquery dropped changes for good](volatile-function-rescanned.md)
- [A slot function that failed still consumed](failed-slot-function-consumes.md)
- [A sorted loop that left early consumed changes that it never reached](sorted-loop-consumes-unreached-changes.md)
- [An idle cursor kept a lost slot's log](idle-cursor-keeps-log.md)
- [Making or dropping a slot failed and took effect](failed-slot-command-takes-effect.md)
- [Two consumers shared a slot after a switchover or a cut](two-consumers-share-a-slot.md)

### The log's description of a value was missing, stale or too large

- [A composite with an enum could not be published](way-back-cannot-be-published.md)
- [A composite with an OID could not be published](composite-with-an-oid-cannot-be-published.md)
- [A write to a published table with large enums ended the primary](large-enum-ends-primary.md)
- [An open transaction's row got another label](open-transaction-and-reused-label.md)
- [The stream printed a regclass value with the consumer's newest catalog](stream-gives-newer-object-name.md)
- [The stream sent an enum's old label, or one that it could not decode](stream-enum-labels.md)

### Messages had another form or order than consumers need

- [A bulk insert streamed in an order that broke a unique key](bulk-insert-stream-order.md)
- [A transaction's changes shared one position](changes-share-a-position.md)
- [An update of a key from 2.5 to 2.50 came without the old key](equal-key-streams-no-old-key.md)
- [No PostgreSQL could subscribe to a table with a generated key](generated-key-cannot-be-subscribed.md)
- [PostgreSQL got its own changes back despite origin = none](origin-none-is-lost-on-postgresql.md)

## Subscriptions

### The publisher's schema changed in a way that no row shows

- [A change of type moved times, and the subscriber was not told](retyped-times-went-unnoticed.md)
- [A generated column called other code on the subscriber](formula-called-other-code.md)
- [A new column differed on a subscriber that said `following`](new-column-differs-under-a-baton-publisher.md)
- [A new column stopped a subscription that went by a partitioned root](new-column-under-a-root-stopped-it.md)
- [A new column with `DEFAULT 'now'` differed on a subscriber](literal-now-differs-on-a-subscriber.md)
- [A new column's values differed on a subscriber](new-columns-values-differ-on-a-subscriber.md)
- [A subscriber computed a generated column by another formula](another-formula-from-the-start.md)
- [A subscriber kept the values of a column whose name had passed to another](column-replaced-in-two-steps.md)
- [A subscriber kept values that ALTER TABLE had changed](rewritten-rows-never-reach-the-subscriber.md)
- [A subscriber of PostgreSQL kept the values of a column that had been replaced](column-replaced-on-postgresql.md)
- [A subscriber of PostgreSQL missed rows that a new partition gained or lost](new-partitions-rows-are-missed.md)
- [A subscriber stopped for its own partition, and refused the comparison that the manual advises](needless-stops-of-a-subscriber.md)
- [A subscriber went on after its source had changed in a way that no stream carries](source-changed-unnoticed.md)
- [A virtual column's new expression went unnoticed](virtual-column-expression.md)
- [Rows that an older transaction attached were missed](attach-by-an-older-transaction.md)
- [The watch on reused names missed one stop, and made a false one](source-watch.md)

### The list of tables was out of step with the stream

- [A refresh dropped the waiting changes of a table that had left](refresh-drops-waiting-changes.md)
- [A refresh from a lagging standby left out a table's changes](refresh-from-a-lagging-standby.md)
- [A refresh took its tables from a replica that was behind](refresh-asked-a-stale-replica.md)
- [A subscriber emptied rows that it should keep, and kept rows that it should empty](emptied-and-stale-rows.md)
- [A subscriber kept the rows of a table that had been dropped and made again](replaced-table-keeps-its-old-rows.md)
- [A subscriber of PostgreSQL 18 skipped changes whose publication was missing](postgresql-18-skips-a-missing-publication.md)
- [A table renamed before its first copy was left out](renamed-table-was-never-copied.md)
- [A table replaced between making a slot and subscribing went unnoticed](earlier-slot-hid-a-replacement.md)
- [A table swapped as its copy began got the old table's rows](swap-just-after-a-copys-snapshot.md)
- [A table that joined again was not copied](table-that-rejoins-is-not-copied.md)
- [A table that was renamed on both sides lost its waiting changes](renamed-table-loses-waiting-changes.md)
- [Changes reached a table that was never copied](changes-reach-a-table-that-was-never-copied.md)

### A common history was assumed, or its proof was wrong

- [A folder that was set aside moved the slot of a stopped subscription](given-up-folder-consumes-the-publishers-slot.md)
- [A folder that was set aside ran the cluster's subscription](given-up-folder-takes-the-subscription.md)
- [A lost first copy went unnoticed if a replica had given it](lost-copy-from-a-replica.md)
- [A lost first copy went unnoticed if the publisher gave no witness](copy-with-no-witness.md)
- [A PostgreSQL subscriber kept copied rows that were given up](postgres-subscriber-keeps-lost-rows.md)
- [A restart after SET PUBLICATION stopped a subscription](postgres-restart-after-set-publication-stops-for-good.md)
- [A restored subscriber skipped what its slot had given since the backup](restored-subscriber-skips.md)
- [A stale replica hid a gap from a restored subscriber](restored-subscriber-skips-changes-through-a-stale-replica.md)
- [A standby's promotion was taken for a loss](promotion-is-taken-for-a-loss.md)
- [A subscriber at version 5 forgot a stop](stop-forgotten-at-version-5.md)
- [A subscriber kept copied rows that its publisher had lost](lost-first-copy-goes-unnoticed.md)
- [A subscriber kept the rows of a history that its publisher had left](going-back-to-a-history.md)
- [A subscription jammed on its own confirmation](subscription-jams-on-its-own-feedback-after-recover.md)
- [SET (slot_name) did not go on after the publisher's recovery](naming-a-slot-does-not-go-on-after-publishers-recover.md)
- [The stop for lost commits lifted itself](stop-for-a-lost-commit-lifts-itself.md)

### A copy or a command had effects that were not allowed for

- [`copy_again` emptied what no copy brought back](copy-again-emptied-too-much.md)
- [A `CREATE SUBSCRIPTION` that failed left its slot](failed-subscription-leaves-its-slot.md)
- [A child's TRUNCATE erased its parent's rows on a subscriber](childs-truncate-erases-its-parents-rows.md)
- [A copy that started again emptied a consumer's table](restarted-copy-empties-a-consumer.md)
- [A copy that started again reached consumers twice](restarted-copy-is-streamed-twice.md)
- [A drop that a pipeline rolled back had dropped the slot](rolled-back-drop-subscription-drops-the-slot.md)
- [A failed commit stored the position without the changes](failed-save-stores-the-position.md)
- [A first copy brought back a row that was deleted here](first-copy-brought-back-a-deleted-row.md)
- [A row that was written here came back in a copy](own-row-comes-back-twice.md)
- [A small table's truncations restarted a large one's copy](truncated-table-restarts-the-copy.md)
- [Dropping a subscription emptied its publisher's table](drop-subscription-empties-the-publisher.md)
- [TRUNCATE got into a split copy](truncate-gets-into-a-first-copy.md)

### Applying or comparing assumed that both sides were alike

- [A binary subscription refused domains](binary-refuses-domains.md)
- [A built-in domain stopped a binary subscription](built-in-domain-stops-a-binary-subscription.md)
- [A subscriber deleted another row than its publisher](subscriber-deleted-another-row.md)
- [A trigger took a subscription's change for a local one](trigger-cannot-tell-a-subscription.md)
- [The comparison called padded and widened values unequal](comparison-refuses-padded-and-widened-values.md)
- [The comparison left out generated columns](comparison-passes-changed-generated-values.md)
- [The comparison rounded as the subscriber had](comparison-passes-rounded-values.md)
- [Triggers saw many transactions as one](batched-transactions-fold-notifications.md)
- [Values sent for a generated column were dropped](generated-column-dropped-sent-values.md)
- [With `binary`, a domain's bytes were read as another type](binary-misread-a-domain.md)

### A silent, slow or unfit host was mishandled

- [A copy waited for a frozen publisher for ever](first-copy-waits-for-a-frozen-publisher.md)
- [A lost connection in a copy disabled the subscription](lost-connection-in-a-first-copy-disables-the-subscription.md)
- [A slow transaction started over for ever](slow-transaction-starts-over-for-ever.md)
- [A subscriber stayed on a replica that was cut off](subscriber-stays-on-a-cut-off-replica.md)
- [A subscriber stayed on a replica whose disk was full or hung](subscriber-stays-on-a-stuck-replica.md)
- [A subscription never got past its first host](subscription-never-gets-past-a-cut-off-first-host.md)
- [A subscription stayed on a standby that could not serve it](subscription-stays-on-a-listed-standby.md)
- [DROP SUBSCRIPTION at a standby left the slot](drop-subscription-at-a-standby.md)
- [The search for a copy's witness stopped a subscriber](witness-search-stops-a-subscriber.md)

## Transactions and locks

### A snapshot and the newest catalog or rows were mixed

- [A default partition refused a range that had been freed](default-partition-refuses-a-freed-range.md)
- [A DO block took newer types than its snapshot](do-block-takes-newer-types-than-its-snapshot.md)
- [A domain's newer rule cancelled a report's temporary copy](newer-rule-cancels-a-temporary-copy.md)
- [A domain's newer rule changed an old snapshot](newer-domain-rule-changes-an-old-snapshot.md)
- [A new enum label failed older writers with 22P02](new-label-fails-older-writer.md)
- [A new index and a new partition together failed a writer](new-index-and-partition-fail-a-writer.md)
- [A new index failed a partition's writers](new-index-fails-a-partitions-writers.md)
- [A new table stored a type's old fields](new-table-stores-a-types-old-fields.md)
- [A newer CHECK or NOT NULL changed what an older snapshot read](newer-rule-changes-old-snapshot.md)
- [A schema change failed over a row that had been deleted](build-failed-on-a-deleted-row.md)
- [A table that had been dropped could not be checked in an old snapshot](check-of-a-dropped-table.md)
- [A temporary table skipped a domain's newer rule](temporary-table-skips-a-domains-rule.md)
- [An enum parameter was read with newer labels than the snapshot's](enum-parameter-ignores-snapshot.md)
- [An importer saw other columns than its exporter](export-after-newer-shape.md)
- [An old snapshot wrote by a replaced function behind EXECUTE](old-snapshot-writes-by-a-computed-name.md)
- [An older transaction skipped a domain's rule](older-transaction-skips-a-domains-rule.md)
- [An older writer ran a replaced trigger](old-snapshot-writes-under-a-replaced-trigger.md)
- [ATTACH ignored its own snapshot](attach-ignores-its-own-snapshot.md)
- [FOR UPDATE locked a partition's old rows](for-update-locks-a-partitions-old-rows.md)
- [LIKE copied newer columns than the snapshot's](like-copies-newer-columns-than-the-snapshots.md)
- [LOCK TABLE missed a new partition](lock-table-misses-a-new-partition.md)

### What was seen before a wait was trusted after it

- [A cascade passed a child that was deleted while it waited](cascade-passes-a-deleted-child.md)
- [A cascade that waited missed renumbered children](cascade-misses-children.md)
- [A partial rollback let another writer past a row's lock](partial-rollback-opens-a-row.md)
- [A sample was drawn again after a wait](sample-drawn-again-after-a-wait.md)
- [A waiting UPDATE or DELETE lost rows whose keys were renumbered](renumbered-rows.md)
- [A writer that waited behind a schema change used the old types](waiting-writer-uses-old-types.md)
- [A writer that had waited still matched the row's old ctid](old-ctid-after-a-wait.md)
- [After a lock wait, LATERAL with UNION ALL kept the old row](lateral-union-recheck.md)
- [FOR KEY SHARE gave the old row after a wait, or called a sound value damaged](key-share-old-row.md)
- [Under REPEATABLE READ a child was stored against another parent](child-of-another-parent.md)

### A lock covered too much or too little

- [`LOCK TABLE` on a view left its tables unlocked](lock-of-a-view-locked-nothing.md)
- [A clash did not wait for the row's writer](clash-does-not-wait-for-the-row.md)
- [A copy deadlocked with itself](exclusion-constraint-deadlocks-the-copy.md)
- [A delete that a foreign key refuses waited for the child's writer](refused-delete-waits-for-a-child.md)
- [A plan's look at its table's size read pages under a row lock](size-look-reads-under-a-row-lock.md)
- [A rollback to a savepoint let a schema change past an open writer](savepoint-drops-table-lock.md)
- [A stable function read past ACCESS EXCLUSIVE](stable-function-reads-past-an-exclusive-lock.md)
- [An exclusion constraint blocked rows that did not conflict](exclusion-constraint-blocks-rows-that-do-not-conflict.md)
- [An insert waited for sessions that only locked the row](insert-waits-for-lockers.md)
- [An upsert locked a row that it never met](upsert-locks-a-row-it-never-meets.md)
- [An upsert that might assign a key locked the row too weakly](upsert-locked-a-key-weakly.md)
- [FOR KEY SHARE did not protect a unique column](key-share-unique-column.md)
- [LOCK on a view locked tables that it only names](view-lock-takes-named-tables.md)
- [LOCK TABLE gave other modes than those asked for](lock-table-modes.md)
- [Making a slot waited outside the lock table](slot-creation-outside-lock-table.md)

### A queue served its waiters in the wrong order

- [A row's queue stopped for good, with no holder](free-row-never-granted.md)
- [Payments to a busy account starved under a foreign key](payers-starve.md)
- [Reads starved while sessions took turns at LOCK TABLE](reads-starve-behind-lock-table.md)
- [Waiters for a row were served out of order](waiters-out-of-order.md)

### A filter's false match counted as a lock

- [A large locker was handed rows that another had locked](large-locker-passes-a-lock.md)
- [Free rows looked locked beside a large locker](free-rows-look-locked.md)
- [Many small batches under a foreign key got 53200](small-batches-exhaust-locks.md)

### A reply did not wait for the commit that it showed

- [A reported setting showed a value that was not saved](setting-shows-unsaved-value.md)
- [A second row count told of an unsaved deposit](second-count-told-of-an-unsaved-deposit.md)
- [After a handled timeout, replies showed an unsaved commit](handled-timeout-shows-an-unsaved-commit.md)
- [An error that was raised as a cancel showed an unsaved commit](error-raised-as-a-cancel-shows-an-unsaved-commit.md)
- [An update that did not fail told of an unsaved commit](counts-told-of-unsaved-commits.md)
- [SET in a body showed an unsaved value](set-shows-an-unsaved-value.md)

### The record of a transaction's own reads, writes or undo was wrong

- [A row that was reached through an index and a lock was not recorded as read](locked-row-was-not-recorded.md)
- [A second change of a row excused a stale read of it](second-change-excused-a-stale-read.md)
- [A statement that was run again saw its first attempt's `currval()`](second-attempt-saw-the-firsts-values.md)
- [A test of partial rollbacks ran out of time under ThreadSanitizer](partial-rollbacks-undo-the-same-changes-again.md)
- [A timeout in a rollback doomed the transaction](timeout-in-a-rollback-dooms-the-transaction.md)
- [After a failed undo a session could never roll back](rollback-refused-for-good.md)
- [An update and then a delete of a new parent left orphans](update-hides-key-share-locks.md)
- [Under REPEATABLE READ a cascade or a deferred check hid a row of the snapshot](cascade-hides-snapshot-row.md)
- [Under REPEATABLE READ a transaction missed a row that it had inserted](own-row-vanishes.md)

## Schema changes and the catalog

### A dependency was missed or drawn too widely

- [A check's sequence could be dropped](check-does-not-depend-on-its-sequence.md)
- [A refresh stored part of an address](refresh-stores-garbage-after-a-type-change.md)
- [A renamed label changed a stored ROW](renamed-label-changes-a-stored-row.md)
- [A schema change broke a policy](schema-change-breaks-a-policy.md)
- [A view kept a column from being renamed](view-kept-a-field-from-being-renamed.md)
- [A view lost the aliases of a function's columns](view-lost-a-functions-aliases.md)
- [A view over a function came to read another column](view-over-a-function-follows-no-column.md)
- [ADD COLUMN broke a view with the star of a row](view-breaks-on-add-column.md)
- [An extension could be dropped under its indexes](dropped-extension-leaves-its-indexes.md)
- [An index went stale behind a view](replacing-a-function-behind-a-view-leaves-an-index.md)
- [An index went stale behind EXECUTE](function-behind-execute-leaves-a-stale-index.md)
- [An index went stale when an overload went away](dropped-function-leaves-a-stale-index.md)
- [DROP OWNED forgot policies](drop-owned-forgets-policies.md)
- [pg_dump put a domain before its sequence](pg-dump-puts-a-domain-before-its-sequence.md)
- [Stored text followed no field of a row type](stored-text-follows-no-field.md)
- [Unrelated names rebuilt an index](unrelated-names-rebuild-an-index.md)

### A rule for tables did not fit partitions

- [A drop passed a partition's deferred checks](drop-passes-a-partitions-deferred-checks.md)
- [A partition's deferrable key gained an immediate twin](restored-deferrable-part-gains-a-twin.md)
- [A partition's old rows got an added column's later default](added-column-gets-the-later-default.md)
- [A partition's row was not its table's](partitions-row-is-not-its-tables.md)
- [A plain index took over a partition's exclusion constraint](index-takes-over-an-exclusion-constraint.md)
- [A replaced primary key let NULLs into a partition](new-primary-key-lets-nulls-in.md)
- [A replaced trigger stayed off in partitions](replaced-trigger-stays-off-in-partitions.md)
- [A temporary partition's stale index was used](stale-index-of-a-temporary-partition.md)
- [DO NOTHING ignored a partition's exclusion constraint](do-nothing-ignores-a-partitions-exclusion.md)
- [REINDEX skipped the partitions](reindex-skips-the-partitions.md)

### A check and its use were not one step

- [A concurrent build published an index that no longer fitted its table](concurrent-index-no-longer-fits.md)
- [A DROP took objects that a commit had moved away](drop-takes-objects-moved-away.md)
- [An older writer's rows went to the table that used to have the name](write-lands-in-renamed-schema.md)
- [CREATE TABLE AS stored values in the wrong columns](create-table-as-mixes-shapes.md)
- [Schema changes that waited acted on the table that used to have the name](ddl-acts-on-a-name-that-has-moved.md)

### Locks were taken in a bad order, or held or given up at the wrong time

- [A change of a partition starved](change-of-a-partition-starves.md)
- [A concurrent build that timed out left an invalid index](timed-out-concurrent-index-stays.md)
- [A schema change starved behind slow writers](schema-change-starves.md)
- [A schema change waited for the whole of a `pg_dump`](migration-waited-for-a-dump.md)
- [A waiting change stopped all writers](waiting-change-stops-all-writers.md)
- [ATTACH below the top level stopped writers while it checked](attach-stops-writers-while-it-checks.md)
- [Changing a foreign key deadlocked with plain updates of its parent](child-change-deadlock.md)
- [Dropping a plain index deadlocked with writers](drop-index-deadlocks.md)
- [Two loaders of partitions deadlocked](like-then-attach-deadlocks.md)

### A change in progress was guarded too little or too much

- [A copy of the catalog had a zero byte](zero-byte-from-the-catalog.md)
- [A function in USING read old rows by the new type](using-function-reads-other-tables-pages.md)
- [A new default could not read its partitioned table](new-default-reads-its-partitioned-table.md)
- [A rewrite refused a write to another table](rewrite-refuses-a-write-to-another-table.md)
- [A statement trigger could not empty a partition](trigger-cannot-empty-another-partition.md)
- [A statement wrote to a partition that its own function had truncated](statement-writes-to-a-partitions-old-shape.md)
- [USING could not read a partition's dropped column](using-cannot-read-a-partitions-dropped-column.md)

### The catalog showed an internal form or a placeholder

- [`pg_blocking_pids` named one session twice](blocker-listed-twice.md)
- [A domain's comment was not shown](domains-comment-is-not-shown.md)
- [A kept relpartbound showed a later bound](kept-bound-shows-a-later-one.md)
- [A key in an error showed its function's OID](key-shows-a-functions-oid.md)
- [A partition showed another table's bound](partition-shows-another-tables-bound.md)
- [A partition's index was named after its function's OID](partitions-index-had-a-stored-name.md)
- [Rails lost quoted defaults](rails-loses-quoted-defaults.md)
- [System views answered with nothing, zero or a wrong value](system-views-answer-with-nothing.md)
- [The catalog hid row security and domains](catalog-hides-row-security-and-domains.md)

## Constraints, triggers and writes

### A cascade or an applied change bypassed the ordinary write path

- [A cascade ignored a DO INSTEAD NOTHING rule](cascade-ignores-a-do-nothing-rule.md)
- [A cascade looked like a direct change](cascade-looks-like-a-direct-change.md)
- [A foreign key's action mishandled identity columns](key-action-on-identity.md)
- [A subscription stored NULL for a domain's default](domain-default-becomes-null.md)
- [ON DELETE SET DEFAULT ignored a domain's default](set-default-ignores-a-domains-default.md)
- [SET DEFAULT took the partition's default](set-default-action-takes-the-partitions-default.md)

### A statement did not expect its own changes

- [A cascade left the children that a trigger had touched](cascade-leaves-orphans-after-a-trigger.md)
- [A DELETE could not meet a temporary row twice](temporary-row-met-twice.md)
- [A statement that deleted and inserted a partitioned table's rows lost 64](rows-moved-by-one-statement-vanish.md)
- [A statement trigger in a cascade ended the node](statement-trigger-in-a-cascade-kills-the-node.md)
- [A volatile function behind a stable one damaged an index](volatile-call-behind-a-stable-one-damages-an-index.md)
- [A waiting UPDATE or MERGE beside a data-changing WITH ended the node](recheck-beside-with.md)
- [An upsert beside a data-changing WITH corrupted its row](upsert-beside-with.md)

### A trigger or a check ran at the wrong moment, or not at all

- [A later generated column fired a trigger](later-generated-column-fires-a-trigger.md)
- [A trigger took a value that its domain forbade](trigger-takes-a-value-that-its-domain-forbids.md)
- [A trigger's statement checked its caller's deferrable key](trigger-checks-a-deferrable-key-too-early.md)
- [AFTER triggers waited for all foreign keys](after-triggers-wait-for-all-foreign-keys.md)
- [An event trigger stopped temporary tables on replicas](event-trigger-stops-temporary-tables-on-replicas.md)
- [Cascades ran depth first](cascades-depth-first.md)
- [Event triggers missed grants](event-trigger-misses-grants.md)
- [Event triggers missed SELECT INTO and subscriptions](event-trigger-guard-misses-select-into.md)
- [RETURNING ran after later rows had changed](returning-runs-after-later-rows-changed.md)

### A constraint's check missed a case or blamed the wrong row

- [`DROP TYPE ... CASCADE` let an orphan past a deferred foreign key](drop-type-let-orphans-commit.md)
- [A deferred check failed over an older orphan](deferred-check-older-orphan.md)
- [A primary key that a restore had left with NULLs took more, and grouped wrongly](restored-key-took-more-nulls.md)
- [An exclusion constraint's error had no schema and no keys](exclusion-error-has-no-details.md)
- [An index that a foreign key used could be made deferrable](referenced-index-became-deferrable.md)
- [DETACH blamed older orphans](detach-blames-older-orphans.md)
- [ON CONFLICT DO NOTHING was refused too early beside a deferrable key](conflict-beside-deferrable-key.md)
- [SET DEFAULT refused a parent that the statement had put back](set-default-refused-a-returned-parent.md)

## Queries and types

### A shortcut in the plan was taken on the wrong condition

- [A filter brought back rows that EXCEPT had removed](filter-goes-below-except.md)
- [A grouped subquery raised for other rows](grouped-subquery-raises-for-other-rows.md)
- [A hashed EXISTS failed on other rows](hashed-exists-fails-on-other-rows.md)
- [A join split a window's partition](join-condition-splits-a-windows-partition.md)
- [A key's order was taken to cover a value computed from a set](order-over-a-set-returning-call.md)
- [A large table could not take a domain](large-table-cannot-take-a-domain-with-a-function.md)
- [A subquery tested only the first branch of a set operation](subquery-test-over-a-union.md)
- [An EXISTS with a cast was quadratic](exists-with-a-cast-is-quadratic.md)
- [Duplicates under a deferred unique key came out of order](deferred-duplicates-order.md)
- [FILTER did not guard an argument that is a subquery](filter-and-subquery-argument.md)
- [HAVING did not guard an aggregate](having-does-not-guard-an-aggregate.md)
- [The planner trusted a primary key that was not valid](planner-trusts-an-invalid-primary-key.md)

### An expression ran more or less often than in PostgreSQL

- [A volatile call before IN was made for each item](volatile-in-list.md)
- [All samples of a statement were one](samples-of-one-statement-are-the-same.md)
- [An EXISTS ran a whole volatile WITH](exists-reads-a-whole-volatile-with.md)
- [EXISTS with a LIMIT called its select list](exists-with-a-limit-calls-its-select-list.md)
- [Prepared literals and a data-changing WITH ran at other times than in PostgreSQL](literals-and-order-of-with.md)
- [Taking one job locked the whole queue](taking-one-job-locks-the-whole-queue.md)
- [Two calls of a volatile set ran once](two-calls-of-a-set-ran-once.md)
- [Volatile calls that PostgreSQL repeats were made once](repeated-volatile-calls.md)
- [Volatile calls were made that PostgreSQL skips](volatile-calls-that-postgresql-skips.md)
- [With a parameter, a volatile function ran for a batch before any row was written](parameters-batch-a-volatile-function.md)

### Equal things were compared by their form

- [A composite differed from an equal ROW](composite-differs-from-an-equal-row.md)
- [A grouped subquery had to be written as in GROUP BY](grouped-subquery-spelled-twice.md)
- [A grouped subquery was refused when it was used again](grouped-subquery-used-again.md)
- [A key in two spellings counted as two](one-key-in-two-spellings.md)
- [A subquery could not read a grouped tableoid](grouped-tableoid-in-a-subquery.md)
- [An inlined call no longer matched its key in GROUP BY](inlined-call-missed-its-key.md)
- [ON CONFLICT did not find an index whose predicate has a ROW](arbiter-with-a-row-is-not-found.md)

### A domain or a modifier was dropped, or checked twice

- [A copy between temporary tables skipped a domain's newer rule](temporary-copy-skips-a-domains-rule.md)
- [A domain over a composite was not checked](domain-over-a-composite-is-not-checked.md)
- [A function's column list was not enforced](column-list-of-a-function-is-not-enforced.md)
- [A function's row lost its type](row-of-a-function-loses-its-type.md)
- [A parameter of a domain was taken for a record](parameter-of-a-domain-is-taken-for-a-record.md)
- [A polymorphic function checked domains too often](polymorphic-function-checks-too-much.md)
- [A polymorphic result escaped its domain](polymorphic-result-escapes-its-domain.md)
- [A record refused an outer join's NULL](outer-join-null-in-a-domain.md)
- [A variable checked its domain only once](variable-checks-its-domain-only-once.md)
- [An assignment to a part skipped its domain](assignment-to-a-part-skips-the-domain.md)
- [An overload on a domain replaced another function](overload-on-a-domain-replaces-another-function.md)
- [Columns from JSON and parameters skipped their domains](json-columns-and-parameters-skip-their-domain.md)
- [Conversions forgot the modifier](conversions-forget-the-modifier.md)
- [CREATE OR REPLACE ignored a domain](replacing-ignores-a-domain.md)
- [CREATE TABLE AS checked an outer join's domain](create-as-checks-an-outer-joins-domain.md)
- [Partitions lost their domains](partitions-lose-their-domains.md)
- [The binary form hid a field's domain](binary-form-hides-a-fields-domain.md)
- [Three wrong answers where arrays and domains nest](arrays-of-domains-answer-otherwise.md)

### Code assumed a shape or a lifetime that its input did not have

- [A cast of an indexed array of dates reported damage](cast-of-an-indexed-array.md)
- [A function of rows with no columns ended the node](restoring-a-view-in-a-circle-kills-the-node.md)
- [A GIN index hid the row to update](gin-index-hides-the-row.md)
- [A large transition table gave other rows' bytes](large-transition-table-gives-other-rows-bytes.md)
- [A LIMIT over a false condition ended the node](limit-over-a-closed-gate.md)
- [A temporary table without its domain ended the node](temporary-table-without-its-domain-kills-the-node.md)
- [An ungrouped tableoid ended the node](ungrouped-tableoid-kills-the-node.md)
- [Planning sorted values that had no order](planning-sorts-values-that-have-no-order.md)
- [tableoid in an outer join ended the node](tableoid-in-an-outer-join-kills-the-node.md)

### A library or a driver had other rules than ours

- [`(SELECT ... LIMIT n) OFFSET m` was a syntax error](split-limit-and-offset.md)
- [asyncpg could not send a nested composite](asyncpg-cannot-send-a-nested-composite.md)
- [COPY in some encodings changed characters](copy-encodings-changed-characters.md)
- [Regular expressions knew only the classes of ASCII](regular-expression-classes.md)
- [Regular expressions misread characters given by number](regex-character-codes.md)
- [Regular expressions took a newline for [^x], and a final sigma for a sigma](regex-lines-and-cases.md)

### A rule or a form of PostgreSQL's was missing

- [`SET (a, b) = ROW(t.*)` was a syntax error](set-from-row-star.md)
- [`SET plpgsql.extra_errors = 'NONE'` got 0A000](extra-errors-refused-none.md)
- [`to_char` printed an offset for a zone that has a name](fixed-zone-loses-its-name.md)
- [A column in an IN list changed how the rest compared](in-list-compares-by-other-types.md)
- [A function in FROM split a composite column](function-in-from-splits-a-composite-column.md)
- [A large date failed in a list of timestamps](large-date-in-a-list-of-timestamps-fails.md)
- [A range in JSON ignored DateStyle](json-range-ignores-the-date-style.md)
- [A regclass could not start with the database](regclass-refuses-the-databases-name.md)
- [A star in VALUES stayed one value](star-in-values-stays-one-value.md)
- [An infinite interval became finite](infinite-interval-becomes-finite.md)
- [array_fill took NULL for a length](array-fill.md)
- [DEFAULT NULL gave the domain's default](default-null-gives-the-domains-default.md)
- [gcd and lcm of numeric were refused](numeric-gcd.md)
- [has_function_privilege refused a signature](has-function-privilege-refuses-a-signature.md)
- [IS NULL ignored the fields of some rows](null-test-of-a-row.md)
- [Missing features were blamed on the user](missing-features-are-blamed-on-the-user.md)
- [RANGE frames were wrong for infinite offsets over infinite keys](infinite-range-offsets.md)
- [Records escaped some of PostgreSQL's rules](records-escape-the-rules-of-types.md)
- [Two texts were accepted that PostgreSQL refuses](array-of-a-domain-cuts-its-text.md)
- [unaccent left accents](unaccent-leaves-accents.md)
- [Valid statements got false errors](valid-statements-get-false-errors.md)

## Functions and PL/pgSQL

### A row variable outlived its table's shape

- [A %ROWTYPE variable shifted after a migration](rowtype-variable-shifts-after-a-migration.md)
- [A caller got the value of a column that had been replaced](caller-gets-a-replaced-columns-value.md)
- [A copy of a record shifted](copied-record-shifts.md)
- [A function's result lost its new columns](result-loses-its-new-columns.md)
- [A loop that altered its table shifted its later rows](loop-shifts-the-rows-that-it-alters.md)
- [A migration that reloaded its table from a copy stored NULLs](reloaded-rows-lost-values.md)
- [A record shifted under a migration](record-shifts-under-a-migration.md)
- [A replaced column made a row variable NULL](replaced-column-nulls-a-row-variable.md)
- [A row of unknown origin got a new column's default](row-of-unknown-origin-gets-a-default.md)
- [A row that was kept across a migration ended the node](row-kept-across-a-migration-kills-the-node.md)
- [A row variable could not be read after an undone change](row-variable-after-an-undone-change.md)
- [Another table's row got a new column's default](another-tables-row-gets-a-default.md)
- [Kept rows were known by their columns' names](kept-rows-were-known-by-their-names.md)

### A body kept an old catalog, snapshot or plan

- [A cursor repeated sequence values after ALTER SEQUENCE](cursor-repeats-sequence-values.md)
- [A literal time in a body stayed frozen](time-literal-in-a-body-stays-frozen.md)
- [A migration in a function turned a column to NULLs](migration-in-a-function-nulls-a-column.md)
- [A session kept a domain's old check](session-keeps-an-old-domain-check.md)
- [A session with no search path shared another's declarations](empty-search-path-shares-declarations.md)
- [A snapshot taken in a body was the caller's](snapshot-taken-in-a-body-is-the-callers.md)
- [A statement missed the table that it had made](statement-misses-the-table-that-it-made.md)
- [A table's size in a body ended the node](table-size-in-a-body-kills-the-node.md)
- [An expression in a body saw an old schema](expression-in-a-body-sees-an-old-schema.md)
- [Asking for a table's size under an ended snapshot ended the node](size-under-ended-snapshot.md)

### Code ran under the wrong settings

- [A loop's query kept an earlier round's setting](loop-keeps-an-earlier-rounds-setting.md)
- [A rebuild took its maker's search path](new-view-spoils-an-index.md)
- [A setting changed a function's index key](setting-changes-a-functions-index-key.md)
- [A statement missed its own settings](statement-misses-its-own-settings.md)
- [A stored composite literal followed its reader](stored-composite-literal-follows-the-reader.md)
- [An AFTER trigger lost its settings](after-trigger-loses-its-settings.md)
- [An error that was set aside kept a function's settings](set-aside-error-keeps-a-functions-settings.md)
- [An index on a float's text made a row undeletable](float-text-index.md)

### A loop or a cursor ran its query in its own way

- [A COMMIT inside a loop over a DELETE committed all of it](commit-inside-a-loop-over-a-delete.md)
- [A cursor called its functions for rows that were never fetched](cursor-pays-rows-that-are-never-fetched.md)
- [A loop in a procedure ran its whole query first](loop-in-a-procedure-runs-its-whole-query.md)
- [A set ended early after ROLLBACK TO](set-ends-after-a-rollback.md)
- [FETCH inside a loop over its cursor got 34000](fetch-inside-its-loop.md)

### A rule for calls, results or variables differed from PostgreSQL's

- [A function in SQL gave PL/pgSQL's error for a wider row](sql-function-of-another-width.md)
- [A function of void always gave NULL](void-function-gives-null.md)
- [A handled error reached the client when its block could not be undone](handled-error-escapes-when-undo-fails.md)
- [A numbered parameter could not take an output](numbered-parameter-takes-no-output.md)
- [EXECUTE dropped a procedure's outputs](execute-of-call-drops-its-outputs.md)
- [JDBC could not call a function](jdbc-cannot-call-a-function.md)
- [JDBC could not call a procedure with an output](jdbc-cannot-call-a-procedure.md)
- [No row into a row variable failed](no-row-into-a-row-variable-fails.md)
- [Replacing a procedure got XX000](replacing-a-procedure-gets-an-internal-error.md)

## Privileges and logins

### One path lacked the check

- [A cascade needed no privilege](cascade-needs-no-privilege.md)
- [A closed schema's aggregate could be called](closed-schemas-aggregate-can-be-called.md)
- [A closed schema's types could be used](no-usage-check-on-a-types-schema.md)
- [A grant could name a closed schema's function](grant-names-a-closed-schemas-function.md)
- [A policy needed EXECUTE only at its call](policy-needs-execute-only-at-its-call.md)
- [A view's unread column needed EXECUTE](unread-column-needs-execute.md)
- [An index answered for a revoked function](index-answers-for-a-revoked-function.md)
- [baton_split showed keys past privileges](split-shows-keys-past-privileges.md)
- [COPY's key range gave away a key that was not granted](copy-range-revealed-a-key.md)
- [RETURNING tableoid skipped SELECT policies](returning-tableoid-skips-select-policies.md)
- [Stored text could call a closed schema's function](stored-text-calls-a-closed-schemas-function.md)

### A check asked for more than was needed

- [A grant on a column did not cover it as the merged column of a join](merged-join-column-needed-no-column.md)
- [DELETE needed EXECUTE for an index](delete-needs-execute-for-an-index.md)

### Rights were judged at one time and used at another

- [A consumer could get changes from after its privilege was revoked](stream-outlived-its-privilege.md)
- [A cursor kept what its functions had read](cursor-keeps-what-its-functions-read.md)
- [A cursor outlived the revocation of a policy's role](cursor-outlives-a-revoked-policy-role.md)
- [A cursor took the policies of a later role](cursor-takes-the-policies-of-a-later-role.md)
- [A dropped definer failed a report](dropped-definer-function-fails-a-report.md)
- [A dropped table forgot its new policy](dropped-table-forgets-its-new-policy.md)
- [A function's cursor outlived a REVOKE](functions-cursor-outlives-a-revoke.md)
- [An old snapshot kept a definer's rights](old-snapshot-keeps-a-definers-rights.md)
- [An old snapshot read a view's old definition with its new grants and owner](old-view-with-new-rights.md)
- [An old snapshot read what was masked before the grant](old-snapshot-reads-what-was-masked-before-the-grant.md)
- [Dropping a temporary view lifted row security](dropped-temporary-view-lifts-row-security.md)

### Code ran as the wrong role, or under another role's names

- [`baton check` ran a user's function as the superuser](check-runs-a-users-function-as-superuser.md)
- [A cascade ran a table's code as its partition's owner](cascade-lends-a-partitions-owner.md)
- [A definer ran the caller's domain check](definer-runs-the-callers-domain-check.md)
- [A foreign key's action ran with the rights of whoever changed the parent](key-action-rights.md)
- [A member of a table's owner could become a superuser](member-detaches-and-becomes-a-superuser.md)
- [A partition's owner could become a superuser](partitions-owner-becomes-a-superuser.md)
- [A table's owner could act as a partition's owner](tables-owner-acts-as-a-partitions-owner.md)
- [A validation ran a domain's function as the superuser](validation-runs-a-domains-function-as-the-superuser.md)
- [An aggregate checked the wrong role](aggregate-checks-the-wrong-role.md)
- [An owner's code ran with the caller's schema](owners-rights-with-the-callers-schema.md)
- [Any role could switch event triggers off](any-role-can-switch-event-triggers-off.md)
- [The changelog's query for damage could make any role a superuser](upgrade-query-ran-users-code.md)

### Text was hidden, shown or pasted by too simple a rule

- [A comment hid a statement from the log](comment-hides-a-statement.md)
- [A comment hid the rest of a DO block from the log](comment-hides-the-rest-of-a-do-block.md)
- [A schema change's error showed a hidden row](schema-changes-error-shows-a-hidden-row.md)
- [A view's hidden rows showed through errors](hidden-rows-through-errors.md)
- [Any role became a superuser when a dump was restored](role-setting-became-sql-on-restore.md)

### Credentials and login settings were checked or shared wrongly

- [A certificate without its key stopped failovers](half-renewed-key-stopped-failovers.md)
- [A new secret revived a retired password, and an edit could not be undone](new-secret-revived-a-password.md)
- [A node without etcd took the old password](old-password-without-etcd.md)
- [A stale role setting locked its user out](stale-role-setting.md)
- [Any certificate of the authority could rewrite the cluster's record](any-certificate-rewrites-etcd.md)
- [SIGHUP accepted a key that everyone could read](reload-takes-a-readable-key.md)
- [The brake on passwords delayed honest clients, and could be outrun](password-brake-delays-neighbours.md)
- [The first superuser's password could differ from node to node](superuser-password-differs-by-node.md)
- [The user setting made two roles of one name](user-setting-duplicates-a-role.md)

## Sessions and memory

### An error was reported after the work had taken effect

- [A cancel turned a saved commit's reply into an error](cancel-after-commit.md)
- [A cancelled commit notified twice](cancelled-save-notifies-twice.md)
- [A cancelled lock call held its lock on a healthy cluster](cancelled-advisory-lock-is-held.md)
- [A cancelled setval took effect](cancelled-setval-takes-effect.md)
- [A commit inside a statement swallowed its cancel or timeout](commit-swallows-cancel.md)
- [A listener's saved commit was answered with FATAL](listeners-saved-commit-gets-an-error.md)
- [A lock call that timed out held its lock](failed-advisory-lock-is-held.md)
- [A procedure that had committed got an error](procedure-that-committed-gets-an-error.md)
- [FATAL followed a saved commit before ReadyForQuery](fatal-follows-a-saved-commit.md)
- [Through pgbouncer, a saved commit was answered with an error](pooler-answers-a-saved-commit-with-an-error.md)

### A wait or a loop missed its cancel or its timer

- [`repeat` built a large result without a pause](repeat-held-its-worker.md)
- [A held reply to anything but a query still ignored cancels and timeouts](held-reply-to-set-ignores-cancel.md)
- [A held reply's timeout counted the client's pause, and missed a Flush](held-reply-timed-out-wrongly.md)
- [A jump of the wall clock timed statements out](wall-clock-timed-statements-out.md)
- [A lone Describe, and a SET of the timeout, waited without limit](lone-describe-ignores-timeout.md)
- [A long date pattern kept its worker](long-date-pattern-holds-worker.md)
- [A long parse could not be stopped](long-parse-ignores-cancel.md)
- [A procedure's commit changed its timeout](procedures-commit-changes-its-timeout.md)
- [A reply that waited for another session's commit ignored cancels and timeouts](held-reply-ignores-cancel.md)
- [A slow parse could not be stopped](slow-scan-of-operators.md)
- [A wait for the map of free pages ignored cancels](page-map-read-ignores-timeouts.md)
- [BEGIN and SAVEPOINT waited, and a timeout then failed them](begin-and-savepoint-time-out.md)
- [Reading ahead swallowed a cancel](look-ahead-swallows-a-cancel.md)
- [Savepoints restarted a waiter's `lock_timeout`](savepoints-restart-a-waiters-lock-timeout.md)
- [Setting transaction_timeout inside a transaction did nothing to it](transaction-timeout-set-inside.md)
- [Some statements ignored cancel and held up their worker](calls-that-hold-their-worker.md)
- [The reads before a waiter's turn ignored `lock_timeout`](reads-before-a-turn-ignore-lock-timeout.md)

### The state of a session or a portal was wrong on a rare path

- [A CALL after a SELECT was refused](call-after-a-select-is-refused.md)
- [A failed cursor could not be closed](failed-cursor-cannot-be-closed.md)
- [A finished portal repeated its row count](finished-portal-repeats-count.md)
- [A handled timeout dropped rows of a result](handled-timeout-drops-rows-of-a-result.md)
- [A later error in a pipeline undid DISCARD ALL](discard-all-undone.md)
- [A listener went deaf after a failed COPY](listener-goes-deaf-after-a-failed-copy.md)
- [A portal outlived the savepoint that it started in](portal-outlives-savepoint.md)
- [An event trigger after a concurrent build ended the node](event-trigger-and-concurrent-index-kill-the-node.md)
- [BEGIN was dropped with a later statement that Baton refuses](begin-dropped-with-refused-statement.md)
- [Cursors outlived their transaction](small-differences-in-checks.md)
- [Execute on a SCROLL cursor gave no rows](execute-of-scroll-cursor.md)
- [Idle timeouts stayed off after a failed COPY](idle-timeouts-stay-off-after-a-failed-copy.md)
- [Listening again in one transaction lost notifications](listening-again-loses-notifications.md)
- [MOVE 0 was refused as a step backward](move-zero-was-refused.md)

### Memory was taken without being counted or bounded

- [A large delete or load under a foreign key got 54000](many-waiting-keys.md)
- [A pool's prepared statements escaped the memory limit](prepared-statements-escape-memory.md)
- [A restore outgrew the memory, and the node could not be dumped](restore-outgrew-the-memory.md)
- [A start with less memory loaded all its old queues](start-with-less-memory-loads-all-queues.md)
- [Channels, portals and statements' names escaped the memory limit](portals-and-channels-escape-memory.md)
- [Code, new maps and background buffers were outside `memory`](uncounted-memory.md)
- [Consumers of one large row escaped the memory limit together](consumers-of-a-large-row-escape-memory.md)
- [Deep stacks escaped the memory limit](deep-stacks-escape-memory.md)
- [Functions that yielded took a node past its memory limit](functions-yielded-past-the-memory-limit.md)
- [Many workers took a small node past its memory bound](busy-workers-escape-memory.md)
- [Pages on their way from page servers had no place in `memory`](loans-escape-memory.md)
- [Queries that escaped the memory limit, or failed to spill](query-memory.md)
- [Savepoints escaped the memory limit](savepoints-escape-memory.md)
- [Settings escaped the memory limit](settings-escape-memory-limit.md)
- [SKIP LOCKED took memory for every row that it passed](skip-locked-takes-memory.md)
- [The definitions of tables escaped the memory limit](tables-escape-memory-limit.md)
- [The schedule's prune passed the bound on memory](week-of-log-outgrows-the-memory.md)

### Memory was kept after its use

- [Consumers took and kept memory outside the limit](consumers-keep-memory.md)
- [Idle cursors used up the memory for statements](held-cursors-use-up-the-memory.md)
- [Idle sessions kept old catalogs, past `memory`](idle-sessions-keep-old-catalogs.md)
- [Idle sessions kept the stack of their deepest statement](idle-sessions-keep-deep-stacks.md)
- [Memory that statements had freed took a node past its limit](allocator-keeps-freed-memory.md)
- [Shared plans used up the memory for statements](shared-plans-fill-memory.md)
- [Time zones that clients made up were kept for good](made-up-time-zones-are-kept.md)

### A shortage fell on the wrong work

- [Statements that waited for memory were refused while cursors were about to free it](waiters-refused-beside-busy-cursors.md)
- [A lock's holder waited for memory behind its own waiters](holder-waits-for-memory.md)
- [A paused reader was ended for memory that could not have helped](paused-reader-ended-in-vain.md)
- [Queries that began together were refused, though each fitted](queries-that-began-together-were-refused.md)
- [Settings whose `SET LOCAL` had ended filled a session](ended-settings-filled-a-session.md)
- [The wrong listener was disconnected](wrong-listener-is-disconnected.md)
- [With thousands of sessions, the rate stayed low after a failover](sleeping-statements-were-not-foreseen.md)

### Work or recursion grew too fast with its input

- [`pg_blocking_pids` froze a worker](blocking-pids-freezes-a-worker.md)
- [A commit read a child table once for each parent](deferred-trigger-makes-a-commit-quadratic.md)
- [A concurrent GIN build stalled writers](concurrent-gin-build-stalls-writers.md)
- [A deep jsonb could end the node](deep-jsonb-ended-the-node.md)
- [A policy that read its table through a view recursed](policy-recursion-that-postgresql-does-not-have.md)
- [A query over 1,500 levels of partitions ended the node](nested-partitions-kill-the-node.md)
- [Deadlock checks stalled the node](deadlock-checks-stall-the-node.md)
- [DROP CASCADE stopped in a long chain](drop-stops-in-a-long-chain.md)
- [Dropping a long chain of objects ended the node](long-chain-of-objects-kills-the-node.md)
- [Nested composites ignored the timeout](nested-composites-ignore-the-timeout.md)
- [Partitions that refer to their own table stalled a DELETE](self-referring-partitions-stall-a-delete.md)
- [Scans of a growing table never ended on a replica that was short of CPU](scans-chase-new-rows.md)
- [Two ordinary queries never ended](queries-that-never-end.md)
- [With many memberships, each schema change stopped every session](memberships-freeze-each-schema-change.md)

## Upgrades

### The search for affected data missed some

- [A node that had skipped log under 0.4.0 was trusted until a check](unchecked-node-was-trusted.md)
- [Indexes kept the results of functions that had been corrected](outdated-indexes-after-an-upgrade.md)
- [The upgrade left rows in the wrong partition](upgrade-leaves-rows-in-the-wrong-partition.md)
- [The upgrade left stale values and keys in use](stale-values-behind-functions.md)
- [The upgrade missed corrections in functions' bodies](upgrade-missed-corrections-in-bodies.md)
- [The upgrade missed make_timestamptz](upgrade-misses-make-timestamptz.md)
- [The upgrade missed mixed IN lists](upgrade-misses-mixed-in-lists.md)
- [The upgrade missed stored comparisons of rows](upgrade-leaves-an-index-on-rows-stale.md)
- [The upgrade orphaned rows under a NOT VALID key, and missed a corrected function](upgrade-missed-keys-and-functions.md)

### The upgrade changed what was already right

- [A table with large pg_lsn keys lost its replica identity in the upgrade](upgrade-lost-replica-identity.md)
- [The stronger upgrade overwrote values that were rightly old](upgrade-overwrote-generated-values.md)
- [The upgrade copied a table in which no value changed](upgrade-copies-unchanged-table.md)
- [The upgrade gave composite types and domains other OIDs](regtype-renumbering.md)
- [The upgrade rebuilt an index under the server's settings](upgrade-spoils-a-sound-index.md)
- [The upgrade ruined a sound index](upgrade-ruins-a-sound-index.md)

### The state in the middle of an upgrade was not provided for

- [`baton check` failed a sound cluster in the middle of its upgrade](check-failed-during-an-upgrade.md)
- [A column that awaited its upgrade could be read](waiting-column-shows-its-old-value.md)
- [A GIN index made the upgrade end the node](gin-index-makes-a-waiting-upgrade-kill-the-node-for-good.md)
- [A replica called an index valid that rows did not fit](replica-called-a-misfit-index-valid.md)
- [A rolling upgrade needed `CHECKPOINT` by hand](clean-stop-took-no-checkpoint.md)
- [A stale key took duplicates before its table's turn](stale-key-before-its-turn.md)
- [An error in a function kept every login out](upgrade-never-ended.md)
- [An index that the upgrade made invalid let duplicates in, and dumps left it out](invalid-index-let-duplicates-in.md)
- [An upgrade stranded an unfinished restore](upgrade-strands-an-unfinished-restore.md)
- [An upgrade that ran out of room kept every login out](upgrade-without-room-locked-everyone-out.md)
- [Dumps and ALTER TABLE went wrong while an upgrade waited](postponed-upgrade-leaked-old-values.md)
- [The first upgraded primary took duplicates into a unique index](promoted-upgrade-takes-duplicates.md)

### What an older release had stored was read by new rules

- [A backup of release 0.3.0 could not be restored for page servers](old-backup-not-restored-for-page-servers.md)
- [A name that 0.4.0 had stored stopped pg_dump's script](old-names-stop-pg-dumps-script.md)
- [A policy of 0.4.0 made its table unreadable](policy-read-a-composite-column.md)
- [A table that left under 0.5.0 was copied onto its stale rows](table-that-left-under-0-5-0.md)
- [An old dump of partitions with a domain was refused](old-dump-with-a-partitions-domain-cannot-be-restored.md)
- [An old view stopped every dump](old-view-stops-every-dump-after-the-upgrade.md)
- [Old dumps with a generated key did not restore](old-dump-with-generated-key.md)
- [What 0.4.0 or its upgrade had left stopped a restore](upgrades-leftovers-stopped-the-restore.md)

### A new form or behaviour reached an older release

- [A definition could call a function that the last release lacks](new-functions-in-old-definitions.md)
- [A new setting locked a role out after going back](new-setting-locks-a-role-out.md)
- [A partition that was written with other casts could not go back to 0.5.0](partition-with-other-casts-cannot-go-back.md)
- [A primary on 0.4.0 handed over to a node that was comparing its pages](old-primary-handed-over-to-a-node-on-probation.md)
- [An older dump dropped policies and triggers](older-dump-drops-policies-and-triggers.md)
- [Going back to 0.4.0 left an index stale](going-back-leaves-a-polymorphic-index-stale.md)
- [Publications and subscriptions stored new forms at cluster version 4](stream-forms-did-not-wait-for-the-version.md)
- [A function could name a new system view's row type at version 5](new-row-type-at-version-5.md)
- [The two releases disagreed about accents](releases-disagreed-about-accents.md)
- [Upgraded replicas read an index that an old primary did not keep up](old-primary-leaves-an-index-behind.md)

## Commands, tests and the manual

### `baton check` looked at the wrong things, or stopped early

- [`baton check` disowned two voters at once](check-disowns-two-voters.md)
- [`baton check` passed a node whose sequence was behind](check-passes-a-sequence-that-is-behind.md)
- [One function's error ended the check](one-functions-error-ends-the-check.md)
- [The check skipped materialized views](check-skips-materialized-views.md)
- [With `hostaddr`, `baton check` checked one machine under every name](hostaddr-stood-for-every-node.md)

### An argument, a file or a signal was taken at face value

- [`baton init` and `baton up` overwrote the only key or password](init-and-up-overwrote-only-copies.md)
- [`baton init` gave an added node a path on the operator's machine](init-names-the-operators-files.md)
- [`baton verifier` kept a carriage return](verifier-keeps-a-carriage-return.md)
- [`take` left the key out if the node's folder was spelt otherwise](own-folder-spelt-otherwise-is-not-encrypted.md)
- [A command said "cannot resolve :" of a voter](voter-without-an-address.md)
- [A path with `~` made a folder of that name](tilde-made-a-folder.md)
- [A reload ended a node that had just been started](reload-ended-a-starting-node.md)
- [An empty `--time`, `--position` or `--snapshot` was ignored](empty-option-was-ignored.md)

### The manual's advice missed a case

- [After a column's rename, the hint led to NULLs](hint-after-a-rename-left-nulls.md)
- [Step 1 passed tables that cannot be followed](step-one-misses-tables.md)
- [The advice in place of SERIALIZABLE broke a limit](serializable-hint-breaks-a-limit.md)
- [The changelog's search for zero bytes failed on one](changelogs-query-failed-on-a-zero-byte.md)
- [The move left a sequence behind](move-leaves-a-sequence-behind.md)
- [The way back hid outbox rows](way-back-hides-outbox-rows.md)

### The test or its tools were at fault

- [A simulation had too few seeds to show what it asked for](simulation-had-too-few-seeds.md)
- [A test of queued changes failed about once in a hundred loaded runs](queue-test-needed-a-running-sweeper.md)
- [A test went on before the node that it paused had stopped](pause-that-had-not-begun.md)
- [The history checker excused every 40001 on a node that replaced its data](checker-excused-any-replaced-data.md)
- [The model test counted pages while a rollback was still running](model-test-outran-a-rollback.md)
- [The test of a voter that is deposed during its replay hung now and then](test-of-a-deposed-voter-hung.md)
- [ThreadSanitizer ended a node that archived its log](archiver-thread-exit-race.md)
- [Two kinds of test could fail with nothing wrong](tests-that-depended-on-time.md)

### Several unrelated causes share a page

- [Four dumps that did not restore](last-obstacles-to-restores.md)
- [Leads about answers that led to no fix](leads-about-answers.md)
- [MSK, vectors in arrays, and a variance's last decimal](three-corners-of-types.md)
- [Small differences in bodies](small-differences-in-bodies.md)
- [Small differences in results](small-differences-in-results.md)

## Fixed in 0.7.0

In the order of their fixes, with the pages of one change together.

- [Cleanup fell behind for good on random keys](cleanup-fell-behind-on-random-keys.md)
- [Drops ended a snapshot while the disk had room](drops-ended-a-snapshot-with-room-left.md)
- [With page servers, a failover ended every old snapshot](failover-ended-snapshots-by-the-wrong-disk.md)
- [Deleting rows that compress ended a snapshot with room left](packed-deletes-ended-a-snapshot.md)
- [The retention limit ended young snapshots with the oldest](retention-limit-ended-young-snapshots.md)
- [The retention limit waited for cleanup](retention-waited-for-cleanup.md)
- [A healthy primary was called down after many drops](status-read-the-graveyard-for-each-holder.md)

- [A move filled a replica that does not vote](move-filled-a-replica-that-does-not-vote.md)
- [A move never started with the room that the manual asks for](move-never-started-with-the-stated-room.md)

- [A replica crashed on a leaf that was freed before its shard was rebuilt](blank-page-from-a-rebuilt-shard.md)
- [A busy page could not be borrowed while either node was behind](busy-page-never-arrived.md)
- [A primary could lend an excerpt without an insert that was in the log](excerpt-without-a-logged-insert.md)
- [A rebuild threw its shards away if storing them took over 30 s](rebuild-gave-up-after-30-s.md)
- [One session's timeout voided the page that others waited for](timeout-voided-anothers-page.md)

- [A restore lost the order of insertion under a domain's key](restore-lost-the-order-under-a-domain.md)
- [A dump that another role finished kept its snapshot](resumed-dump-kept-its-snapshot.md)
- [A dump lost every password, and a check obeyed the database's timeouts](tools-obeyed-applications-defaults.md)
- [A restore, a check and a rebuild took the caller's settings](upkeep-took-the-callers-settings.md)

- [A backup failed while a page was being repaired](backup-failed-beside-a-repair.md)

- [The manual's views for a data lake misread or refused ordinary values](lake-views-misread-values.md)
- [HAProxy's settings passed no client, and the deployment named an old package](recipes-did-not-work.md)

- [JSON batches were refused in common forms, and so was half of a surrogate pair](json-batches-and-half-surrogates.md)
- [Two stray quotes in a CSV file swallowed the rows between them](stray-quotes-swallowed-rows.md)

- [LIKE with an ESCAPE clause read the whole table](like-with-escape-scanned.md)
- [A merged function's tables needed rights though it was never called](merged-body-needed-rights-though-never-called.md)
- [A percentile's fraction ignored the grouping set](percentile-ignored-its-grouping-set.md)
- [Showing a nested BETWEEN ignored the timeout and the memory](shown-between-grew-without-bound.md)
- [A stored literal before IN or BETWEEN had one type for all comparisons](stored-literal-had-one-type.md)

- [A cursor over baton_rows_at outlived a REVOKE](cursor-over-past-rows-outlived-a-revoke.md)
- [EXPLAIN over a view or a policy gave hidden values away](explain-gave-hidden-values-away.md)
- [EXPLAIN over baton_rows_at gave any table's values away](explain-of-past-rows-needed-no-privilege.md)
- [A policy that reads pg_auth_members saw a revoked membership](old-snapshot-showed-a-revoked-membership.md)
- [One statement read two snapshots under one name](one-statement-read-two-snapshots-of-one-name.md)
- [An old snapshot was read under a policy's old function](policy-used-its-old-function.md)
- [A role that a policy shut out could change today's rows](removed-member-wrote-through-a-kept-snapshot.md)
- [A restore to a time lacked that moment's kept snapshots](restore-to-a-time-lacked-its-snapshots.md)
- [No REVOKE reached a table that was made anew](revoke-missed-a-dropped-table.md)

- [A transaction that a lock took ahead of its snapshot showed two states](ahead-of-the-snapshot.md)
- [A serializable COMMIT crashed the primary](commit-with-no-snapshot.md)
- [A serializable writer missed changes to definitions](definitions-that-were-not-checked.md)
- [A deposed primary denied a slot](deposed-primary-denied-a-slot.md)
- [A fresh read asked the old region's primary](fresh-read-asked-the-old-region.md)
- [A fresh read reused an earlier wait](fresh-read-reused-a-wait.md)
- [Migrations that published new tables deadlocked](migrations-that-publish.md)
- [Moves and rollbacks were taken for commits](moves-and-rollbacks-taken-for-commits.md)
- [A queue's workers failed each other](queue-workers-failed-each-other.md)
- [A READ ONLY transaction notified from stale reads](read-only-notifier.md)
- [Rollbacks that nobody saw caused conflicts](rollbacks-that-nobody-saw.md)
- [No migration worked under a SERIALIZABLE default](serializable-migrations.md)
- [A session slowed with each sequence that it had used](sessions-slowed-with-each-sequence.md)

- [Forced promotions that missed each other repeated sequence values](forced-regions-repeated-values.md)
- [A forgotten standby went on following, unwatched](forgotten-standby-went-on-following.md)
- [A forced promotion opened from a log that had been given up](given-up-log-won-by-its-epoch.md)
- [`baton init --standby-of` was ignored in an old folder](init-ignored-standby-of.md)
- [An old etcd that still ran hid a promotion](old-etcd-hid-a-promotion.md)
- [The old region could not be forced, and its IDs went back](old-region-could-not-be-forced.md)
- [`baton raise-version` did not look at the standby](raise-version-ignored-the-standby.md)
- [A rebuilt standby looked like an interrupted switch](rebuilt-standby-looked-like-an-undo.md)
- [`baton recover` and `baton reopen` each waited for the other](recover-and-reopen-waited-for-each-other.md)
- [`baton recover` gave up commits that the standby had](recover-ignored-the-standby.md)
- [A second standby of one name took the first one's place](second-standby-took-the-lease.md)
- [A standby made its own source a standby](standby-claimed-its-own-source.md)
- [A standby's nodes did less than other replicas](standby-was-no-ordinary-replica.md)
- [One stopped clock outlasted the regions' lease](stopped-clock-outlasted-the-lease.md)
- [A planned switch stopped both regions when an etcd took no write](switch-needed-an-etcd-that-took-no-write.md)
- [An undo succeeded, and the switch went on](undo-left-a-handover-running.md)

- [Questions that were answered long ago clogged a slower page server](answered-questions-clogged-a-server.md)
- [A borrowing replica that caught up ended its listeners](catching-up-ended-listeners.md)
- [One paused page server stopped all commits for 2 s](paused-page-server-stopped-commits.md)
- [With its spare copies down, the primary lent as much as its replicas](primary-lent-while-spares-were-down.md)
- [A rebuild gave way to commits that it was not slowing](rebuild-gave-way-for-nothing.md)
- [Four slow borrowing replicas kept a fifth from ever opening](slow-roots-held-every-replica-back.md)

- [`copy_again` left a table empty while its copy failed](copy-again-left-the-table-empty.md)
- [A partition that was dropped here took rows that the publisher still had](dropped-partition-took-live-rows.md)
- [A publication of inserts alone hid a converted column](feed-of-inserts-hid-a-conversion.md)
- [What old rows held in a column was guessed](old-rows-values-were-guessed.md)
- [With the default options, a partition came or went with its rows unnoticed](partitions-by-name-came-and-went-unnoticed.md)
- [Changes on PostgreSQL that its catalog was taken to rule out](postgresqls-catalog-was-misread.md)
- [A Baton publisher at cluster version 5 hid changes](publisher-at-version-5-hid-changes.md)
- [Replicas said `following` of a subscription that had stopped](replica-said-following-of-a-stop.md)
- [The stream left out an old key whose value lay apart](stream-dropped-an-old-key-that-lay-apart.md)
- [A subscriber rounded the values of a column that had been widened there](subscriber-rounded-a-widened-column.md)
- [Subscriptions stopped for good while their tables were equal](subscriptions-stopped-while-equal.md)
- [A stretch that nothing had watched was trusted](unwatched-stretches-were-trusted.md)

- [Two model tests came near their timeout under ThreadSanitizer](model-tests-near-their-timeout.md)
- [A restore to a time gave the history that a forced promotion had given up](time-gave-the-given-up-history.md)

- [A schema change's second attempt kept the first one's cursor](second-attempt-kept-a-cursor.md)

- [A primary with a fast clock erased the history and kept snapshots](fast-clock-erased-the-past.md)
- [An idle primary's last moments had its successor's commits](idle-primarys-moments-had-its-successors-commits.md)
- [After a primary with a slow clock, a past moment had later commits](slow-clock-gave-a-wrong-past.md)

- [A standby did little while the other region had no primary](standby-was-no-use-in-a-disaster.md)

- [The lead passed between two ailing voters, and never reached the sound one](lead-passed-between-ailing-voters.md)
- [A primary that stood still in short turns, or lost its cores to its host, never handed over](short-stops-went-unseen.md)
- [A cache from 64 to about 140 MB was never warmed](small-cache-was-never-warmed.md)
- [Voters that stood still together took the lead from a sound primary](stalling-voters-took-the-lead.md)
- [A primary on a throttled disk never handed over](throttled-disk-kept-the-lead.md)

- [An export from inside baton_rows_at gave a writable token](export-inside-past-rows-was-writable.md)
- [A limit that fell ended a snapshot that kept next to nothing](falling-limit-ended-a-young-snapshot.md)
- [A held cursor outlived the right to its snapshot](held-cursor-outlived-the-right-to-its-snapshot.md)
- [A late page server had young snapshots ended](late-page-server-had-young-snapshots-ended.md)
- [A move filled the log's disk of a replica that stores no pages](move-filled-a-replica-beside-page-servers.md)
- [An open slot's export turned read-only after a minute](open-slots-export-turned-read-only.md)
- [A REVOKE missed functions, schemas and columns that were made anew](revoke-missed-other-things-made-anew.md)

- [A crowd that planned passed the memory](crowd-of-planners-passed-the-memory.md)
- [A crowd of deep queries passed the memory](deep-queries-passed-the-memory.md)
- [Batches under 16 kB took a node to many times its memory](small-batches-passed-the-memory.md)

- [A scan chased new rows in the middle of its range](scan-chased-rows-in-mid-range.md)

- [A bad block in old log kept a replica from its copy](bad-block-kept-a-replica-from-its-copy.md)
- [On a full disk, merging took the readers' last frames](merger-took-the-readers-last-frames.md)
- [A schema change beside full voters stopped all reads](schema-change-beside-full-voters.md)

- [A large undo kept its locks](large-undo-kept-its-locks.md)
- [A look at the sessions passed the memory](listing-sessions-passed-the-memory.md)
- [Open writers' snapshots passed the memory](open-writers-snapshots-passed-the-memory.md)
- [Others' row locks refused a first advisory lock](row-locks-refused-an-advisory-lock.md)

- [A listed column that had another name for a while fed the wrong column](listed-column-had-another-name-for-a-while.md)

- [A transaction that wrote nothing saw two catalogs](failed-schema-change-saw-another-catalog.md)

- [A dump of a kept snapshot had a sequence behind its rows](old-dump-had-a-sequence-behind-its-rows.md)

- [A page of another history can be borrowed once that log is gone (open)](page-of-another-history.md)

- [Taking up the lease shut the region for a moment](taking-up-the-lease-shut-the-region.md)

- [The first try of a forced promotion gave up all that came after it](first-try-of-a-promotion-won.md)

- [A delete that waited for cleanup kept its statement's memory](braked-delete-kept-its-memory.md)

- [A test's wait asked again after its condition had held](eventually-asked-again.md)

- [The first automatic comparisons proved too much, and stopped too much](first-proofs-proved-too-much-and-stopped-too-much.md)
