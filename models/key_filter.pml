/* A leaf's filter, against two writers of the same key, a reader, loading, eviction, replay and a
 * split that moves the key to another leaf.
 *
 * There is one key. A leaf has so many entries with it, counting those that are only queued, and
 * the filter is exact, which is the worst case. A crash or a failover loses the filter, as anything
 * may at any time. unread_insert.pml shows that a queued insert is not lost.
 *
 * BROKEN_ASKED_EARLY        a writer asks the filter only before it reserves the leaf
 * BROKEN_INSERT_NOT_NOTED   an unread insert is left out of the filter
 * BROKEN_NOT_DOUBTED        the filter stays current when its leaf is loaded
 * BROKEN_REVIVED_CHANGED    an old filter becomes current though its leaf has changed
 * BROKEN_REPLAY_NOT_NOTED   replay queues an insert, and does not tell the filter
 * BROKEN_PARENT_NOT_CHECKED a reader does not validate the parent after it has asked
 * BROKEN_STALE_INSERT       a remembered insert is given back after its entry has changed
 */
byte entries;         /* In the first leaf. */
byte position;        /* Of that leaf's last change. */
bool updated, moved;  /* The entry has a later version. The key now belongs to the other leaf. */
byte entries_elsewhere;
bool cached = true, reserved;
byte parent;          /* Its version, which is odd while it is latched. */
bool has_filter, current, filter_has_key;
byte filter_position, remembered_position;
bool is_primary;
bool inserted;        /* Somebody has been told so. */

#define IS_FREE(version) ((version) % 2 == 0)
#define LACKS (has_filter && current && !filter_has_key)

inline note_insert() {
  if
  :: has_filter && current -> filter_has_key = true; filter_position = position
  :: else
  fi
}

active proctype pool() {
  do
  :: atomic { cached ->
       cached = false;
       if
#ifdef BROKEN_REVIVED_CHANGED
       :: has_filter -> current = true
#else
       :: has_filter && filter_position == position -> current = true
#endif
       :: has_filter = true; current = true; filter_has_key = entries > 0; filter_position = position
       :: has_filter = false
       fi }
  :: atomic { !cached && !reserved ->
#ifndef BROKEN_NOT_DOUBTED
       current = false;
#endif
       cached = true }
  :: atomic { has_filter -> has_filter = false }
  od
}

/* The node may be a replica first, and get the key from the log. */
active proctype replay() {
  if
  :: atomic { entries++; position++;
#ifndef BROKEN_REPLAY_NOT_NOTED
       if :: !cached -> note_insert() :: else fi;
#endif
       inserted = true }
  :: skip
  fi;
  is_primary = true
}

inline insert_in(leaf) {
  if
  :: leaf == 0 -> leaf++; position++; inserted = true
  :: else
  fi
}

active [2] proctype writer() {
  byte seen;
  is_primary;
again:
  atomic { IS_FREE(parent) -> seen = parent };
  if
  :: atomic { moved -> insert_in(entries_elsewhere) }
  :: atomic { !moved && cached && parent == seen -> insert_in(entries) }
  :: atomic { parent != seen -> goto again }
  :: !moved && !cached && LACKS ->
     if
     :: atomic { parent == seen -> parent++ }
     :: else -> goto again
     fi;
     if
     :: atomic { !cached -> reserved = true }
     :: atomic { cached -> parent--; goto again }
     fi;
#ifndef BROKEN_ASKED_EARLY
     if
     :: LACKS
     :: atomic { !LACKS -> reserved = false; parent--; goto again }
     fi;
#endif
     atomic { entries++; position++ };
#ifndef BROKEN_INSERT_NOT_NOTED
     atomic { note_insert(); remembered_position = position };
#endif
     reserved = false;
     atomic { parent++; inserted = true }
  fi;
  assert(entries + entries_elsewhere == 1)
}

active proctype changer() {
  is_primary;
  do
  :: atomic { cached && entries > 0 && !updated -> updated = true; position++ }
  :: atomic { cached && IS_FREE(parent) && !moved ->
       moved = true; entries_elsewhere = entries; entries = 0; position++; parent = parent + 2 }
  od
}

/* It must find whatever was done before it began. */
active proctype reader() {
  byte seen;
  bool was_inserted, was_updated, says_absent, says_new;
  atomic { IS_FREE(parent) && !moved -> seen = parent; was_inserted = inserted; was_updated = updated };
  atomic {
    says_absent = LACKS;
    says_new = has_filter && current && remembered_position > 0;
#ifndef BROKEN_STALE_INSERT
    says_new = says_new && remembered_position == filter_position
#endif
  };
#ifndef BROKEN_PARENT_NOT_CHECKED
  parent == seen;
#endif
  assert(!(says_absent && was_inserted) && !(says_new && was_updated))
}
