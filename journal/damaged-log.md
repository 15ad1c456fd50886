# Telling damaged log from its end, and mending it

Three faults were reproduced with one flipped bit each. A standalone node opened with 2,500 of 50,000
rows, because only the control file's note, up to a second old, told damage from a torn write. A page
server erased the only copy of its pages. A primary sent a bad record to a replica for ever.

## Where the log ends

| Way to prove that a gap is damage | Damage that still passes for a torn write | Cost |
|---|---|---|
| The note in the control file | The last second | None |
| Valid records further on than one write can reach | The last 1.25 MiB, which is hours of a quiet log | A search at each start |
| A second write with each sync, to a fixed place | The last write | About twice the sync. Not tried |
| **A seal in the padding of each write** | The last write | Hashing 24 bytes, and one more block in 1 write of 170 |
| **The seal again, after 5 ms of idleness** | The last write, if the crash came within 5 ms | One unsynced block for each pause |

All but the third are used. The search remains for folders that have no seal, and for a seal that is
damaged too. It looks for three possible frames in a row before it hashes anything, since a recycled
segment is full of bytes that could start a record.

Working out the reach showed an older mistake. A write can start inside a record, so valid records can
lie up to 1.25 MiB past the first invalid one, and opening zeroed only 1 MiB.

## What to do about it

Handing over does not cure a primary with a bad record: the replica that needs the record cannot catch
up, and without it nobody can be elected. Copying the folder does not cure a page server, whose pages
are not in the copy. Both need the record itself, and saved log is the same on every node whose history
agrees, so a node now asks the voters for it and writes it in place.

A node that can be copied is still replaced afterwards, but only when the other two voters have all
that is saved. Before, a damaged voter emptied its folder as soon as any primary answered, even when it
held the only second copy.
