# One policy for a disk's room

## Problem

Four predicates on the disk, in five layers, said how full it was, and each caller decided for itself what that forbade. Three outages on a full disk were left.

## The policy

`io/fullness.h` has one ordered level, from a pure function, and a table of what each kind of use may do. A caller names its use, and not a level. No threshold changed.

The hope had been that this would end the outages by itself. It ended none, and each needed a fix of its own.

| Outage | Fix |
|---|---|
| A second start with no room | [The reserve is taken back](bugs/second-start-without-a-reserve.md) |
| Others appended between a schema change's look at the log and its commit | The commit is appended only if it ends within the log's present file, in the same step |
| One of two page servers was filled by a table that had since been dropped | Below |

To wait for the log's next file before every schema change, and not only on a full disk, would close the last gap: 64 MiB that vanish within that step, near a file's end. It was
written and taken out again, since beside a load the log's writer may never be in the newest file, and the change would starve with its locks held. [Holding writers back](bugs/schema-change-outruns-a-slow-log.md) later solved that.

## A page server that cannot reach the drop

| Option | Verdict |
|---|---|
| Give the folder up, as with three copies | It [lost a page](bugs/full-server-erased-the-last-good-page.md) once |
| The same, after the other server has read all its pages from disk | For hours there is one copy of everything |
| Borrow the map of free pages, and erase those that the log frees later | Built in 707724ec, and taken out. No live page loses a copy. They are holes until replay frees them, which restarts and lending already understand |

In the test it erased 18,757 pages, had room 0.6 s later, and caught up. A dropped table's root is freed without being rewritten, so it is fetched again as a damaged page would be.

A reader then found three faults, none of which was run. It erased before its own log had the drop, so `baton recover` from older voters could bring back a table with holes.
An erased root that replay never rewrites could stay a hole, and block backups and trimming. And a backup could read a newly erased page as blank, which it now refuses.

Two more were weighed, and not built. To refuse writes as soon as either server is full would keep it from filling, but turns a lost spare into an outage for clients.
To store freed pages as blanks with a later position needs no list of holes, which fits the disk's last megabytes only up to about 2 GB of pages. But a blank that is ahead of its own log
reads as an empty leaf if that log is ever given up. So this one stays a known issue: clients go on, and an operator adds room.

Reserving room beforehand does not help here, as it does for [a recovery](bugs/start-on-a-full-disk-sometimes-hangs.md). The table and its log can each be any size, so a reserve only moves the
point at which the server sticks. Whatever gets it past that point must erase something ahead of its own log. The runbook's way out was run: with a third server added, the full one gave up
22 shards and was level in 7 s. One of three servers with two copies was level 12 s after the drop, with no help.

## Giving a folder up

A store cannot close while its writes wait for room. So once a folder was given up, such a write was dropped and returned as if it had written, and nine places had to know that.

| Option | |
|---|---|
| Fail those writes | The log's writer and the checkpointer must end without stopping the node, while others wait for them. That is a second way to shut down, for the rarest path |
| Cut the open files short, which makes room | Readers find damage, and report it |
| **Mark the folder, and start the process afresh by `execv`** | Every start is a recovery already. It lost its sessions and its vote either way |

In the test the node was following again 0.2 s later. A start now empties such a folder before it writes anything. Before, a node that was killed just then had to find room for a new mark first.

## What is still open

These were read again, and no code was tried for them.

| Fault | Why it stays |
|---|---|
| One of two page servers cannot reach a drop | It could hold its checkpoint still, and replay on while borrowing the pages that it cannot store. Its old pages and its log would remain a whole copy. But that helps only if the log up to the drop fits, and giving up log or pages first is what lost data before |
| Another program keeps taking every free byte | Room that the reserve gives up is anyone's. Only small files that are rewritten in place would end that, which changes how each survives a crash |
