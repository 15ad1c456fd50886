# Printing COPY data

**Problem.** A dump should make 500 MB a second on a core. In a profile of the first version, which
appended each field to a `std::string`, `memmove` and rescanning the freshly written text for bytes
to quote were as large as the formatting itself.

**Tried.** `copy_bench` printing 2,000,000 rows, nine runs each, taken in turns. The machine was
shared and heavily loaded, so the best run is the fairest figure.

| Version | `transfers`, MB/s | `accounts`, MB/s |
|---|---|---|
| Append to a string, then scan what was written (commit 54e811f) | 432–654 | 747–1,214 |
| Write numbers and times straight into the buffer; scan strings at their source | 468–716 | 839–1,380 |
| The same, with eight digits at a time computed in one register | 472–713 | 752–1,160 |

**Kept** the second. I expected it to double the rate, and it gave 9–14%. The profile is now flat:
integers, the calendar and the scan of strings each take a similar share. The third made no gain
that could be told from noise and was harder to read, so it was never committed.

**Loading** was left alone. Parsing runs at 290–960 MB/s, and a load through the server at 53–106,
so the time is in the tree and the log.
