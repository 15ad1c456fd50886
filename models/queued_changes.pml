/* Changes that wait beside a page, against loading, eviction, merging, checkpoints, a crash, and
 * changes of form.
 *
 * There are two pages, and record 2 changes both, as a split does. A page, like a queue, is
 * a set of records. A reader loads either page at any moment. Page 0 may be packed: it is then a
 * base that never changes and an overlay, and it moves to other memory when its form changes.
 *
 * BROKEN_QUEUE_COPIED_FIRST   a load copies the queue before its frame is in the table
 * BROKEN_EXTENT_UNCHECKED     a load keeps a page that was written during the read
 * BROKEN_BOTH_DEFERRED        replay queues the parts of two pages of one record
 * BROKEN_MAP_BEFORE_JOURNAL   a checkpoint fixes the map first, and then stores the queues
 * BROKEN_FORM_UNLATCHED       a page is packed or unpacked from a copy, without its latch
 * BROKEN_LIST_LEFT_BEHIND     the list of changes stays in the old memory
 * BROKEN_NEW_FRAME            a page gets another frame with its new form
 * BROKEN_BASE_WRITTEN         a packed page is written without its overlay
 */
#define LAST 3
#define SPLIT 2
#define BIT(record) (1 << (record))
#define ALL_TO(record) (BIT((record) + 1) - 2)
#define WANTED(page) (page == 0 -> ALL_TO(LAST) : BIT(SPLIT))

/* Each of these is a set of records. */
byte stored[2], queue[2], frame[2], listed[2];
bool cached[2], latched[2];
byte replayed;
byte base;  /* The part of frame[0] that is packed. The rest is its overlay. */
bool is_packed;
bit home;   /* Which of two frames has page 0. A checkpoint visits them in order. */

/* The last checkpoint. A queue in the journal counts only for the stored page that it names. */
byte redo, kept, kept_queue, kept_base;

/* A page with a record has every earlier one of its own. */
#define HAS_NO_GAP(page, set) (page == 1 || ((set) & ((set) + 2)) == 0)
#define MISSES_NOTHING(page, set, to) ((ALL_TO(to) & WANTED(page) & ~(set)) == 0)

inline load(page, image, changes) {
  image = stored[page];
#ifdef BROKEN_QUEUE_COPIED_FIRST
  changes = queue[page];
#endif
  if
  :: atomic { !cached[page] -> cached[page] = true; latched[page] = true };
     atomic {
#ifndef BROKEN_QUEUE_COPIED_FIRST
       changes = queue[page];
#endif
       if
#ifndef BROKEN_EXTENT_UNCHECKED
       :: stored[page] != image -> cached[page] = false
#endif
       :: else -> frame[page] = image | changes;
          if
          :: page == 0 -> is_packed = true; base = image
          :: skip
          fi
       fi;
       latched[page] = false; image = 0; changes = 0
     }
  :: atomic { cached[page] -> image = 0; changes = 0 }
  fi
}

inline latch(page, image, changes) {
  do
  :: atomic { cached[page] && !latched[page] -> latched[page] = true; break }
  :: !cached[page] -> load(page, image, changes)
  od
}

inline change(page, record) {
  frame[page] = frame[page] | BIT(record);
  listed[page] = listed[page] | BIT(record);
  assert(HAS_NO_GAP(page, frame[page]));
  latched[page] = false
}

inline defer_or_apply(page, record, image, changes) {
  if
  :: atomic { !cached[page] -> queue[page] = queue[page] | BIT(record) }
  :: latch(page, image, changes); atomic { change(page, record) }
  fi
}

active proctype replay() {
  byte record, image, changes;
  for (record : 1 .. LAST) {
    if
    :: record == SPLIT ->
#ifdef BROKEN_BOTH_DEFERRED
       defer_or_apply(0, record, image, changes);
       defer_or_apply(1, record, image, changes)
#else
       latch(1, image, changes);
       defer_or_apply(0, record, image, changes);
       atomic { change(1, record) }
#endif
    :: else -> defer_or_apply(0, record, image, changes)
    fi;
    replayed = record
  }
}

/* It validates one page after it has the other, as a descent does. */
active proctype reader() {
  byte image, changes;
  do
  :: load(0, image, changes)
  :: load(1, image, changes)
  :: atomic { cached[0] && !latched[0] ->
       assert(HAS_NO_GAP(0, frame[0]) && MISSES_NOTHING(0, frame[0], replayed));
       assert(!cached[1] || latched[1] || (frame[0] & BIT(SPLIT)) == (frame[1] & BIT(SPLIT))) }
  od
}

/* A frame's claim makes each of these one step. Writing a page whole is also what merging does. */
#define IS_FREE(page) (cached[page] && !latched[page])
inline write_back(page) {
  if
  :: queue[page] = queue[page] | listed[page]
#ifdef BROKEN_BASE_WRITTEN
  :: stored[page] = (page == 0 && is_packed -> base : frame[page]); queue[page] = 0
#else
  :: stored[page] = frame[page]; queue[page] = 0
#endif
  fi;
  listed[page] = 0
}

active proctype evictor() {
  do
  :: atomic { IS_FREE(0) -> write_back(0); cached[0] = false; frame[0] = 0;
              is_packed = false; base = 0 }
  :: atomic { IS_FREE(1) -> write_back(1); cached[1] = false; frame[1] = 0 }
  od
}

/* Packs page 0, packs it afresh or unpacks it. It needs no claim. */
active proctype reshaper() {
  byte image, list;
  do
  :: atomic { IS_FREE(0) ->
#ifndef BROKEN_FORM_UNLATCHED
       latched[0] = true;
#endif
       image = frame[0]; list = listed[0] };
     atomic {
       frame[0] = image; listed[0] = list;
#ifdef BROKEN_LIST_LEFT_BEHIND
       listed[0] = 0;
#endif
#ifdef BROKEN_NEW_FRAME
       home = 1 - home;
#endif
       if
       :: is_packed = true; base = image
       :: is_packed = false; base = 0
       fi;
       latched[0] = false; image = 0; list = 0
     }
  od
}

inline visit(place) {
  atomic { !latched[0] -> if :: cached[0] && home == place -> write_back(0) :: else fi }
}

/* It keeps page 0, and then looks at what a crash would leave of it. */
active proctype checkpointer() {
  redo = replayed;
  visit(0);
  visit(1);
#ifdef BROKEN_MAP_BEFORE_JOURNAL
  kept = stored[0];
#endif
  atomic { kept_queue = queue[0]; kept_base = stored[0] };
#ifndef BROKEN_MAP_BEFORE_JOURNAL
  kept = stored[0];
#endif
  atomic {
    kept = kept | (kept_base == kept -> kept_queue : 0);
    assert(HAS_NO_GAP(0, kept) && MISSES_NOTHING(0, kept, redo))
  }
}
