# Full page servers refused no write, and then stopped reads

**Found by** an independent tester (a model).

**How it showed.** Inserts were acknowledged after every page server had said that it was full. Reads and `DROP TABLE`
then failed with 58030.

**Cause.** The primary looked only at the voters' disks, which hold no pages in such a cluster, and could run 256 MiB
ahead of a page server.

**Fix.** Page servers and voters report their room, and how much more log it is enough for. Writes are refused when
every copy of some shard is full. Until then the primary stays within what the roomiest copy can take, since a report
alone comes too late for a fast load. A page server stops copying shards before they would fill it,
and they go to another.

**Test.** `tests/cluster/test_room.py`: `test_writes_are_refused_while_every_page_server_is_full` and
`test_a_load_is_refused_before_it_takes_the_last_room_of_others`.

**Cost.** Four more numbers in each beacon and each page server's report. Near a full disk, writes are held to 8 MiB for
each report. Speed was not measured.
