/* Locks that pass on when a commit is appended, before it is saved (src/txn/README.md).
 *
 * Sessions take a lock, shared or alone, and may commit under it. The log counts commits. The
 * promise is what locks held until the save would give: from its grant on, a session misses nothing
 * that an earlier holder in a conflicting mode committed or saw. Nor does a second connection that
 * its client uses once it has had a reply.
 *
 * BROKEN_GRANT_ADDS_NOTHING: only reading a row makes a session depend on its commit.
 * BROKEN_ONLY_AFTER_A_WAIT: a lock that was free passes nothing on.
 * BROKEN_ONLY_OWN_COMMIT: a holder leaves its commit, but not what it saw.
 * BROKEN_FORGOTTEN_AT_THE_END: a dependency ends with the transaction.
 */
#define SESSIONS 3
#define MAX(a, b) (a > b -> a : b)

byte appended, saved;
byte sharers;
bool held_alone;
byte legacy[2];  /* Left by holders: [0] by those who shared, [1] by those who held it alone. */
byte truth[2];   /* The same, as the promise counts it. */

inline snapshot_at_saved() { atomic { saved >= depends; assert(saved >= owed) } }

active proctype log_writer() {
  do
  :: atomic { saved < appended -> saved++ }
  od
}

/* It has no lock in common with the sessions, which can only read its commit. */
active proctype stranger() { appended++ }

active [SESSIONS] proctype session() {
  bool alone, waited;
  byte depends, own, owed;
  atomic {
    if :: alone = true :: skip fi;
    waited = held_alone || (alone && sharers > 0)
  }
  atomic {
    !held_alone && !(alone && sharers > 0);
    if :: alone -> held_alone = true :: else -> sharers++ fi;
    owed = (alone -> MAX(truth[0], truth[1]) : truth[1]);
#ifndef BROKEN_GRANT_ADDS_NOTHING
    depends = (alone -> MAX(legacy[0], legacy[1]) : legacy[1]);
#endif
#ifdef BROKEN_ONLY_AFTER_A_WAIT
    depends = (waited -> depends : 0);
#endif
    waited = false
  }
  if
  :: snapshot_at_saved()  /* REPEATABLE READ, or a reply and then another connection. */
  :: atomic { depends = appended; owed = appended }  /* READ COMMITTED reads unsaved rows. */
  :: skip
  fi;
  if
  :: atomic { appended++; own = appended; depends = own; owed = own }
  :: skip
  fi;
  atomic {
    truth[alone] = MAX(truth[alone], owed);
#ifdef BROKEN_ONLY_OWN_COMMIT
    legacy[alone] = MAX(legacy[alone], own);
#else
    legacy[alone] = MAX(legacy[alone], depends);
#endif
#ifdef BROKEN_FORGOTTEN_AT_THE_END
    depends = own;
#endif
    if :: alone -> held_alone = false :: else -> sharers-- fi
  }
  snapshot_at_saved()  /* Its next transaction, at either level. */
}
