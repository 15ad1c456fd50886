# Zones, and a peer that is too old

Nothing knew where a node was. A lost voter's place went to the replica that was furthest on, so a few replacements could put all
three voters in one zone, and a shard's copies were kept apart only by host.

## Voters

| Option | Outcome |
|---|---|
| Count only a voter outside the primary's zone | Rejected. It changes what "saved" means, and with one zone down it would stop commits at the next small fault |
| Replace a voter only from its own zone | Rejected. With a zone down the cluster would stay at two voters, and could not even restart one |
| Prefer a zone, never require one | Chosen at first, and it [lost commits](bugs/vote-goes-to-the-primarys-zone.md) |
| **The same, but nobody beside the primary while commits are saved in two zones** | Chosen. No rule of safety changes |

The order of preference matters. Say that zone c is lost, and the primary is in a. A second voter in a would let a commit be saved
in a alone, while a second in b keeps every commit in two zones. So a neighbour of the primary costs more than any other.

When the zone returns, a healthy voter must give up its place, which was new. It takes the steps of any replacement, and the Spin model
already lets one begin at any moment, so the model did not change. Commits rest on one voter meanwhile, so it begins only while both keep up.
A first choice that fails is not tried again for its zone, or a replica with a hung disk could be picked for ever. The simulation
runs 500 more seeds with random zones.

The primary sees only the replicas that it feeds itself, and those were the first two to ask. So each zone now has one root, which
is also what keeps the log from entering a zone twice. With three zones the primary feeds three replicas where it fed two.

## Cutting a zone off

Six nodes in three zones had a network namespace each, and shared four cores of a very busy machine with 192 recorded payers, who gave a
silent connection up after 2 s. etcd was one member, outside the zones. One run, on full copies:

| | Rate before | Longest gap | Voters after 16 s | In three zones again |
|---|---:|---:|---|---:|
| The primary's zone | 9,199 | 4.0 s | a, c, c | 5.9 s after it returned |
| A synchronous replica's zone | 6,210 | 0.04 s | a, b, b | 7.4 s |

All 493,384 acknowledged commits were kept, in an order that agrees with real time.

The history checker's `--zones` later put a member of etcd in each zone, and cut it off too. In eleven cuts at about 1,000 commits a second, every promise was kept. The longest gap was
2.6 s for the primary's zone, and 0.3 s for another.

The first run also paused the primary for 4 s, twice. It served as a replica 1.6 s after waking the first time, and 14.7 s the second. Its log shows
that it followed within 1.6 s, and then spent 13 s before it took clients, which fits replaying all log since its checkpoint: a store that has led is
closed and opened again, because its pages hold changes that were never saved. Keeping the pages that hold none [was the cure](deposed-primary.md).

## A distant site

`baton recover` needs two voters and an etcd, and a distant site has neither. Teaching it to found a cluster on a replica's folder
would save a copy of the data. It was not built: a backup of the running replica, and a restore, already give a new cluster that refuses
the old one's nodes, IDs and positions. Only finding the replica without etcd was missing.

## Converting a folder

A node of a new release converted its folder as it opened, even if its peers could not talk to it. The old program then refused that
folder, and the cluster was a voter short.

The node now greets every member in etcd's list first. An older release answers with its own greeting before it hangs up, so it need
not know of this. Waiting inside the node, with the reason in `baton status`, was rejected: a node whose log is not open would testify
to an empty one in a recovery. It exits instead, and systemd tries again.

The greeting now has a range of protocols. The [cluster version](cluster-version.md) keeps a later release to the old formats.
