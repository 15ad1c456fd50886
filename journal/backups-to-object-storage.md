# Backups are streams in an envelope, kept in a folder or a bucket

## The problem

A trial move from PostgreSQL found that every backup was local, uncompressed and readable by anyone: a test card number stood in the
archive as text. `s3://bucket/ledger` made a local folder named `s3:`. Copying the folder to a bucket under load lost log in one copy of three.
And after a gap in the archive, nothing could be restored until an operator took a backup.

## What a backup is

| Option | |
|---|---|
| A data folder, as before, then compressed and uploaded | Needs room for a second copy of the data. It is written by a page store and a log, and a log that cannot sync ends its process, so a node could not take one by itself |
| Files copied from the source's disk | Slices hold up to twice their live pages, and reuse blocks while they are read |
| **The chunks that a replica's copy is made of, stored in order** | No staging, and nothing but the source and the restore knows what a page is |

The cost is that the chunks' version is now a stored format, which `FolderSink` must go on reading. The samples in `tests/formats` hold it to that. The pages have since [left the chunks](incremental-backups.md).

A bucket has no rename, and a backup's name is the position that it ends at, which is known last. So parts go under a random name, and the
manifest that names them is written last. Parts that no manifest names are removed by the next holder of the lock, unless some manifest
cannot be read: it might be put back.

## The envelope

Frames of 256 KiB, each compressed by zstd at level 1 and then sealed by AES-256-GCM or checksummed. Each frame's key is derived from the file's
header and name, the frame's number and whether it is the last. That binds all four with no associated data, so `base/sealed` serves as it is.

A wrong key must not look like damage, since the archiver writes a damaged head afresh and a restore passes over a damaged backup.
So the header has a checksum of its own, and a proof of the key. With a key, a plain file is refused, or anyone who can write to the bucket could forge one.

A dump without a key keeps its plain or `.zst` parts, which other programs read.

## Figures

2 million accounts of the night, on a standalone node with 512MB. CPU seconds, from one run each on three cores of a machine with a load of about 50.
Wall times there varied fourfold and are left out. The pages' format changed between the rows, from 275 MB of files to 251 MB.

| | Stored | `take` | Its source | `restore` |
|---|---|---|---|---|
| 0.3.0, two runs | 261 MB | 1.0, 1.1 | 2.3, 1.9 | 0.15 |
| Envelopes | 179 MB | 2.0 | 2.1 | 1.6 |
| The same with a key | 179 MB | 1.9 | 2.4 | 1.7 |
| Neighbouring pages read together, and the new page format | 153 MB | 1.9 | 1.3 | 1.6 |
| The same with a key | 153 MB | 2.1 | 1.3 | 1.7 |
| `cp` of the page files, from the kernel's cache | | 0.2 | | |

| A dump of the same | Stored | CPU |
|---|---|---|
| Plain | 475 MB | 0.85 |
| `--compress` | 184 MB | 4.7 |
| `--key-file` | 179 MB | 4.7 |

- Encryption is lost in the noise. zstd is 65% of `take`, and saves a third although pages are packed already.
- **A restore takes ten times the CPU that it did**, since it now decompresses and builds slices, where it copied files. Half of that is in the kernel,
  mostly for fresh pages of large buffers. Using those again took it from 1.24 s to 1.02 s, in two runs each.
- Neither direction is near `cp` on three cores. In a quieter minute `cp` and a sync took 0.3 s, `take` 1.0 s and `restore` 0.9 s.

## The bucket

libcurl signs requests, and pugixml reads the answers. The endpoint has no default, and no credentials are looked for, so nothing is sent to a host that nobody named.

- **The lock** is an object that its holder rewrites every 5 s with `If-Match`. It lapses by the store's own clock. A holder confirms it before it
  writes a manifest or removes strays.
- **Wrong guess:** that a holder who is paused between confirming and writing harms only its own backup. On an idle cluster the next holder's backup ends
  at the same position, so the late manifest replaced one that had been reported as saved, and named parts that were gone. Now a holder writes a claim to its parts
  *before* it confirms, and strays are those with neither claim nor manifest. Only a prune past its position removes another's claim, and the late holder then removes its manifest.
  A conditional write of the manifest would have spared the other backup, but still left one without parts.
- **A lost answer** to a conditional write comes back, on the retry, as a refusal. The writer reads the object, and knows its own.
- **Wrong guess:** listing with a delimiter. SeaweedFS goes on showing a folder whose keys are all deleted, so a pruned backup looked like one
  with a lost manifest. Lists now fetch the keys and fold them.
- The archiver gave a call 10 s. A week of log is 600,000 names, or 600 requests, so the limit now runs from the store's last answer, and a takeover lists only the newest 16 MiB.

## The schedule

The archiver that has the slot's claim starts it, and only after it has seen that the vault agrees with its own log. Otherwise a node that was put back to an image
could add a backup of another history. What is due is read from the vault, so nothing need be handed over at a failover.

It was at first off unless `backup_interval` was set. But an archive without a backup restores nothing, and one that is never pruned fills its disk. So it is on by default,
and starts ten minutes after the node, when a rolling restart is over. Unless `backups_kept` is set it prunes none that was taken by hand, or an upgrade would cut an operator's thirty to seven.
The backup after a gap needs no setting. A full folder could make that a loop of copies and gaps, so a failed one removes its parts at once, and the pauses double.
