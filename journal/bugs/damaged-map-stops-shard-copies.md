# A damaged map of free pages stopped the copying of shards

**Found by** a developer (a model), who tried a limit that the journal admitted.

**How it showed.** One of two page servers was lost, and the other could not read the map. A new server copied nothing, so every table stayed on one disk.

**Cause.** The map says which pages to copy.

**Fix.** Without it, the copy asks for every page of its group, and leaves a hole for the map. A page that was never used comes as a blank, which takes no room.
So lenders need not list their pages, which would have been a new message.

**Test.** `ShardCopy.TakesEveryPageThatADamagedMapMayName`. On a real cluster the new server had all 64 shards 11 s after it met the map, served the table alone, and took the map once that read well.

**Cost.** Only with such damage: a question for each page of the group. A free page that is damaged too becomes a needless hole.
