# Positions after commits are given up

After `baton recover` lost 200 commits, 400 new ones took their positions. An old token showed other rows,
a subscriber skipped 197 commits with no error, and `WAIT FOR LSN` succeeded for a commit that was gone.

A token is ours, so it now carries the epoch of its position. A bare position is PostgreSQL's format and
has no room for one. The options for those, none of which needed measuring:

| Option | Why not |
|---|---|
| Refuse a range after the recovery | Nobody knows where the lost log ended, and new commits lie in the same range |
| Leave a hole in the log itself | Replay, the ring, catching up and every limit measure distances between positions |
| Start a new log far ahead, from a checkpoint | Every node must copy its folder, and page servers cannot |
| Put a count of recoveries in the top bits | It takes bits from the log's length, and a second loss can take the first's count with it |
| **Add a jump to the numbers that clients see** | Chosen. The jump is the epoch times 2^40, so it only ever rises |

It fails only if over a terabyte of log was lost. A cluster that was never recovered pays one load for each
position that it shows.

Slots are all invalidated, even by a recovery that turns out to lose nothing. `recover` runs exactly when
that cannot be proved, and a consumer that sends no position could not be told that it holds lost rows.
