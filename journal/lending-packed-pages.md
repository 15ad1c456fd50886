# Lending pages as they are stored

## Problem

In the night at 100 GB the page servers used 10 cores, half of that to pack pages which they had unpacked. Each miss had a blocking thread to itself.

## What was built

- A page server keeps leaves packed, and sends those bytes with their overlay. The borrower keeps them as they came.
- A whole page, as after a load, is packed at its first loan and stays so.
- The connection's thread sends its own answers. Misses go to readers in batches of 32, so neighbours are one request.
- After a start the server reads its pages into memory, in order.

A cache of stored bytes inside the lender was not built. It would compete with the pool for memory, and hold a changed page twice.

CPU of both page servers, with 8 million accounts and 700 MB each, on four cores of a loaded machine. Single runs of 8 s, so trust only large ratios.
The new server also caches all its pages in that memory, which the old one could not.

| µs of the servers' CPU, for each | f62dace | Now |
|---|---|---|
| Write transaction | 208 | 46 |
| Statement report | 215 | 38 |
| Loan in a range summary | 86, with merging | 17 with some merging, and about 7 in the connection's thread |

At a tenth of the size on 32 cores, the two servers took 3.0 cores beside 20,000 writes, 9,900 reports and 471 MB of dump a second. The replicas
were then the limit. That run came before the last changes here, and the changes were not timed one by one.

[Rows and columns](lending-rows-and-columns.md) came next.
