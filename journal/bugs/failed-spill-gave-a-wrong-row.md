# A failed spill gave a wrong row

**Found** by a review against `sync_file_range(2)`, which reports ENOSPC as well as EIO. Only EIO was an error, and the pages were then dropped
from the cache. With a preloaded library that failed one wait and zeroed 4 kB, a 190 MB materialized CTE gave one wrong row.

**Cause.** Trusting the kernel to report a loss. Most temporary files are never synced at all, so for them it never does.

| Option | |
|---|---|
| Throw on every error | Done, but it covers only files that are large enough to be written behind |
| A checksum in `SpillFile`'s extents | It misses the keys of bulk row locks, which use `TemporaryFile` directly. A lost page there lets a second transaction take a locked row |
| A checksum for each 4 kB of the file | Appends from several cores share pages, so each would need a lock and a rewrite |
| **`TemporaryFile` moves only whole blocks, each followed by its checksum** | Chosen. There is no other way in or out. The checksum covers the block's place and a salt of the file, so a hole or a stale block fails too |

Three readers took part of what they had appended: an exchange's parts, a spilled set's blocks and a lock bucket's records. Each now writes those as
separate blocks, still in one system call. A lock bucket holds 128 keys where it held 170.

**Tests.** `tests/e2e/test_damaged_spill.py` fails on 0.3.0 with and without the reported error. `tests/io/temporary_file_test.cpp` changes every byte.
