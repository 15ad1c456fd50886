# A dump resumes from a kept snapshot

## The problem

A dump that was killed with 414 MB of 500 written was lost, and so was one whose nodes all restarted. Only open sessions held its snapshot, and only memory knew its finished parts.
At the projected 1.6 hours for 3 TB, that costs the night.

## Decisions

The options that lost were reasoned through, and not built.

| Question | Chosen | Lost |
|---|---|---|
| What a resume reads | The token in the plan. The name only makes the cluster keep it | The name, which anyone may drop and give to another snapshot |
| How long it is kept | Two hours, renewed eight times in that | A day from the start. At 40,000 payments a second and 90 bytes each, a failed dump that nobody resumes would hold back 311 GB. And a short time with no renewal would end inside a long dump |
| Which session keeps it | A new one that imports the token | The planning session. A refusal would abort the transaction that holds the snapshot, and that session may be dead by the end |
| How it is dropped | Keep it again, and then drop it in that session. The keep fails if the name is another snapshot's | Looking in `baton_snapshots`, which lags on a replica |
| The record of a part | A small file each | One list, which a bucket cannot append to. Batches, which redo more than the parts in progress |
| Where records lie | In a subfolder with the dump's random ID | Fixed names. A bucket may repeat a removal, and would take the next dump's plan |
| Finished parts | Trusted if their files are there | Reading them again, which costs most of what resuming saves. `restore --check` does that |
| Several machines | Each records its own parts, and offers them when it joins | The leader's record alone, which would count parts on a disk that has gone |
| Two resumes at once | The depot's lock | The mark `unfinished`, which cannot tell a dead dump from a live one |

A record is emptied before its part is written again. Otherwise a second interruption would leave half a file that counts as finished.

A joiner removes its record once it has stored the manifest, and the leader may die after that. So the manifest has the dump's ID, and such a joiner offers its share from there.

The manifest's new fields are left out when they are empty. An unfinished restore knows its dump by a checksum of the manifest as it was read, so an older dump must give the same one.

## A dump that is killed at its start

At first, one that was killed between claiming its folder and writing its plan left a folder that `--resume` refused as not empty. That seemed a matter of milliseconds,
but keeping the snapshot lies between the two, and takes up to 10 s during a failover. Keeping it first would only have made the gap shorter.
Now `--resume` takes away a claim that has nothing beside it. Its owner may be alive, so every dump writes one more entry and then reads its claim again, before any part.
