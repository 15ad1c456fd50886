/* Scans in both directions against replayed splits, merges and page reuse (src/tree/descent.h).
 *
 * A root has leaves with fence keys and no sibling links. Replay makes any sequence of changes. A
 * reader takes no latch: it notes a page's version, reads, and checks the version again. No key is
 * added or removed, so the promise is that a scan returns each key once, in order.
 *
 * BROKEN_PAGE_AT_A_TIME: replay latches and releases each page of a record in turn.
 * BROKEN_NO_PARENT_CHECK: the root is not checked again once the leaf's version has been noted.
 * BROKEN_NO_LEAF_CHECK: the copy of the leaf is used without checking its version.
 */
#define KEYS 4
#define LEAVES 3
#define ROOT LEAVES
#define CHANGES 4

byte child[KEYS];                  /* The root: which leaf covers each key. */
byte lower[LEAVES], upper[LEAVES]; /* A leaf holds the keys in [lower, upper). */
bool in_tree[LEAVES];
byte version[LEAVES + 1];          /* Odd while latched. */

#ifdef BROKEN_PAGE_AT_A_TIME
#define LATCH_ALL(a, b) skip
#define RELEASE_ALL(a, b) skip
#define EDIT(page, edit) version[page]++; edit; version[page]++
#else
#define LATCH_ALL(a, b) version[ROOT]++; version[a]++; version[b]++
#define RELEASE_ALL(a, b) version[ROOT]++; version[a]++; version[b]++
#define EDIT(page, edit) edit
#endif

inline point_root_at(leaf) {
  for (key : lower[leaf] .. upper[leaf] - 1) { child[key] = leaf }
}

inline split() {
  LATCH_ALL(left, right);
  EDIT(right, lower[right] = cut; upper[right] = upper[left]; in_tree[right] = true);
  EDIT(left, upper[left] = cut);
  EDIT(ROOT, point_root_at(right));
  RELEASE_ALL(left, right)
}

inline merge(kept, emptied) {
  LATCH_ALL(left, right);
  EDIT(kept, lower[kept] = lower[left]; upper[kept] = upper[right]);
  EDIT(ROOT, point_root_at(kept));
  EDIT(emptied, in_tree[emptied] = false);
  RELEASE_ALL(left, right)
}

proctype replay() {
  byte made, left, right, cut, key;
  for (made : 1 .. CHANGES) {
    atomic {
      select(cut : 1 .. KEYS - 1);
      left = child[cut - 1];
      select(right : 0 .. LEAVES - 1)
    }
    if
    :: child[cut] == left && !in_tree[right] -> split()
    :: child[cut] == right && right != left -> merge(left, right)
    :: child[cut] == right && right != left -> merge(right, left)
    :: !in_tree[right] ->  /* Another tree takes the free page. */
       version[right]++; lower[right] = 0; upper[right] = 0; version[right]++
    fi
  }
}

/* `next` is the key that the scan must return next. */
proctype scan(bool forward) {
  short next = (forward -> 0 : KEYS - 1);
  byte root_version, leaf_version, leaf, copied_lower, copied_upper;
seek:
  do
  :: next < 0 || next == KEYS -> break
  :: else ->
     atomic { version[ROOT] % 2 == 0 -> root_version = version[ROOT] }
     leaf = child[next];
     if :: version[ROOT] != root_version -> goto seek :: else fi;
     atomic { version[leaf] % 2 == 0 -> leaf_version = version[leaf] }
#ifndef BROKEN_NO_PARENT_CHECK
     if :: version[ROOT] != root_version -> goto seek :: else fi;
#endif
     copied_lower = lower[leaf];
     copied_upper = upper[leaf];
#ifndef BROKEN_NO_LEAF_CHECK
     if :: version[leaf] != leaf_version -> goto seek :: else fi;
#endif
     atomic {
       assert(copied_lower <= next && next < copied_upper);
       next = (forward -> copied_upper : copied_lower - 1);
       root_version = 0; leaf_version = 0; leaf = 0; copied_lower = 0; copied_upper = 0
     }
  od
}

init {
  atomic {
    in_tree[0] = true; upper[0] = 2;
    in_tree[1] = true; lower[1] = 2; upper[1] = KEYS; child[2] = 1; child[3] = 1;
    run replay();
    if :: run scan(true) :: run scan(false) fi
  }
}
