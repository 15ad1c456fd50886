# Voters that were put back with their memory went on as if nothing had happened

**Found by** a model, reading the code. It has not been run on virtual machines.

**How it showed.** If all three voters are put back to snapshots that include their memory, they go on in the old epoch, without the commits since. The primary then wrote
its lower position over the note in etcd, which was the one sign of the loss.

**Cause.** Every guard against a disk that went back runs when a process starts, and these processes do not start.

**Fix.** Only an epoch's primary writes notes of that epoch. So it reads the note before each write, and ends if that is later than any which it remembers. The note
then keeps the voters from electing, and `baton recover` takes what a running replica has.

That works only if etcd did not go back too, and the primary may answer for up to a second first. If etcd did, the voters and etcd are in
a state that they really were in, and hear only what they could have heard then. So nothing among them can tell it from a pause, and the commits were on no other disk that they waited for. Clocks cannot tell either.
A client's position is only a number, which the second history also reaches. But other nodes can tell, and at first did not: once the primary's
log was longer, a replica added the second history to the first, since both have one epoch and one nonce.

**Second fix.** The log has a running checksum of each epoch's frames, each of which has its own record's checksum. The writer extends it with every batch.
The control file keeps it at the saved position and at each segment's first record, and a copy of a folder carries it. It is compared wherever two logs meet:

| Where | At |
|---|---|
| A follower and the primary | The end of what they share, before any cut or copy, and again when it has caught up |
| A follower and a relay | The follower's end, once the relay's log has got there |
| `baton recover` | The start of the donor's log |
| A borrowed page | The newest position that both have |
| A token | The snapshot's position |

| Option that lost | Why |
|---|---|
| Compare the last 64 KiB | No state to keep, but a load that is run again writes the same records at the same positions |
| A random record every second | It misses the rest of that second, and a restored machine may draw the same numbers |
| A checksum of bytes, in fixed blocks | A copied log starts inside a block, and every payload would be read twice |
| A node that differs ends its sessions | Built, and a test showed that operators read the lost commits there. It refuses `WAIT FOR LSN` instead |

Nothing is compared where either log is gone or damaged. A node that has once differed remembers that in a `stranded` file.

**Test.** `tests/cluster/test_restored_memory.py`, which moves etcd ahead of the primary, and forges a second history in the log of a voter, a replica and a page server.
All four of those cases failed before. Also `tests/log/checksums_test.cpp`, and one test each in `relay_test.cpp` and `borrowing_test.cpp`.

**Cost.** One more read of etcd a second, on the primary, and one pass over the frames of each batch. Not measured.
