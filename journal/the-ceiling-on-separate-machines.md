# What stops writes on page servers, on separate machines

## First question

[The last run](the-night-at-100-gb-on-many-machines.md) stopped at 20,000 to 27,000 a second, and [one machine with a delay](loans-over-a-distance.md) did not show that.
Where does a payment's time go on real machines, and how much of the ceiling is theirs? The smallest cluster that answers it has no report replicas:
the primary, two voters, the eight page servers that two copies need, and a machine for the writers. The ten other replicas join only for the whole night.

## Second question

Does the night at ten times the memory, with full copies and TLS, now hold 40,000? It last ran at 30,000. The same machines answer that, without the page servers.

## Third question

Replay, loans and splits have all been made cheaper since the first answer. What is the night's p99 at 100 GB now, beside the probe's on the same machines? That takes all 22 again.
