# A hung backup volume took former primaries out of the cluster

**Found by** an independent tester (a model).

**How it showed.** While `archive_dir` hung, each node that stopped leading stayed untrusted, and the second
switchover left no primary. Status said nothing of the archive.

**Cause.** Such a node reopens its store, which waited for the archiver's thread, which was inside a call on
the folder.

**Fix.** Those calls run on a thread that owns what it uses and can be left behind. After 10 s the archiver
reports the folder and gives the work up, and a stop waits half a second. A late write is no different from
one by a paused archiver.

**Test.** `test_an_archive_that_hangs_holds_up_no_change_of_primary`, in tests/e2e/test_backup.py.

**Cost.** A few short threads a second on each archiving node, and one that stays for each reopening while the
folder hangs. Not measured.
