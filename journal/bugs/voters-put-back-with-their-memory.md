# Voters that were put back with their memory went on as if nothing had happened

**Found by** a model, reading the code. It has not been run on virtual machines.

**How it showed.** If all three voters are put back to snapshots that include their memory, they go on in the old epoch, without the commits since. The primary then wrote
its lower position over the note in etcd, which was the one sign of the loss.

**Cause.** Every guard against a disk that went back runs when a process starts, and these processes do not start.

**Fix.** Only an epoch's primary writes notes of that epoch. So it reads the note before each write, and ends if that is later than any which it remembers. The note
then keeps the voters from electing, and `baton recover` takes what a running replica has.

That works only if etcd did not go back too, and the primary may answer for up to a second first. If etcd did, the voters and etcd are in
a state that they really were in, and hear only what they could have heard then. So nothing among them can tell it from a pause, and the commits were on no other disk that they waited for. Clocks cannot tell either.
What is left is outside them:

- A replica with the later commits refuses the primary while that one's log is shorter. Once it is longer, the replica cannot tell the two histories apart, since they share epoch and nonce. A
  checksum of the log, compared at each connection, would show it. That is not built: it would change how every follower connects, and no test here can put a process back.
- A client's position is only a number, which the second history also reaches.

**Test.** `tests/cluster/test_restored_memory.py`, which moves etcd ahead of the primary.

**Cost.** One more read of etcd a second, on the primary.
