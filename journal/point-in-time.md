# Recovery to a point in time

A mistaken DELETE lost everything since the last dump. The parts for more were there: a folder copy that
always recovers, saved log that is the same on every node, and slots. Nothing here was chosen by timing.

| Who keeps the log for the archive | |
|---|---|
| The archiving node, by a hold | It is gone when that node is, and a failover may then leave a gap |
| An archiver that joins as a replica | Its lease ends after 60 s, and it would count in the relay tree |
| **A slot** | Every node keeps it, it has a limit, and its claim picks one archiver among several |

Moving a slot writes a record, which is then archived, which moves the slot. So it moves only once a
megabyte has passed, and a successor takes the exact place from the archive's head.

The head exists because a list of pieces cannot show that its last ones are missing. For the same reason a
backup notes whether there was an archive at all, and a time is refused unless a later commit is found.

Files are named by the numbers that clients see ([positions after a loss](positions-after-a-loss.md)), so log
from after `baton recover` can never be joined to log that it gave up.

A restore could have written a record into etcd, but then it needs the new cluster's settings and a running
etcd, and `baton up` has neither before it starts. Instead the folder has no identity, and the first election
picks it as the best log. It refuses any cluster that has had an election.

A backup from page servers was left out. Their pages are not in the folder copy, and would have to be listed
and fetched shard by shard.
