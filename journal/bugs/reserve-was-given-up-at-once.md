# The reserve went to whatever had filled the disk

**Found by** `test_a_drop_gives_room_on_a_disk_with_none_at_all`, which failed once on a loaded machine.

**How it showed**: On a wholly full disk `DROP TABLE` gave no room back, and the node waited for ever to write `log/control.new`.

**Cause**: The first write that found no room, here the log's note of its end, gave up the whole megabyte of the reserve and used 8 kB.
The program that was filling the disk took the rest, so nothing was left for the checkpoint that frees a table.

**Fix**: A write draws 16 kB at a time and tries again at once, so little is left over for others. That holds for every write that
waits for room: the control file, the checkpoint, the maps and the list of shards. Reusing the old file as the next draft would have served only the small files.

**Test**: The same test, which now fills the disk again after the first draw.

**Cost**: None. A program that goes on taking every free byte can still use the reserve up, after about sixty such writes, and would take a dropped table's room too.
