# After `baton recover` with a remade record, archiving never began again

**Found by** an independent tester (a model).

**How it showed.** After two voters' disks and etcd were lost under load, every node said for good that the folder
"lacks the log that has been archived". Later commits were not archived.

**Cause.** Such a recovery puts the last second of log in doubt, and gives its positions new numbers. The lost slot's
position was then numbered far beyond the archive's head, which looked like an empty mount point. Two earlier fixes met
here.

**Fix.** The archiver numbers a slot's position as it was numbered when it was archived, or takes the start of the
doubt.

**Test.** `test_archiving_goes_on_when_a_recovery_puts_archived_log_in_doubt`. A first version that kept all three disks
passed without the fix.

**Cost.** None.
