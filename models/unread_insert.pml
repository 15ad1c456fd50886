/* A primary's inserts into a leaf that it does not read, against loading, eviction, merging, a
 * checkpoint and a crash.
 *
 * A page, like a list of changes, is a set of records. The writer puts each record in the cached
 * leaf, or holds it beside the absent one. Writing a page takes two steps, a copy and a store.
 *
 * BROKEN_LOADED_MEANWHILE   the leaf may be loaded, and the writer then changes that frame too
 * BROKEN_QUEUED_UNSAVED     a held change joins the queue before it is saved
 * BROKEN_QUEUE_COPIED_FIRST a load copies the queue, and then the held changes
 * BROKEN_LIST_OVERTAKES     a frame's list joins the queue before the held changes do
 * BROKEN_PARENT_UNLATCHED   a checkpoint does not wait for the writer
 * BROKEN_HELD_LEFT_OUT      a checkpoint leaves saved changes held
 */
#define LAST 3
#define BIT(record) (1 << (record))
#define ALL_TO(record) (BIT((record) + 1) - 2)
#define HAS_NO_GAP(set) (((set) & ((set) + 2)) == 0)
#define HAS_ALL_TO(record, set) ((ALL_TO(record) & ~(set)) == 0)

byte stored, queue, held, frame, listed;
bool cached, latched, claimed, reserved, parent_latched;
byte appended, saved, done;

inline queue_held_to(record) {
#ifdef BROKEN_QUEUED_UNSAVED
  queue = queue | held; held = 0
#else
  queue = queue | held & ALL_TO(record); held = held & ~ALL_TO(record)
#endif
}

inline change_frame() {
  listed = listed | BIT(appended) & ~frame;
  frame = frame | BIT(appended)
}

active proctype writer() {
  do
  :: atomic { done < LAST && cached && !latched -> appended++; change_frame(); done++ }
  :: atomic { done < LAST && !cached ->
#ifndef BROKEN_LOADED_MEANWHILE
       reserved = true;
#endif
       parent_latched = true };
     appended++;
     held = held | BIT(appended);
#ifdef BROKEN_LOADED_MEANWHILE
     atomic { !latched -> if :: cached -> change_frame() :: else fi };
#endif
     reserved = false;
     atomic { parent_latched = false; done++ }
  od
}

/* The log, and the writers of the slice's other leaves. */
active proctype others() {
  do
  :: atomic { saved < appended -> saved++ }
  :: atomic { held != 0 -> queue_held_to(saved) }
  od
}

active proctype reader() {
  byte image, changes;
  do
  :: image = stored;
     atomic { !cached -> cached = true; latched = true };
     if
     :: atomic { reserved -> cached = false; latched = false; image = 0 }
     :: !reserved ->
#ifdef BROKEN_QUEUE_COPIED_FIRST
#define FIRST queue
#define SECOND held
#else
#define FIRST held
#define SECOND queue
#endif
        changes = FIRST;
        atomic { cached = stored == image; frame = (cached -> image | changes | SECOND : 0);
                 latched = false; image = 0; changes = 0 }
     fi
  :: atomic { cached && !latched -> assert(HAS_NO_GAP(frame) && HAS_ALL_TO(done, frame)) }
  od
}

#define IS_WRITABLE (cached && !latched && !claimed && (frame & ~ALL_TO(saved)) == 0)
inline write_back(copy) {
  if
  :: atomic { IS_WRITABLE ->
#ifndef BROKEN_LIST_OVERTAKES
       if :: listed != 0 -> queue_held_to(LAST) :: else fi;
#endif
       queue = queue | listed; listed = 0 }
  :: atomic { IS_WRITABLE -> claimed = true; copy = frame; listed = 0 };
     atomic { stored = copy; queue = 0; claimed = false; copy = 0 }
  fi
}

active proctype evictor() {
  byte copy;
  do
  :: write_back(copy)
  :: atomic { cached && !latched && !claimed && listed == 0 -> cached = false; frame = 0 }
  od
}

/* It visits the parent and the leaf in either order, and then looks at what a crash would leave. */
active proctype checkpointer() {
  byte redo, copy;
  bool passed_parent;
  redo = appended;
#ifdef BROKEN_PARENT_UNLATCHED
  passed_parent = true;
#endif
  if :: atomic { !parent_latched -> passed_parent = true } :: skip fi;
  if :: write_back(copy) :: !cached || !latched && !claimed && listed == 0 fi;
  passed_parent || !parent_latched;
  atomic { saved >= redo -> skip;
#ifndef BROKEN_HELD_LEFT_OUT
    queue_held_to(redo)
#endif
  };
  atomic {
    copy = stored | queue;
    assert(HAS_NO_GAP(copy) && HAS_ALL_TO(redo, copy) && (copy & ~ALL_TO(saved)) == 0)
  }
}
