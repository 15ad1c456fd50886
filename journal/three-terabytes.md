# Running 3 TB

## Question

[The limits between 100 GB and 3 TB](terabytes.md) were each shown on a small database with the same proportions. What else costs as much as the whole database, and should not?
Even at one sector for each page, two copies take 276 GB, and a test machine's disk holds 24. So it takes nineteen page servers, to have room after losing one, and three voters.
