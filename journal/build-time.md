# The build's time

## Problem

`make` took 56 minutes of CPU, and CI made three such builds and ran clang-tidy on every source. A source that only included
`environment.h` took 8.5 s, so headers were nearly all of it.

## Options

| | CPU |
|---|---|
| Each source alone | 56 minutes for the program and two clients |
| Library headers precompiled | 39 s against 47, for eight sources. Not kept |
| **Units of about 14 sources of one folder** (kept) | 28 minutes for the program, every test and every benchmark |

CMake's own batches take sources in order, so a new file shifts every later batch, which empties the compiler's cache and brings new
pairs of private names together. Sources are shared out by a hash of their names instead. Each folder was compiled once as a single unit,
to find every clash, and about 35 names changed. PostgreSQL's headers define macros that break the standard library's, so their users stay apart.

The price is that one changed source takes 20 to 50 s to compile, where it took 5 to 15.

## clang-tidy

One source of `txn` took 45 s, of which the analyzer had 19. A unit of twelve took 42 s without the analyzer, which skips included
sources unless the unit's name has `UnifiedSource` in it. It now has. `misc-unused-using-decls` sees only a unit's own file, so it gets a
second, cheap pass. Checking only changed sources was not chosen: a fresh clone does not know what has passed before.

Lint was then still half of CI's CPU. Seconds of CPU for one unit:

| | Of `sql/exec` | Of `tests/txn` |
|---|---|---|
| clang-tidy 19; without its analyzer | 93; 51 | 139; 39 |
| clang-tidy 22, which no longer matches inside system headers; without its analyzer | 51; 15 | 122; 10 |
| 19, with 30,000 of the analyzer's steps for a function in place of 225,000 | 51 | 52 |

We took 22, with 75,000 steps. The analyzer now follows fewer paths through the largest functions, and through tests with many assertions.

## What is left

A cold run took 1,251 s on 32 cores. Its work is about 28,000 s of CPU, so no order of stages reaches 15 minutes.

| Option | Gain | Verdict |
|---|---|---|
| g++ collects garbage only past a gigabyte | 17.8 s to 15.6 for a unit | Kept |
| Huge pages for the compilers' heaps | 15.6 to 15.0, and clang-tidy's 28.6 to 25.3 | Kept |
| Library headers precompiled, for units | 15.6 to 14.5 | Not kept |
| Two cores for a test's cluster, and the longest tests first | 371 s to 331, the second on a busier machine | Kept |
| Two cores under the sanitizers too | Under ThreadSanitizer on a busy machine, a test of hot rows ran out of time | Not kept |
