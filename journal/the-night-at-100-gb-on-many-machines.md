# The night at 100 GB on separate machines

## Question

One machine has room for one copy of each page, and no network. With two copies, and a round trip for each borrowed row, which floor gives way first?
The smallest cluster that answers it is the night's own: a primary, twelve replicas, eight page servers to hold two copies, and a machine for the writers.

## First try

The hosts took 3.7 and then 6.2 of the primary's 8 cores, and about half of most other machines. The load fell to a few MB of log a second, so we gave up after two minutes.

## Answer

The writers give way first. [The figures](../docs/performance.md#page-servers) are from one run on a second set of machines.

- Writes alone stopped at 20,000 to 27,000 a second, with a quarter of the primary idle and the page servers nearly so. In one look, 226 sessions waited to be admitted and 49 for
  rows. We guess that admission lets in too few for a round trip of 2 ms on every miss. That was not tested.
- In the night each page server sent about 190 MB/s, and its tunnel took over a core for that.
- The first 20 s had a backlog of over a second, which was not traced.
