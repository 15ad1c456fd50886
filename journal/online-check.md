# Checking a tree that keeps changing

## Problem

`baton check` must run on a primary under load and on a replica during replay, so it can take no latch
for long. But a parent and a child that are read a moment apart need not agree: a split between the two
reads moves a fence, and looks exactly like damage.

## Structure

The walk goes by key, as a scan does. It keeps copies of the path from the root, and judges a child only
if both its guard and its parent's are still valid afterwards. Otherwise it goes back to the deepest copy
that is still valid. A test splits and merges the tree at a schedule point between the two reads.

The ordinary descent could not be used. It trusts a page's offsets, and it answers "no such tree" for a
child that belongs to another, so a scan of a tree that is broken that way just ends early.

## Indexes

Three ways were considered, and only the last was built.

| | Reads | Memory |
|---|---|---|
| Look each row's entry up, and each entry's row | Two random reads for each row and index | None |
| Sort the expected entries and merge them with the index | One scan of each, and a sort that spills | The query budget |
| Compare sums of 64-bit hashes, then look entries up only if they differ | One scan of each | None |

A sound index is the usual case, and at sizes beyond memory only sequential reads finish in a night. A sum
misses a difference once in 2^64.

## Pages

Reading through the cache proves nothing about the disk: a hot page's stored copy can be bad for weeks,
until a restart needs it. So stored pages are read directly. A damaged one is marked as changed in the
cache, and ordinary write-back mends it.

Leaked pages are not looked for. Telling one from a page that a build or a split has just taken needs a
still picture of every tree at once.
