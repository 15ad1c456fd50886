# Bugs

One page for each bug that was fixed after 0.2.0: who found it, how it showed, its cause, its fix, its test and its cost.
The testers were models. Those that are still open are in [the README](../../README.md#known-issues).

An earlier attempt at some of these never reached the main branch, and its commits are lost. So the fixes here were written afresh.

- [`(SELECT ... LIMIT n) OFFSET m` was a syntax error](split-limit-and-offset.md)
- [A backup that was taken after a shard copy could not be restored](backup-after-a-shard-copy.md)
- [A bulk insert streamed in an order that broke a unique key](bulk-insert-stream-order.md)
- [A busy primary's hung disk took 20 s to fail over](hung-primary-was-replaced-late.md)
- [A cancel turned a saved commit's reply into an error](cancel-after-commit.md)
- [A cancelled lock call held its lock on a healthy cluster](cancelled-advisory-lock-is-held.md)
- [A cancelled setval took effect](cancelled-setval-takes-effect.md)
- [A cancelled slot function on a replica left the slot in use](cancelled-release-keeps-slot-busy.md)
- [A cancelled slot function took effect](cancelled-slot-function-takes-effect.md)
- [A cascade that waited missed renumbered children](cascade-misses-children.md)
- [A cast of an indexed array of dates reported damage](cast-of-an-indexed-array.md)
- [A cluster that could not fail over was called protected](cluster-was-wrongly-called-protected.md)
- [A comment hid a statement from the log](comment-hides-a-statement.md)
- [A commit inside a statement swallowed its cancel or timeout](commit-swallows-cancel.md)
- [A concurrent build published an index that no longer fitted its table](concurrent-index-no-longer-fits.md)
- [A concurrent build that timed out left an invalid index](timed-out-concurrent-index-stays.md)
- [A consumer could get changes from after its privilege was revoked](stream-outlived-its-privilege.md)
- [A cursor repeated sequence values after ALTER SEQUENCE](cursor-repeats-sequence-values.md)
- [A damaged identity file kept a node shut](damaged-identity-kept-node-shut.md)
- [A damaged page of old versions kept every login out](stranded-schema-change-kept-logins-out.md)
- [A deep jsonb could end the node](deep-jsonb-ended-the-node.md)
- [A deferred check failed over an older orphan](deferred-check-older-orphan.md)
- [A deposed primary answered statements that take no snapshot](deposed-primary-answered-without-a-snapshot.md)
- [A drop of under an eighth of the data left a full disk full](small-drop-gives-no-room.md)
- [A DROP took objects that a commit had moved away](drop-takes-objects-moved-away.md)
- [A dump could not be restored once a grantor had lost its schema](passed-on-grant-spoiled-restores.md)
- [A dump did not restore if a definition named an index](dump-that-named-an-index.md)
- [A dump did not restore if a row failed a corrected function](old-dump-failed-corrected-rules.md)
- [A dump of a very wide table did not restore](wide-dump-did-not-restore.md)
- [A dump of PostgreSQL lost a column, or read another table](dump-of-postgres-followed-new-names.md)
- [A dump of very many tables did not restore](many-tables-did-not-restore.md)
- [A dump silently dropped some things](dump-silently-dropped-settings.md)
- [A dump that was restored again after a recovery gave lost transactions' IDs again](dump-restored-again-repeated-ids.md)
- [A failed spill gave a wrong row](failed-spill-gave-a-wrong-row.md)
- [A finished portal repeated its row count](finished-portal-repeats-count.md)
- [A flipped bit in the last write dropped acknowledged commits](flipped-bit-in-last-write.md)
- [A foreign key's action mishandled identity columns](key-action-on-identity.md)
- [A foreign key's action ran with the rights of whoever changed the parent](key-action-rights.md)
- [A forgotten snapshot filled smaller voters](snapshot-fills-smaller-voters.md)
- [A full page server erased the last good copy of a page](full-server-erased-the-last-good-page.md)
- [A grant on a column did not cover it as the merged column of a join](merged-join-column-needed-no-column.md)
- [A grouped subquery was refused when it was used again](grouped-subquery-used-again.md)
- [A held reply to anything but a query still ignored cancels and timeouts](held-reply-to-set-ignores-cancel.md)
- [A held reply's timeout counted the client's pause, and missed a Flush](held-reply-timed-out-wrongly.md)
- [A host name's first address, if silent, hid its others](silent-address-hid-the-next.md)
- [A hung backup volume took former primaries out of the cluster](hung-archive-stopped-commits.md)
- [A jump of the primary's clock cancelled reports on replicas](clock-jump-ends-leases.md)
- [A jump of the wall clock timed statements out](wall-clock-timed-statements-out.md)
- [A key's order was taken to cover a value computed from a set](order-over-a-set-returning-call.md)
- [A large delete or load under a foreign key got 54000](many-waiting-keys.md)
- [A large locker was handed rows that another had locked](large-locker-passes-a-lock.md)
- [A late proposal opened the cluster after `baton recover` had failed](late-proposal-undid-a-failed-recover.md)
- [A later error in a pipeline undid DISCARD ALL](discard-all-undone.md)
- [A LIMIT over a false condition ended the node](limit-over-a-closed-gate.md)
- [A lock call that timed out held its lock](failed-advisory-lock-is-held.md)
- [A lone Describe, and a SET of the timeout, waited without limit](lone-describe-ignores-timeout.md)
- [A long date pattern kept its worker](long-date-pattern-holds-worker.md)
- [A long parse could not be stopped](long-parse-ignores-cancel.md)
- [A new cluster's replica opened before there was a catalog](replica-opened-before-the-catalog.md)
- [A new enum label failed older writers with 22P02](new-label-fails-older-writer.md)
- [A new replica answered from a half-replayed copy, and cancelled its first reports](new-replica-opens-too-soon.md)
- [A new secret revived a retired password, and an edit could not be undone](new-secret-revived-a-password.md)
- [A newer CHECK or NOT NULL changed what an older snapshot read](newer-rule-changes-old-snapshot.md)
- [A node that was asked for a damaged record did not notice its own damage](lender-ignores-its-damaged-log.md)
- [A node that was down for a recovery erased the last copy of some commits](returning-node-erases-given-up-commits.md)
- [A node that was put back to an image spoiled its archive](archive-joined-two-histories.md)
- [A node took another replica for the primary](call-reached-another-node.md)
- [A node with a smaller disk never got room back](smaller-node-never-got-room-back.md)
- [A page server at a lost one's address was counted twice](page-server-counted-twice.md)
- [A page server could vote, and a replica below one never could](page-servers-and-voters.md)
- [A page server that was stuck or kept crashing never had its shards rebuilt](stuck-page-server-not-rebuilt.md)
- [A page that could not be read for a while was given up if it missed much](long-missed-changes-destroyed-a-page.md)
- [A partial rollback let another writer past a row's lock](partial-rollback-opens-a-row.md)
- [A paused reader was ended for memory that could not have helped](paused-reader-ended-in-vain.md)
- [A portal outlived the savepoint that it started in](portal-outlives-savepoint.md)
- [A primary key that a restore had left with NULLs took more, and grouped wrongly](restored-key-took-more-nulls.md)
- [A primary whose clocks had all stopped answered stale](stopped-clock-kept-a-lease.md)
- [A read error that passed destroyed the last copy of a page](passing-read-error-destroys-page.md)
- [A refused restore rewound the live database's sequences](refused-restore-rewound-sequences.md)
- [A replaced machine took its name back](replaced-machine-took-its-name-back.md)
- [A replaced machine with a host name ended its successor](replaced-machine-kept-its-host-name.md)
- [A replica that got no log passed `/health/replica`](stale-replica-passed-its-health-check.md)
- [A replica that replaced its data gave its readers no conflict error](replaced-data-ends-readers-without-a-conflict.md)
- [A replica that was away over a switchover had to replace its data](switchover-dropped-an-absent-replicas-log.md)
- [A replica with no room answered no scan](full-replica-answers-no-scan.md)
- [A replica with no room kept every dropped table on the others](stalled-replica-keeps-dropped-tables.md)
- [A replica's position was behind a commit that it had shown](replay-position-behind-snapshot.md)
- [A reply that waited for another session's commit ignored cancels and timeouts](held-reply-ignores-cancel.md)
- [A reply that was withdrawn had still moved its slot](withdrawn-reply-still-consumes.md)
- [A reported setting showed a value that was not saved](setting-shows-unsaved-value.md)
- [A restore opened a new public schema to everyone, and refused definitions that name relations](restore-opened-public-and-missed-names.md)
- [A restore outgrew the memory, and the node could not be dumped](restore-outgrew-the-memory.md)
- [A restore to a later point ran into an earlier one's sequence values](later-restore-repeated-sequence-values.md)
- [A restore took a quiet spell for a jump of the clock](quiet-spell-taken-for-clock-jump.md)
- [A restored cluster took another's positions for its own](restores-shared-an-epoch.md)
- [A rollback on a full disk never ended](rollback-on-a-full-disk.md)
- [A rollback that needed a damaged page never ended](damaged-page-stopped-a-rollback.md)
- [A rollback to a savepoint let a schema change past an open writer](savepoint-drops-table-lock.md)
- [A row's queue stopped for good, with no holder](free-row-never-granted.md)
- [A schema change failed over a row that had been deleted](build-failed-on-a-deleted-row.md)
- [A schema change starved behind slow writers](schema-change-starves.md)
- [A schema change waited for the whole of a `pg_dump`](migration-waited-for-a-dump.md)
- [A second loss gave the same sequence values as the first](second-loss-repeated-sequence-values.md)
- [A second start on a disk with no room waited for room](second-start-without-a-reserve.md)
- [A shard that was copied before the first table had no catalog](shard-copy-without-catalog.md)
- [A short burst of resets stopped commits for 20 s](lost-answer-stalled-a-follower.md)
- [A short or missing log file was taken for the log's end](missing-log-taken-for-its-end.md)
- [A shrinking file called sound pages damaged](shrinking-called-a-sound-page-damaged.md)
- [A shrinking file made a passing read fault permanent](shrinking-copied-a-wrong-read.md)
- [A slot function in a correlated subquery dropped changes for good](volatile-function-rescanned.md)
- [A slot function that failed still consumed](failed-slot-function-consumes.md)
- [A slow parse could not be stopped](slow-scan-of-operators.md)
- [A sound dump's definitions could not be restored](dumped-definitions-could-not-be-restored.md)
- [A stale role setting locked its user out](stale-role-setting.md)
- [A start could wait for ever for a file of pages](start-waited-for-a-lock-without-limit.md)
- [A subquery tested only the first branch of a set operation](subquery-test-over-a-union.md)
- [A switchover cancelled a report on a replica that had just come back](switchover-cancels-a-returned-replicas-report.md)
- [A table with large pg_lsn keys lost its replica identity in the upgrade](upgrade-lost-replica-identity.md)
- [A temporary slot confirmed a lasting one of the same name](temporary-slot-eats-lasting-slot.md)
- [A test went on before the node that it paused had stopped](pause-that-had-not-begun.md)
- [A transaction's changes shared one position](changes-share-a-position.md)
- [A view's hidden rows showed through errors](hidden-rows-through-errors.md)
- [A volatile call before IN was made for each item](volatile-in-list.md)
- [A voter that was replaced while away got no log while etcd was down](replaced-voter-gets-no-log.md)
- [A waiting UPDATE or DELETE lost rows whose keys were renumbered](renumbered-rows.md)
- [A waiting UPDATE or MERGE beside a data-changing WITH ended the node](recheck-beside-with.md)
- [A write to a published table with large enums ended the primary](large-enum-ends-primary.md)
- [A writer that waited behind a schema change used the old types](waiting-writer-uses-old-types.md)
- [After `baton recover` from an old primary, lost payments were called committed](lost-payment-called-committed.md)
- [After `baton recover` with a remade record, archiving never began again](archive-never-resumed-after-recover.md)
- [After `baton recover`, `pg_xact_status` called lost payments committed](ids-were-given-again-after-a-loss.md)
- [After `baton recover`, `WAIT FOR LSN` succeeded for a lost commit](wait-for-a-lost-commit-succeeded.md)
- [After `baton recover`, sequences gave values again](sequences-repeated-after-a-loss.md)
- [After a dump and a restore, an outbox skipped rows](restored-dump-gave-old-ids-again.md)
- [After a failed undo a session could never roll back](rollback-refused-for-good.md)
- [After a gap in the archive, nothing later can be restored until the next backup](archive-gap-waits-for-a-backup.md)
- [After a lock wait, LATERAL with UNION ALL kept the old row](lateral-union-recheck.md)
- [After five restores, `CREATE TYPE` failed for good](restores-used-up-type-oids.md)
- [An archiver that could not work kept the work, and a paused one broke the archive](failing-archiver-kept-the-work.md)
- [An empty `--time`, `--position` or `--snapshot` was ignored](empty-option-was-ignored.md)
- [An enum parameter was read with newer labels than the snapshot's](enum-parameter-ignores-snapshot.md)
- [An etcd or two disks that went back opened the cluster without saved commits](old-record-elected-an-old-log.md)
- [An idle cursor kept a lost slot's log](idle-cursor-keeps-log.md)
- [An importer saw other columns than its exporter](export-after-newer-shape.md)
- [An index on a float's text made a row undeletable](float-text-index.md)
- [An index that a foreign key used could be made deferrable](referenced-index-became-deferrable.md)
- [An index that the upgrade made invalid let duplicates in, and dumps left it out](invalid-index-let-duplicates-in.md)
- [An insert waited for sessions that only locked the row](insert-waits-for-lockers.md)
- [An old snapshot read a view's old definition with its new grants and owner](old-view-with-new-rights.md)
- [An older writer's rows went to the table that used to have the name](write-lands-in-renamed-schema.md)
- [An update and then a delete of a new parent left orphans](update-hides-key-share-locks.md)
- [An upgrade that ran out of room kept every login out](upgrade-without-room-locked-everyone-out.md)
- [An upsert beside a data-changing WITH corrupted its row](upsert-beside-with.md)
- [An upsert that might assign a key locked the row too weakly](upsert-locked-a-key-weakly.md)
- [Any certificate of the authority could rewrite the cluster's record](any-certificate-rewrites-etcd.md)
- [Any role became a superuser when a dump was restored](role-setting-became-sql-on-restore.md)
- [MSK, vectors in arrays, and a variance's last decimal](three-corners-of-types.md)
- [array_fill took NULL for a length](array-fill.md)
- [Asking for a table's size under an ended snapshot ended the node](size-under-ended-snapshot.md)
- [`backup restore` aborted on a full disk](backup-restore-aborted-on-a-full-disk.md)
- [`backup take` copied a replica that was cut off](backup-of-a-cut-off-replica.md)
- [`baton check` hung on a full disk](check-hung-on-a-full-disk.md)
- [`baton init` and `baton up` overwrote the only key or password](init-and-up-overwrote-only-copies.md)
- [`baton recover` failed, and still took effect](recover-called-an-old-address.md)
- [`baton recover` failed, and the cluster opened all the same](recover-failed-and-the-cluster-opened.md)
- [`baton recover` gave up commits that a running node had](recover-ignored-running-replicas.md)
- [`baton recover` used a lost epoch's number again](recover-reused-an-epoch.md)
- [Baton's own data filled a disk for good](own-data-fills-the-disk.md)
- [BEGIN and SAVEPOINT waited, and a timeout then failed them](begin-and-savepoint-time-out.md)
- [BEGIN was dropped with a later statement that Baton refuses](begin-dropped-with-refused-statement.md)
- [Callers that proved nothing delayed a failover](strangers-delay-a-failover.md)
- [Cascades ran depth first](cascades-depth-first.md)
- [Changing a foreign key deadlocked with plain updates of its parent](child-change-deadlock.md)
- [Consumers took and kept memory outside the limit](consumers-keep-memory.md)
- [COPY in some encodings changed characters](copy-encodings-changed-characters.md)
- [COPY's key range gave away a key that was not granted](copy-range-revealed-a-key.md)
- [Copying a table back from a restored backup spoiled the live cluster's transaction IDs](copied-rows-spoiled-transaction-ids.md)
- [CREATE TABLE AS stored values in the wrong columns](create-table-as-mixes-shapes.md)
- [Damaged log cost a standalone node its last commits, or kept it shut](damaged-log-on-a-standalone-node.md)
- [Debian's hosts file kept a node unreachable](own-name-on-loopback.md)
- [`DROP TYPE ... CASCADE` let an orphan past a deferred foreign key](drop-type-let-orphans-commit.md)
- [Dump and restore changed stored generated values](dump-changed-generated-values.md)
- [Dumps and ALTER TABLE went wrong while an upgrade waited](postponed-upgrade-leaked-old-values.md)
- [Dumps with values that 0.2.0 had let past their limits did not restore](old-values-past-their-limits.md)
- [Duplicates under a deferred unique key came out of order](deferred-duplicates-order.md)
- [Every node ended when etcd started empty and was then restored](empty-then-restored-etcd-ended-nodes.md)
- [Execute on a SCROLL cursor gave no rows](execute-of-scroll-cursor.md)
- [FILTER did not guard an argument that is a subquery](filter-and-subquery-argument.md)
- [FOR KEY SHARE did not protect a unique column](key-share-unique-column.md)
- [FOR KEY SHARE gave the old row after a wait, or called a sound value damaged](key-share-old-row.md)
- [Free rows looked locked beside a large locker](free-rows-look-locked.md)
- [Full page servers refused no write, and then stopped reads](full-page-servers.md)
- [Functions that yielded took a node past its memory limit](functions-yielded-past-the-memory-limit.md)
- [gcd and lcm of numeric were refused](numeric-gcd.md)
- [Idle sessions keep old catalogs, past `memory` (open)](idle-sessions-keep-old-catalogs.md)
- [Idle sessions kept the stack of their deepest statement](idle-sessions-keep-deep-stacks.md)
- [In a cluster with no commit, voters ended if they started before the page servers](empty-cluster-needs-page-servers.md)
- [Indexes kept the results of functions that had been corrected](outdated-indexes-after-an-upgrade.md)
- [IS NULL ignored the fields of some rows](null-test-of-a-row.md)
- [LOCK on a view locked tables that it only names](view-lock-takes-named-tables.md)
- [LOCK TABLE gave other modes than those asked for](lock-table-modes.md)
- [`LOCK TABLE` on a view left its tables unlocked](lock-of-a-view-locked-nothing.md)
- [Making a slot waited outside the lock table](slot-creation-outside-lock-table.md)
- [Making or dropping a slot failed and took effect](failed-slot-command-takes-effect.md)
- [Many small batches under a foreign key got 53200](small-batches-exhaust-locks.md)
- [Memory that statements had freed took a node past its limit](allocator-keeps-freed-memory.md)
- [Code, new maps and background buffers were outside `memory`](uncounted-memory.md)
- [No PostgreSQL could subscribe to a table with a generated key](generated-key-cannot-be-subscribed.md)
- [No room was kept for a rollback after a crash](inherited-rollback-had-no-room.md)
- [Nothing showed that shards had too few copies](too-few-copies-not-shown.md)
- [Old dumps with a generated key did not restore](old-dump-with-generated-key.md)
- [ON CONFLICT DO NOTHING was refused too early beside a deferrable key](conflict-beside-deferrable-key.md)
- [One commit under a fast clock ruined restores by time](fast-clock-ruined-restore-by-time.md)
- [One damaged file blocked restores that did not need it](one-damaged-file-blocked-every-restore.md)
- [One damaged page kept a standalone node from opening](damaged-page-keeps-node-shut.md)
- [One damaged page kept its whole shard from being copied](damaged-page-kept-its-shard-from-being-copied.md)
- [One damaged page stopped all cleanup, or the rebuilding of every shard](damaged-page-stops-background-work.md)
- [One damaged page stopped every dump, `baton check` and its own table's drop](estimates-failed-on-a-damaged-page.md)
- [One flipped bit in a small file or a page map kept all data out of reach, and no check saw it](damaged-small-file-keeps-data-shut.md)
- [One large write drained the reserve, and still waited](large-write-drained-the-reserve.md)
- [One slow answer from etcd ended an operator's command](commands-give-up-on-a-slow-etcd.md)
- [One unreadable block and a DROP TABLE ended a node at every start](unreadable-block-stops-shrinking-node.md)
- [One view stopped every dump](one-view-stopped-every-dump.md)
- [One voter's restart during an outage shut the cluster, and cost every slot](restarted-voter-shuts-the-cluster.md)
- [Payments to a busy account starved under a foreign key](payers-starve.md)
- [`pg_blocking_pids` named one session twice](blocker-listed-twice.md)
- [Prepared literals and a data-changing WITH ran at other times than in PostgreSQL](literals-and-order-of-with.md)
- [Queries that began together were refused, though each fitted](queries-that-began-together-were-refused.md)
- [Queries that escaped the memory limit, or failed to spill](query-memory.md)
- [RANGE frames were wrong for infinite offsets over infinite keys](infinite-range-offsets.md)
- [Reads starved while sessions took turns at LOCK TABLE](reads-starve-behind-lock-table.md)
- [`recover` dropped commits that a replica had, if that had crashed too](recover-drops-a-crashed-replicas-commits.md)
- [Regular expressions knew only the classes of ASCII](regular-expression-classes.md)
- [Regular expressions misread characters given by number](regex-character-codes.md)
- [Regular expressions took a newline for `[^x]`, and a final sigma for a sigma](regex-lines-and-cases.md)
- [Reinstalled machines founded an empty cluster beside the real one](empty-cluster-founded-beside-the-real-one.md)
- [Renaming a publication made its streams skip commits](renamed-publication-skips-commits.md)
- [Renaming a publication skipped a backlog that 0.2.0 wrote](rename-skips-old-backlog.md)
- [`repeat` built a large result without a pause](repeat-held-its-worker.md)
- [Restore and COPY dropped a leading U+FEFF from a value](leading-byte-order-mark-was-dropped.md)
- [Restores that finished together started their sequences together](simultaneous-restores-missed-each-other.md)
- [Restoring a dump of PostgreSQL needed the owner of public](restore-needed-owner-of-public.md)
- [Restoring etcd under a running cluster made two primaries](restored-etcd-made-two-primaries.md)
- [Schema changes that waited acted on the table that used to have the name](ddl-acts-on-a-name-that-has-moved.md)
- [`SET (a, b) = ROW(t.*)` was a syntax error](set-from-row-star.md)
- [SET DEFAULT refused a parent that the statement had put back](set-default-refused-a-returned-parent.md)
- [Setting transaction_timeout inside a transaction did nothing to it](transaction-timeout-set-inside.md)
- [Settings escaped the memory limit](settings-escape-memory-limit.md)
- [Shared plans used up the memory for statements](shared-plans-fill-memory.md)
- [SIGHUP accepted a key that everyone could read](reload-takes-a-readable-key.md)
- [SKIP LOCKED took memory for every row that it passed](skip-locked-takes-memory.md)
- [Some statements ignored cancel and held up their worker](calls-that-hold-their-worker.md)
- [Some stored values could not be dumped or restored](stored-values-could-not-be-dumped.md)
- [System views answered with nothing, zero or a wrong value](system-views-answer-with-nothing.md)
- [The brake on passwords delayed honest clients, and could be outrun](password-brake-delays-neighbours.md)
- [The definitions of tables escaped the memory limit](tables-escape-memory-limit.md)
- [The first superuser's password could differ from node to node](superuser-password-differs-by-node.md)
- [The history checker excused every 40001 on a node that replaced its data](checker-excused-any-replaced-data.md)
- [The metrics stayed 0 while a node could not archive](metrics-missed-a-failing-archiver.md)
- [The old process of a replaced voter still counted](a-voter-was-only-a-name.md)
- [The reserve went to whatever had filled the disk](reserve-was-given-up-at-once.md)
- [The search for a stranded transaction's rows stopped at a damaged leaf](late-rollback-stopped-at-a-damaged-leaf.md)
- [The stream printed a regclass value with the consumer's newest catalog](stream-gives-newer-object-name.md)
- [The stream sent an enum's old label, or one that it could not decode](stream-enum-labels.md)
- [The upgrade copied a table in which no value changed](upgrade-copies-unchanged-table.md)
- [The upgrade orphaned rows under a NOT VALID key, and missed a corrected function](upgrade-missed-keys-and-functions.md)
- [ThreadSanitizer ended a node that archived its log](archiver-thread-exit-race.md)
- [Through pgbouncer, a saved commit was answered with an error](pooler-answers-a-saved-commit-with-an-error.md)
- [Time zones that clients made up were kept for good](made-up-time-zones-are-kept.md)
- [`to_char` printed an offset for a zone that has a name](fixed-zone-loses-its-name.md)
- [Transaction IDs leapt by billions when etcd's record was made again](ids-leapt-with-a-new-record.md)
- [Trial restores used up the margin between two restores' sequences](trials-used-up-the-sequence-margin.md)
- [Two consumers shared a slot after a switchover or a cut](two-consumers-share-a-slot.md)
- [Two dumps spoiled one folder](two-dumps-spoiled-one-folder.md)
- [Two functions gave positions without the jump](positions-without-the-jump.md)
- [Two histories with one epoch's number were taken for one](reused-epoch-joins-two-histories.md)
- [Two ordinary queries never ended](queries-that-never-end.md)
- [Two voters with the same damaged record shut the cluster](two-damaged-voters-shut-the-cluster.md)
- [Under REPEATABLE READ a cascade or a deferred check hid a row of the snapshot](cascade-hides-snapshot-row.md)
- [Under REPEATABLE READ a child was stored against another parent](child-of-another-parent.md)
- [Under REPEATABLE READ a transaction missed a row that it had inserted](own-row-vanishes.md)
- [Volatile calls that PostgreSQL repeats were made once](repeated-volatile-calls.md)
- [Voters that were put back with their memory went on as if nothing had happened](voters-put-back-with-their-memory.md)
- [Waiters for a row were served out of order](waiters-out-of-order.md)
- [While etcd was down, a voter stayed uncounted and a damaged primary kept stalling](voter-uncounted-while-etcd-was-down.md)
- [With `hostaddr`, `baton check` checked one machine under every name](hostaddr-stood-for-every-node.md)
- [With many memberships, each schema change stopped every session](memberships-freeze-each-schema-change.md)
- [With no room at all, a drop freed nothing and a start could hang](no-room-at-all.md)
- [With no room at all, one schema change stopped every login and read](unsaved-schema-change-stops-reads.md)
- [With slow name look-ups, a failover never ended](slow-name-lookups-stop-failover.md)
- [Without its mount, a node archived to its own disk](archive-went-under-an-empty-mount-point.md)
