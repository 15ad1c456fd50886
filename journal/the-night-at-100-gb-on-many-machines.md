# The night at 100 GB on separate machines

## Question

One machine has room for one copy of each page, and no network. With two copies, and a round trip for each borrowed row, which floor gives way first?
The smallest cluster that answers it is the night's own: a primary, twelve replicas, eight page servers to hold two copies, and a machine for the writers.

## First try

The hosts took 3.7 and then 6.2 of the primary's 8 cores, and about half of most other machines. The load fell to a few MB of log a second, so we gave up after two minutes.
