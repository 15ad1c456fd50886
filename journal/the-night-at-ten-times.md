# The whole night at ten times the memory

## Question

Thirteen full copies of 10 GB neither fit one machine's disk nor can be read from it fast enough, so only separate machines can say:
which floor gives way first at 40,000 a second, with TLS, and on which machine? The smallest cluster that answers it is the night's
own, an 8-core primary and twelve 4-core replicas, and one more machine for the writers.
