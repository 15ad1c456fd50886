# Dense pages, and their size

## Problem

An account with its transfer and index entry took 232 bytes on disk. LZ4 saw slots, gaps and 26-byte stamps, and each page was
then rounded up to 4 KiB blocks. The target was 140.

Short stamps in memory had [already been rejected](cache-pressure.md), since a first update would split every full leaf. So only
the stored form changes, and a page in memory is as it was. That also keeps version 1's log records valid, and makes the upgrade
a rewrite of the maps alone.

## Layout and compression

Leaves of the night's tables, stored in 512-byte sectors. Each cell is accounts, transfers, index.

| | Bytes a row | Packing a page, µs | Unpacking, µs |
|---|---|---|---|
| LZ4 of the page | 119, 47.5, 22.3 | 23, 16, 11 | 4.3, 4.1, 4.9 |
| zstd level 1 of the page | 89, 31, 9.3 | 52, 52, 24 | 16, 17, 10 |
| **Byte columns, and LZ4 of the rest** | 99.6, 27.9, 5.6 | 25, 11, 6 | 4.0, 3.2, 1.9 |
| The same in whole 4 KiB blocks | 101, 50, 15 | | |

zstd is 3% smaller in all, and would add 12 µs to a miss that should cost 20. Byte columns need no schema: the nth byte of each
entry forms a column, which is constant, sparse, nibbles or bytes. A shared key prefix and an untouched stamp then cost nothing.
What remains of an account is mostly its text.

Sectors matter as much as the codec for small pages. An index leaf packs to under 2 KiB, so pages that are written together now
share blocks.

After a load the folder's pages take 5,250 MB where they took 9,293: 131 bytes an account. One load gave 5,610 MB.

Packing gained little speed by itself: 24,956 commits a second without it, and 25,303 and 31,060 with it. The primary is limited
by CPU for each request and not by bytes.

## Page size

`a420d57` fills leaves only to 4 or 8 KiB. That gives the disk traffic and unpacking of a small page, but each still takes a
16 KiB frame, so it understates what small pages would gain from the cache. Scans were not timed.

| Leaves filled to | Zipfian commits a second | On disk |
|---|---|---|
| 4 KiB | 31,000 | 7,657 MB |
| 8 KiB | 26,000 | 5,879 MB |
| **16 KiB** | 31,000 | 5,253 MB |

The speeds are within these machines' noise, and the sizes are not. A miss costs about the same whatever its size, since most of
it is the request. 16 KiB stays: it is the smallest on disk, a scan needs the fewest requests, and the largest key and value
still fit.
