# Every read passes through one handle

## The problem

A design review (by a model) counted 35 places in `txn` that asked whether a tree was a session's own, 15 that checked the pin by hand, and 18 files
outside the layer that reached into the store's core. Three planned changes each need to see every read: wide values in a side tree, tables in order of
insertion, and SERIALIZABLE. A path that one of them missed would give a wrong answer, and nothing would show it.

## Options

| | |
|---|---|
| A virtual `Tree` with two implementations, as LevelDB's `Iterator` | An allocation or a lookup for each use, on the path of every payment |
| Keep `View::read(tree, ...)` and its kin, and add a hook to each | No churn, but each new method can still forget the hook |
| **`View::of(tree)` gives a two-word `TreeView`, which dispatches in one function** | About 115 call sites changed, by a script |

Bytes leave a stored tree for a view only inside `SeenStoredTree::copy()`, which checks the pin afterwards. `Scan`, `Stripes` and `RowAccess` use it too.
That added a check to the estimates and to three questions about a transaction's own writes, which had none. Writes dispatch in one function, `with_row`.

`Store::core()` is still a public method, since the layer's tests use it. But its type is complete only in `core.h`, and the build refuses that header outside `txn`.
Tools that work on pages as such get `Store::forest()`.

## What was left out

The handle records no reads yet. A recorder with no user could not be tested for completeness, so it waits for SERIALIZABLE. The walk to an old version
(`View::step_back`) still checks the pin itself, as it reads the version store and no tree. `TreeBuild` and three of `Transaction`'s methods still ask whether a tree is private.

Its cost by itself was not measured.

## The model test through power cuts

`tests/txn/model_test.cpp` now also runs both nodes on the simulated disk, which fails in any write, sync or change of a name. It found nothing in 60 runs.
With the checkpoint's sync of page files taken out, all three of its seeds fail.
