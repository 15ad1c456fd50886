/* A session that meets the stamp of a rollback undoes that change itself (src/txn/README.md).
 *
 * A row and its index entry each have a stack of changes. The writer changes both, and rolls back
 * to its start. It then either ends, or inserts them again and commits. Its rollback may stall for
 * good, and a crash may begin it again. The waiter wants the row, and then the entry.
 *
 * BROKEN_ASKS_BEFORE_THE_LATCH: the waiter does not ask again whether the change is being undone.
 * BROKEN_ENTERS_ANY_WRITER:     it queues behind a rollback that began just after it had looked.
 * BROKEN_WAKES_ONLY_AT_THE_END: a rollback does not wake those who were waiting.
 * BROKEN_UNDOES_BLINDLY:        the rollback does not look whose the newest change is.
 */
#define ENTRIES 2
#define NOBODY 0
#define WRITER 1
#define WAITER 2

byte stamp[ENTRIES];   /* Whose insert the entry is. No version tells two inserts apart. */
bool latched[ENTRIES];
bool is_open = true, is_undoing, is_entered;
bool is_taken[ENTRIES], is_inserted_again[ENTRIES];

inline undo(entry) {
  atomic {
    !latched[entry];
#ifdef BROKEN_UNDOES_BLINDLY
    stamp[entry] = NOBODY
#else
    if :: stamp[entry] == WRITER -> stamp[entry] = NOBODY :: else fi
#endif
  }
}

inline insert_again(entry) {
  atomic {
    !latched[entry];
    if :: stamp[entry] == NOBODY -> stamp[entry] = WRITER; is_inserted_again[entry] = true :: else fi
  }
}

active proctype writer() {
  atomic { stamp[0] = WRITER; stamp[1] = WRITER; run waiter() }
  atomic {
    is_undoing = true;
#ifndef BROKEN_WAKES_ONLY_AT_THE_END
    is_entered = false
#endif
  }
  do
  :: if :: undo(0); undo(1) :: undo(1); undo(0) fi; break
  :: undo(0) /* And a crash. */
  :: undo(1)
  od;
  if
  :: atomic { is_undoing = false; is_entered = false }
     insert_again(0);
     insert_again(1)
  :: skip
  fi;
  atomic { is_open = false; is_undoing = false; is_entered = false }
}

proctype waiter() {
  byte entry;
  do
  :: entry == ENTRIES -> break
  :: else ->
     atomic { !latched[entry] -> latched[entry] = true }
     if
     :: stamp[entry] == NOBODY ->
        atomic { stamp[entry] = WAITER; is_taken[entry] = true; latched[entry] = false; entry++ }
     :: stamp[entry] == WRITER && !is_open -> atomic { latched[entry] = false; entry++ }
     :: stamp[entry] == WRITER && is_open && is_undoing ->
        latched[entry] = false;
        atomic { !latched[entry] -> latched[entry] = true }
        if
#ifdef BROKEN_ASKS_BEFORE_THE_LATCH
        :: stamp[entry] == WRITER -> stamp[entry] = NOBODY
#else
        :: stamp[entry] == WRITER && is_undoing -> stamp[entry] = NOBODY
#endif
        :: else
        fi;
        latched[entry] = false
     :: stamp[entry] == WRITER && is_open && !is_undoing ->
#ifdef BROKEN_ENTERS_ANY_WRITER
        is_entered = is_open;
#else
        is_entered = is_open && !is_undoing;
#endif
        latched[entry] = false;
        !is_entered
     fi
  od
}

#define IS_KEPT(entry) \
  ((!is_taken[entry] || stamp[entry] == WAITER) && \
   (!is_inserted_again[entry] || stamp[entry] == WRITER))

active proctype promises() {
  if
  :: assert(IS_KEPT(0) && IS_KEPT(1))
  :: assert(!(is_undoing && is_entered)) /* Nobody waits for a rollback. */
  fi
}
