# An emptied piece of archived log raised no alarm

**Found by** an independent tester (a model), as a lead.

**How it showed.** No restore could pass that piece, and the alarm stayed at 0 until the next day's backup.

**Cause.** The node judged the folder by the names of its files.

**Fix.** An empty file counts as missing. Each look also reads the next 16 MB of what a restore of the newest commits needs, round
and round. A bad file raises the alarm and makes a full backup due.

Reading each piece back once would miss later damage. Remembering every file's size and time would need all of a day's log read
after each restart.

**Test.** `test_a_backup_that_a_damaged_file_has_spoilt_is_replaced`, in tests/e2e/test_prunes_and_alarms.py.

**Cost.** Up to 23 GB of reads a day. In a larger archive, damage that leaves a file some bytes may first be found by `verify` or
by the next backup.
