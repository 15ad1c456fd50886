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

## A history that nobody met

The voters opened on old disks while a replica with later log was down, and then lost their disks. `recover` from that replica took
[both histories' positions](bugs/position-of-an-unmet-history.md). This had been filed as unfixable, since no surviving log shows that opening.
That overlooked etcd, which every election passes through.

| Option | Outcome |
|---|---|
| Refuse all earlier positions whenever an epoch is unknown | Breaks every slot in an ordinary recovery. It is what cluster version 5 does, for want of better |
| Jump by the epoch at every election on restarted disks | The strongest, since the unaware primary would refuse the lost log's positions too. Worked through against the code, and not built. Positions would leap a terabyte after every power cut, under each lag alarm. And the archive names its pieces by these numbers, and takes a jump for a history that nothing joins, so pieces, restores and the comparison of backups would all need a second kind of jump |
| **Have such an election put its starting point in the record** | Chosen. It costs nothing until a recovery |

Only epochs after the surviving log's last count. Counting every unknown one would let a failed election of a month ago put that month in doubt.
If the record is made again and no voter's folder remembers one, every position since the last loss is refused.

A primary that has opened on old disks unawares still takes positions of the commits that it lacks. That is part of [their loss](limits-after-a-loss.md).

## Slots

At first every slot was invalidated, even by a recovery that lost nothing. `recover` runs exactly when that cannot be
proved. But that was the wrong question: a slot is good if its *consumer* has no lost commit, and the consumer knows.

| Option | Verdict |
|---|---|
| Go on from the slot's confirmed position | Wrong. The confirmations of lost commits were lost with them |
| An operator's flag on `recover` | The operator knows no more than `recover` does |
| Log how far a consumer may be sent before sending | That record is lost with the commits that it covers |
| **Keep the slot in doubt until the consumer gives a position that survived** | Chosen. Any position is checked by the numbering above |

A surviving position was not enough by itself. Each of these would have let a consumer keep lost rows:

- A change's position lies before the fork while its commit lies beyond. So the log is read to see that the position is a record's end.
- `pg_recvlogical --startpos` gives the same old position at each reconnection. So a slot notes a commit that its consumer has
  confirmed, and refuses an earlier position. The confirmed position would not do, since a subscriber confirms keepalives past its last commit.
- A replica that has yet to hear of the recovery would serve the slot from the lost log. So each request names the last loss that its node knows.
- A stream that ran through the recovery would pass the fork unchecked, and its position would then prove nothing. So it ends there.

The archiver gives no position, and begins again after a gap as before.
