/* The move of one existing row's wide value to a side entry, beside writers and a reader.
 *
 * A snapshot is a count of commits. The arrays say what each snapshot sees: a row's value, whether
 * its cell is apart, and the entry's value, or zero. The mover's strip and sweep keep no version, so
 * they change every snapshot that sees the newest one. The reader takes the row and the entry at
 * different moments, in either order, as from copies of leaves or from two page servers.
 *
 * BROKEN_STRIP_AT_ONCE    the row is stripped before the floor has passed the copy
 * BROKEN_STRIP_UNMATCHED  the row is stripped whatever its entry holds
 * BROKEN_STRIP_UNSETTLED  a row is stripped although an older version is still needed
 * BROKEN_NO_OVERWRITE     a writer leaves an entry that it did not expect
 * BROKEN_SWEEP_EARLY      the sweep follows the strip after one wait, and not two
 * BROKEN_SWEEP_UNSETTLED  the sweep removes an entry that a writer has overwritten
 * BROKEN_SWEEP_ONCE       the sweep does not come back to such an entry, whose writer may roll back
 */
#define WRITES 2
#define TIMES 8
#define NONE 255

byte value[TIMES], entry[TIMES];
bool apart[TIMES];
byte now;
byte row_at;             /* The commit of its newest version. */
byte row_by, entry_by;   /* Their writers' IDs. An ID is the count at the first write. */
bool has_entry;          /* Even a tombstone. */
bool row_open, entry_open, garbled;
/* The floor never passes these. An open writer holds it from its first write. */
byte reader_pin = NONE, writer_pin = NONE, mover_pin = NONE;
byte floor;
bool writers_done;

#define XMIN (row_open -> writer_pin : now)

inline commit() {
  now++;
  value[now] = value[now - 1]; apart[now] = apart[now - 1]; entry[now] = entry[now - 1]
}

active proctype cleanup() {
  do
  :: atomic { floor < now && floor < reader_pin && floor < writer_pin && floor < mover_pin -> floor++ }
  od
}

active proctype reader() {
  byte snapshot, side, seen;
  bool cell;
  atomic { now > 0 -> snapshot = now; reader_pin = XMIN };
  if
  :: side = entry[snapshot]; atomic { cell = apart[snapshot]; seen = value[snapshot] }
  :: atomic { cell = apart[snapshot]; seen = value[snapshot] }; side = entry[snapshot]
  fi;
  atomic {
    assert(!cell || side == seen);
    assert(!garbled || snapshot >= row_at);
    snapshot = 0; side = 0; seen = 0; cell = false; reader_pin = NONE
  }
}

active proctype writers() {
  byte n, next;
  bool had, will;
  now > 0;
  for (n : 1 .. WRITES) {
    atomic { writer_pin = now; had = apart[now] };
    /* It writes the row, and its statement's snapshot gives way to its ID. */
    atomic {
      row_open = true; writer_pin = now;
      if
      :: next = value[now]; will = had   /* A fixed column. */
      :: next = n + 1; will = false
      :: next = n + 1; will = true
      fi
    };
    atomic {
      entry_open = had != will || will && next != value[now];
#ifdef BROKEN_NO_OVERWRITE
      entry_open = entry_open && (had || entry[now] == 0);
#endif
    };
    atomic {
      if
      :: commit(); value[now] = next; apart[now] = will; row_at = now; row_by = writer_pin;
         garbled = false;
         if
         :: entry_open -> entry[now] = (will -> next : 0); entry_by = writer_pin; has_entry = true
         :: else
         fi
      :: skip   /* It rolls back. */
      fi;
      row_open = false; entry_open = false; writer_pin = NONE; next = 0; had = false; will = false
    }
  }
  writers_done = true
}

inline wait_for_floor() {
  atomic { commit(); awaited = now };
  floor >= awaited
}

active proctype mover() {
  byte awaited, taken, snapshot, copied, t;
  bool wanted;
  atomic { value[0] = 1; commit() };

  copied = (apart[now] -> 0 : value[now]);
  atomic {
    commit(); awaited = now;
    if
    :: copied != 0 && !has_entry && !entry_open ->
       entry[now] = copied; entry_by = now - 1; has_entry = true
    :: else
    fi
  };
#ifndef BROKEN_STRIP_AT_ONCE
  floor >= awaited;
#endif

  taken = floor;
  atomic {
    mover_pin = XMIN; snapshot = now;
#ifdef BROKEN_STRIP_UNMATCHED
    wanted = !apart[now] && entry[now] != 0
#else
    wanted = !apart[now] && entry[now] == value[now]
#endif
  };
  atomic {
    if
#ifdef BROKEN_STRIP_UNSETTLED
    :: wanted && !row_open && row_at <= snapshot -> garbled = true;
#else
    :: wanted && !row_open && row_by < taken -> garbled = true;
#endif
       for (t : row_at .. now) { apart[t] = true }
    :: else
    fi;
    mover_pin = NONE
  };
  wait_for_floor();
#ifndef BROKEN_SWEEP_EARLY
  wait_for_floor();
#endif

sweep:
  taken = floor;
  atomic { mover_pin = XMIN; wanted = !apart[now] && entry[now] != 0 };
  atomic {
    if
#ifdef BROKEN_SWEEP_UNSETTLED
    :: wanted && !entry_open ->
#else
    :: wanted && !entry_open && entry_by < taken ->
#endif
       for (t : 0 .. now) { entry[t] = 0 }
       has_entry = false; wanted = false
    :: else
    fi;
    mover_pin = NONE
  };
#ifndef BROKEN_SWEEP_ONCE
  if
  :: wanted -> goto sweep
  :: else
  fi;
#endif
  atomic { writers_done -> assert(apart[now] || entry[now] == 0) }
}
