# A dump that no one machine can hold

A 100 GB dump does not fit on a machine with 24 GB free, so its workers must write on several. I
weighed three ways, and built the last.

- **Fixed shares** (`--share 2/4`) need no connection between the machines, but the plan and the
  snapshot must be carried to each and the digests carried back, and a lost machine's share is lost.
- **Workers started through ssh** need no port, but tie the dump to one way of logging in.
- **Joiners that call one leader** reuse the peers' authenticated channel, take parts as they come
  free, and let the others redo a lost machine's parts while the snapshot is still held.

A machine that leaves has all its parts written again, the finished ones too, since the leader cannot
tell a lost connection from a lost disk.

## Hung nodes

The dump used TCP keepalives, and waited for ever on a paused node, whose kernel answers them. Asking
the node on a second connection would pass a node with a hung disk. So it goes by silence alone: a
`COPY` of a key range streams steadily. Planning may read a whole index before it answers, and gets
ten times as long.
