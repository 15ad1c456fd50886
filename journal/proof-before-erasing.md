# A node erases its data only where its history is proved

## The problem

Voters that are all put back with their memory write a second history under the same epoch and nonce. Only the log's running checksum
[tells the two apart](bugs/voters-put-back-with-their-memory.md), and it was forgotten with the log. An unknown checksum then passed for agreement:

- A replica that came back after the primary had recycled that log was copied over, with the only copy of the first history.
- So was a node whose folder did not open, even with the log at hand, since it sent no history at all.
- An [incremental backup](bugs/incremental-backup-of-another-history.md) shared the pages of the other history.

Each was first read from the code, and then shown on 0.5.0 by `tests/cluster/test_histories_out_of_reach.py`, which forges the second history.
The decision was also spread over two functions of `Following` and one of `rescue`, among their socket calls, where no simulation reached it.

## What is known of log that is gone

A checksum proves all of its epoch before it, and nothing after. So to prove any end that a replica may have, the primary would need one for every record that it ever wrote.

| Option | |
|---|---|
| Set aside the data of every replica that was long away | Needs twice its room, leaves that to an operator each time, and ends the patching of old pages by a copy |
| Every segment's mark, in the control file | That is written each second. At 10 MB/s it would grow by about 700 kB a day |
| The same in a file of its own | A megabyte for each terabyte of log, but a new format that copies must carry in many chunks |
| **Marks that grow sparser with age, and a few pinned ones** | Under 4,000 marks after 16 TB, in the form that the control file has. Not measured |

Every segment's mark stays for 8 GB, and then 256 for each doubling of the distance. They are chosen by the segment's number, so a shorter log has all that a longer one keeps.
The last 256 pinned marks stay too. A node pins the end of each backup that it gives. A primary pins where a member last reported, when it stops keeping log for it.
From cluster version 6 a copy inherits its source's marks, so a new voter can judge an old replica.

## The rule

`fate_of` in `src/cluster/recovery/fate.h` is a pure function, and every way to a copy goes through it.

| The facts | Its data |
|---|---|
| `baton recover` gave its commits up, or its rows differ | Is set aside whole |
| It has saved log that the other lacks, or a checksum differs | Stays, and the node is stranded |
| The checksums agree up to its end | May be erased |
| They agree up to a point, and it has its log from there | May be erased, but those segments are kept |
| They agree only up to a point before its oldest log | Is set aside whole, and without room the node waits |

The last row takes a primary that has no near mark. That is one of 0.5.0, or one that took over after the replica left and has since written some 64 GB.
For a replica that left just after its copy, and so has only a segment of log, it is 8 GB. Sending the pinned marks to every voter would mend that, and is not built.
To erase there would be right nearly always, but nothing shows when it is not.

Under 0.5.0 that is for good. Take two pasts. In one, the replica's log is a prefix of the cluster's. In the other, the voters went back and wrote another commit in place of
one of the replica's, and its rows have been changed since. The replica's folder is the same in both. So is the primary's, once it has recycled that log and kept no checksum of it.
Comparing pages cannot tell them apart either. So the upgrade asks that replicas catch up first.

## Wrong guesses

- That a replica's log always reaches back to a segment's mark. [After a copy it did not](bugs/copied-replica-could-not-prove-its-history.md).
- That the checksum was known wherever the log was kept. A hold in the middle of a segment let the mark at its start go, and that is how a primary keeps log for an absent replica.
- That two histories part where their epochs do. The seeded test of `fate_of` found a primary that was put back with its memory and began another epoch later. A stranded node now
  asks for the checksum there, and without proof takes the start of that epoch.

## What stays

Kept segments have the commits' bytes, but no command reads them: a physical log means nothing without the pages before it. They matter only if all voters went back
with their memory, within the stretch after the last mark that agrees.
