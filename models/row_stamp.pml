/* A stamp as a row's lock (src/txn/README.md).
 *
 * Sessions write one row under its leaf's latch. One that finds an open writer's stamp enters that
 * writer in the lock table, and then asks for the lock. A writer may drop its entry at any moment,
 * as a rollback to a savepoint does. Nobody may write over another open writer's stamp.
 *
 * BROKEN_TRUSTS_THE_GRANT: whoever gets the lock just after entering the writer takes the row.
 * BROKEN_NO_LOOK_AFTER_A_WAIT: whoever has waited for the lock takes the row.
 */
#define SESSIONS 3
#define NOBODY SESSIONS

bool latched;
byte stamp = NOBODY;   /* Its open writer. */
byte entered = NOBODY; /* Entered by a waiter, because of the stamp. */
byte granted = NOBODY;

#define FREE (entered == NOBODY && (granted == NOBODY || granted == _pid))

active [SESSIONS] proctype session() {
  bool is_held;
look:
  atomic { !latched -> latched = true }
  atomic {
    is_held = stamp != NOBODY;
    if :: is_held -> entered = stamp :: else fi
  }
  if :: atomic { is_held && granted == _pid -> granted = NOBODY } :: !is_held || granted != _pid fi;
  if
  :: atomic { FREE -> granted = _pid }
#ifndef BROKEN_TRUSTS_THE_GRANT
     if :: is_held -> latched = false; goto look :: else fi
#endif
  :: atomic { !FREE -> latched = false }
     atomic { FREE -> granted = _pid }
#ifdef BROKEN_NO_LOOK_AFTER_A_WAIT
     atomic { !latched -> latched = true }
#else
     goto look
#endif
  fi;
  atomic { assert(stamp == NOBODY); stamp = _pid; latched = false }
  /* A lock that nobody else wanted has no entry. */
  if :: granted = NOBODY :: skip fi;
  do
  :: atomic { entered == _pid -> entered = NOBODY }
  :: atomic {
       stamp = NOBODY;
       entered = NOBODY;
       if :: granted == _pid -> granted = NOBODY :: else fi
     }
     break
  od
}
