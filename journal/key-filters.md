# Proving a random key absent

## Problem

A payment in the [ledger](ledger.md) has two random unique keys, and 97% of them are new. Each cost a read of its leaf, only to learn that. A wrong "absent" pays twice.

## Options

| Option | Verdict |
|---|---|
| One filter for a tree | Not built. It needs a scan after each start, cannot forget deleted keys, and must be sized ahead |
| A filter for each leaf, stored with the checkpoint and kept up by every change | Not built. It is a stored form, and each split, merge, rollback and repair would have to be right about it |
| **A filter for each leaf that is not in the pool, made as it leaves** | Built |

The third has one rule. A leaf changes either in the pool or by a change that waits beside it. So a filter is made from the leaf's entries under its latch, is doubted when the leaf comes back,
and is told of queued changes. Splits, rollbacks and tombstones need no code. It keeps the page's position, so a leaf that was only read or merged gets its old filter back for nothing.

The price is that a start or a failover loses them, and each leaf is read once more. Nodes that borrow pages have none: they hold only parts of leaves, and an unread insert
there could not be read back until a page server had replayed it.

A payment comes back for its new row at once, in a foreign key's check or a later statement, which would read the leaf after all.

| Where to find that row | Verdict |
|---|---|
| In the leaf's queue | No. A queue may be partly on disk, and may still hold an insert that the stored page has since changed |
| In a list of the transaction's | No. Every write and rollback would have to remember to empty it |
| **Beside the filter, good while the insert is the page's last change** | Built. It needs no rule of its own |

Nothing says which trees have random keys. So a tree earns eight filters for each read that found a key absent, and each that a filter spared. Loading and running `pgbench` far beyond memory earned 147 kB of them. The night was not run for this.

## Numbers

Page reads for a payment, pipelined and interactive. Three million payments of history, which grew by some percent with each run; one node, 32 clients, no cgroup, and single runs of 6 to 8 s
on a busy machine. With 270 MB the pool is to the data as at ten times the memory. With 100 MB the pool is only 36 MB.

| | 270 MB | 100 MB |
|---|---|---|
| Before | 2.3, 2.3 | 5.4, 5.3 |
| Filters, with their memory taken from the cache | **1.2, 1.1** | **8.4, 6.7**, and 5.9, 5.6 in an earlier run |
| And `payments` [in the order of insertion](row-order.md) | 0.49, 0.47 | 3.0, 3.0 |
| And [stored queues](stored-queues.md), with the filters' memory taken from the queues | | 3.4, 3.2, of which 1.4 are queues' |

The last row wrote 6.6 and 10.1 kB a payment, and the one before it 15 and 17. But it ran too briefly for stored queues to be merged.

## What went wrong

**In a small pool, filters made things worse.** Their 6 MB pushed out the accounts and the inner nodes: a count by tree gave those 25% and 18% of the evictions. And in the key's order a
queued row nearly fills its leaf's share of the queues, so merging read the leaf that the filter had spared.

**Taking the memory from the queues as it was needed did not work.** Queues give no block back while any change waits. After a start with full queues, filters got 1.2 MB and spared 0.1 reads a
payment. A promoted replica would be in the same state. So a node that keeps every page now limits its queues to a third of the pool from the start, and what filters do not use is cache.
A node whose stored queues fill half of the pool at a start, as after an upgrade, still takes the filters' memory from its cache until it is next quiet.

**Earning filters cost 15% of a day's settlement**, since a batch looked up each key of a missed leaf a second time. It now looks up one for each leaf.

**More memory for filters did not help at forty times.** With five million payments and 100 MB they have 5 MB for 11 million keys, and those two indexes still cost about one miss a payment. One run each:

| Filters' share of the pool | A sixth, twice | A quarter | A third, and a quarter for queues |
|---|---|---|---|
| Reads, with stored queues' | 5.4, 6.2 | 7.1 | 10.0 |
| Inner nodes among the evictions | None to speak of | 28% | 50% |

Filters start at 8 bits a key. While live ones have to be dropped that falls, to 2.5 at the least, since the first bits spare the most. That is arithmetic: no fixed size was run against it.
With headers and room to grow they took about two bytes a key.

## Tests

`models/key_filter.pml` has seven broken variants. One of them is the reason that a writer asks twice: between its first question and its reservation, a rival can load the leaf, insert the key and see
the leaf evicted, all without touching the parent.

| Taken out | Caught by |
|---|---|
| A queued insert is added to the filter | Named tests, the model test, the generator, and the history checker: "2 clients were told that they had paid" |
| One key of each leaf | The model test, the generator and the history checker |
| A changed leaf gets a new filter | Named tests and the model test |
| The second question; the parent's check; replay's note; dropping it for an unknown change; the age of a remembered insert | A named test each |
| Tombstones | The named test waits for ever |
| Doubting it when the leaf is loaded | **Nothing at first**, since callers ask only about leaves that were absent a moment ago. A test now asks directly |

With every leaf evicted at once, the history checker kept every promise in two runs of 100 s: one through 35 kills, switchovers and damaged pages, and one with stored queues through random faults.
