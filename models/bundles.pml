/* A queue whose older changes are in a bundle, against a load, a write of its page, checkpoints and
 * the reuse of blocks.
 *
 * There is one page. It, a bundle and a queue are each a set of records. A bundle lies in one of
 * three places, and a place that is free holds rubbish.
 *
 * BROKEN_PLACE_UNCHECKED   a load keeps a piece although the bundle was replaced during the read
 * BROKEN_WRITE_UNNOTICED   a bundle counts although its page was written while it was being made
 * BROKEN_FREED_AT_ONCE     a bundle's blocks are freed before the journal says that it is gone
 * BROKEN_QUEUE_EMPTIED     spilling also drops the changes that came while it wrote
 */
#define LAST 2
#define BIT(record) (1 << (record))
#define ALL_TO(record) (BIT((record) + 1) - 2)
#define PLACES 3
#define NONE PLACES
#define RUBBISH 1

byte stored, queue, replayed;
byte disk[PLACES + 1];
byte bundle = NONE;
bool is_in_memory;
byte live, retired, pinned;  /* Sets of places. */

/* The last checkpoint. */
byte kept_redo, kept_page, kept_base, kept_queue;
byte kept_bundle = NONE;

#define ON_DISK (is_in_memory -> NONE : bundle)
#define COPIED (is_in_memory -> disk[bundle] : 0)
#define HAS_ALL(set, to) (((set) & RUBBISH) == 0 && (ALL_TO(to) & ~(set)) == 0)

#define REUSE(place) disk[place] = (((live | pinned) & BIT(place)) == 0 -> RUBBISH : disk[place])
inline reuse_free_places() { REUSE(0); REUSE(1); REUSE(2) }

inline retire() {
  if
  :: bundle != NONE ->
#ifdef BROKEN_FREED_AT_ONCE
     live = live & ~BIT(bundle); reuse_free_places()
#else
     retired = retired | BIT(bundle)
#endif
  :: else
  fi;
  bundle = NONE; is_in_memory = false
}

active proctype replay() {
  do
  :: atomic { replayed < LAST -> replayed++; queue = queue | BIT(replayed) }
  :: atomic { stored != ALL_TO(replayed) -> stored = ALL_TO(replayed); queue = 0; retire() }
  :: replayed == LAST -> break
  od
}

/* A piece that is not the one asked for fails its hash, and is not used. */
active proctype reader() {
  byte image, place, hash, piece;
  atomic { image = stored; place = ON_DISK; hash = disk[place] };
  piece = disk[place];
  atomic {
    if
    :: stored != image -> skip
    :: stored == image && ON_DISK == NONE -> assert(HAS_ALL(image | queue, replayed))
#ifndef BROKEN_PLACE_UNCHECKED
    :: stored == image && ON_DISK != NONE && (ON_DISK != place || disk[place] != hash) -> skip
#endif
    :: else -> assert(piece != hash || HAS_ALL(image | piece | queue, replayed))
    fi;
    image = 0; place = 0; hash = 0; piece = 0
  }
}

active proctype bundler() {
  byte rounds, base, old, taken, piece, place;
  do
  :: atomic { ON_DISK != NONE -> queue = queue | disk[bundle]; is_in_memory = true }
  :: atomic { queue != 0 && rounds < 3 -> rounds++; base = stored; old = bundle; taken = queue; piece = disk[old] | queue };
     atomic {
       if
       :: ((live | pinned) & BIT(0)) == 0 -> place = 0
       :: ((live | pinned) & 3) == 1 -> place = 1
       :: ((live | pinned) & 7) == 3 -> place = 2
       fi;
       live = live | BIT(place); disk[place] = piece
     };
     atomic {
       if
#ifndef BROKEN_WRITE_UNNOTICED
       :: stored != base || bundle != old -> live = live & ~BIT(place); reuse_free_places()
#endif
       :: else -> retire(); bundle = place;
          /* A write empties the queue, so by their number these would be later changes. */
          if
          :: stored != base -> queue = 0
          :: stored == base && (old == NONE || (taken & disk[old]) != 0) -> is_in_memory = true
#ifdef BROKEN_QUEUE_EMPTIED
          :: stored == base -> queue = 0
#else
          :: stored == base -> queue = queue & ~taken
#endif
          fi
       fi;
       base = 0; old = 0; taken = 0; piece = 0; place = 0
     }
  od
}

active proctype crash() {
  atomic {
    !HAS_ALL(kept_page | (kept_base == kept_page -> kept_queue | disk[kept_bundle] : 0), kept_redo);
    assert(false)
  }
}

active proctype checkpointer() {
  byte round, redo, page, base, listed, named, newest;
  for (round : 1 .. 2) {
    atomic { redo = replayed; live = live & ~retired; retired = 0; reuse_free_places() };
    atomic { base = stored; named = bundle; listed = queue & ~COPIED };
    atomic { page = stored; newest = live; pinned = pinned | live };
    atomic {
      kept_redo = redo; kept_page = page; kept_base = base; kept_queue = listed; kept_bundle = named;
      pinned = newest; reuse_free_places();
      redo = 0; page = 0; base = 0; listed = 0; named = 0; newest = 0
    }
  }
}
