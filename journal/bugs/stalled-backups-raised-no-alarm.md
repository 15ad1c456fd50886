# Backups stalled with no alarm

**Found by** an independent tester (a model), as a lead: no backup for two and a half minutes, and no alarm. That run was not kept, so it is not known which cause it met.

**How it showed.** With a store that took a backup's pages and never answered, the alarm stayed off for the two minutes that the test waits. It also stayed off on a node
that had just started, however old the newest backup was.

**Cause.** There were three.

- The time spent copying always counted as progress. So did each retry of a silent request, and each renewal of the lock.
- Failures and waits were counted in memory. A backup that ends with its node is no failure, so restarts could put every backup off for good.
- The next look at the folder came after twenty times as long as the last had taken, or four times if the lock was taken. One silent request made that minutes. This one was only read.

**Fix.** Only pages from a node, and bytes that a request had not moved before, count as headway. The alarm also goes by the folder: it is on once the newest backup began over twice
`backup_interval` and a minute ago. The pause goes by the quicker of the last two looks.

A limit on the time for one part was set aside, since a slow link that works would pass it.

**Test.** `tests/e2e/test_stalled_backups.py`.

**Cost.** The alarm is on after a cluster has been down for two intervals, until its next backup, and at times if backups take longer than their interval.
If only the pages stall, while a busy cluster's log is still being stored, only the backup's age raises it.
