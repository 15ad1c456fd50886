# What the fixes of 0.7.0 cost

## The night on disk

`bench/run_night.py --size 100gb-on-disk --seconds 90`, on a 32-core EPYC that ran nothing else. 0.6.0 loaded the data, and the two programs then ran on it in turn, with the newer driver.
So the cluster stayed at version 6, and each run had more rows to report than the one before. Payments and sampled reports were checked, and were right. The books and the dump's rows were not.

The newer code is 83b5b48f. It has the cheaper reads that followed 0.6.0, and most fixes, but not yet those of memory and of handovers.

| In the order run | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
|---|---|---|---|---|---|---|
| Cores that the host took | 0.2 | 0.6 | 0.1 | 0.0 | 0.0 | 0.1 |
| Commits a second | 39,998 | 39,933 | 39,958 | 39,998 | 39,973 | 39,954 |
| p99 by minute, without the first 2 s, ms | **572**, 15 | **148, 36** | 16, 17 | 11, 15 | **185**, 16 | 12, 17 |
| The primary's µs for a transaction | 145.2 | 150.6 | 141.6 | 146.1 | 138.7 | 148.8 |
| Reports a second | 31,242 | 28,620 | 29,228 | 32,375 | 26,596 | 27,492 |
| Their p99, ms | 151 | 161 | 163 | 162 | 224 | 169 |
| Reads from the disk a second | 5,724 | 3,920 | 7,807 | 4,061 | 9,851 | 4,479 |
| Dump, MB/s | 565 | 562 | 568 | 571 | 560 | 568 |

A payment costs the primary 5% more, and every new run is above every old one. Which change costs that is not known. Reads from the disk are about halved, and no longer grow from run to run.
Reports a second do not differ by more than their spread.
