# Page servers and repair: one way to get a page that a node lacks

Three needs looked separate: repairing a damaged page, filling the cache of a node that stores
nothing, and rebuilding a lost server's share. Each is a page that must come from a peer while this
node's replay goes on, so there is one mechanism (`pages/borrower.h`), and the three differ only in
why the page is *lacking*. Current figures are in [docs/performance.md](../docs/performance.md#page-servers).

## Choices made on paper

- **Not a remote `PageStore::read`.** That was the plan, but it holds the frame's latch for the whole
  fetch. Replay would wait for that latch while the fetch waited for replay to catch up with a copy
  that is ahead. So the page stays outside the pool until it is level, and replay queues its records.
- **Queue records rather than fetch again.** Throwing a copy away when replay has skipped a record for
  it meanwhile is simpler, but a page that changes more often than once a round trip never arrives.
- **The position to ask for comes from a hashed table** of each page's last change, not the node's
  newest position. The newest would make every read wait for the log to reach a page server.
- **A damaged page's checksum is spoilt in the map.** Replay skips the page until it is repaired, and
  checkpoints go on. A read error that passed would otherwise bring the page back without those records.
- **Log is kept by not checkpointing.** A node without pages commits no checkpoint beyond a page
  server's durable log. A separate hold would have needed to survive restarts and to travel with
  folder copies, and a checkpoint already does both. The price is a longer start while a server is away.
- **Up to a server's durable log, not its checkpoint.** The server keeps the rest itself. Its
  checkpoint is over 1 GiB behind, which every new replica would have had to copy.
- **A new server holds everything,** since every shard is empty where the log starts, and is then
  told what to drop. So a new cluster needs no list of first servers.
- **No cache on local disk.** The test machines have more memory than free disk. It was not built.

## What a failing read broke

Reads of a page used to fail only for damage, which ended in a recopy. Making failure routine showed
three places that assumed otherwise, found by reading. A merge latched its page map after its first
edit, and would have stopped the node. A version reservation advanced its lane before latching, and
the gap would have hidden later versions from rollback. And a rollback could throw from a destructor;
it now hands its transaction to the background.

I removed each of the borrower's first three protections once: the queue, the wait for replay, and the
wait for a record's other pages. Each time exactly the matching test in `borrowing_test.cpp` failed.

## What the measurements changed

On virtual machines whose network runs through a tunnel on their own cores.

- **Fan-out.** The first 10 GB load logged 41 MB/s with every machine idle but one: a two-core page
  server that relayed to eight others at 186 MB/s. The primary keeps pace with its page servers, so
  that one set the speed. Making two children a preference (`e66e449`) changed nothing: one server
  had eight again, and I did not trace why. With two as a limit, the 100 GB load logged 75 MB/s.
- **A new replica took 9 and 17 s at 1 GB, and 1.3 and 1.6 s at 10 GB.** At the small size a page
  server still had the whole log, so the replica was sent there to replay it all. It now asks for a
  checkpoint whenever it is more than 128 MiB behind, and took 1.4 and 2.6 s at 1 GB.
- **Packets, not pages.** A replica that scanned from page servers spent half its two cores in the
  kernel and 2% in LZ4. Each leaf asked for one more page, and each answer went alone. I had meant to
  send stored pages without compressing them again, and dropped that when I saw the profile. Scans now
  ask for up to 64 leaves at a time, up to 192 ahead, and a lender gathers answers for up to 0.3 ms.
- **Failing at once when a shard has long been away** was built and removed. A test restarted the
  servers, saw them serve, and got the error from a replica that had yet to read their new addresses
  from etcd. Every loan now waits its 5 s, and a status leaves out what needs pages instead.
- **Batching, measured at 10 GB** (before, then after): index build 60 and 36 s, dump 101 and 64 s, `check.sql` 393 and 349 s,
  reports 370 to 410 and 430 to 960 a second on a replica. Writes from 64 clients fell from 10,200 to
  8,600 a second. The later build also fetches pipelines' rows first, and these are single runs, so I
  do not know whether gathering answers is what cost that.
- **The hot lock.** I had put off fetching a pipeline's rows before its first lock, expecting the
  network to be the limit. At 100 GB, 256 writers made 8,800 transactions a second with p50 9 ms and
  p99 560 ms, which is a queue for the hottest account. With the look-ahead they made 11,200, with
  p99 68 ms, on another eight-core machine.
- **Mirrored pairs.** Giving each shard to the emptiest servers made pairs with the same shards. When
  one was lost, its twin ran at 92% CPU and sent 82 MB/s while the other ten sent 9 to 17, and the
  dump and the rebuild both waited for it. The planner now also counts what two servers have in
  common. The price: with two copies, losing any two servers loses data, where before only a pair did.
  The new placement has been tested, but not timed.
- **The planner's sample.** Restarted replicas answered nothing for two minutes of the night. A first
  plan read 1,300 pages one after another, 3.4 and 2.9 s for two reports on quiet page servers.
  Fetching the sample a level at a time made that 1.0 and 0.24 s. I did not repeat the night.

## Page servers or full copies

At 1 GB, where everything is cached, they are level. At 10 GB with 4 GB nodes, full copies made twice
the writes and two to three times the reports, since a miss is a local read. Page servers took 21 GB
of disk where five full copies took 69, and a new replica answered in under a second, not in minutes.
So full copies stay the default.
