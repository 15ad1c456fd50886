/* A row's lock stands in for a serializable writer's read of it (src/txn/README.md).
 *
 * The writer may read a row, and then changes one, which takes that out of its read set. If the row
 * is newer than its snapshot, it takes the newer version in place of the statement's read. It may
 * roll that back to a savepoint, and its client remembers what it learnt.
 *
 * The promise: when it commits, every value that it has learnt is the newest of other transactions.
 *
 * BROKEN_ROLLBACK_FORGETS: what was changed does not count as read again once its lock has gone.
 * BROKEN_REPLACES_ANY_READ: the newer version also takes the place of an earlier read.
 * BROKEN_SECOND_CHANGE_FORGETS: a change of its own version takes a read out too.
 * BROKEN_REPLACES_UNLOCKED: the newer version is taken before the lock is.
 */
#define ROWS 2

byte version[ROWS];
bool is_locked[ROWS];

active proctype others() {
  byte row, turn;
  for (turn : 1 .. 3) {
    select (row : 0 .. ROWS - 1);
    atomic { !is_locked[row] -> version[row]++ }
  }
}

/* One more than the oldest version that it has learnt. */
inline learn(value) { if :: !learnt[row] || value < learnt[row] -> learnt[row] = value + 1 :: else fi }

active proctype writer() {
  byte snapshot[ROWS], learnt[ROWS], row, newer;
  bool is_read[ROWS];
  atomic { for (row : 0 .. ROWS - 1) { snapshot[row] = version[row] } }
  if
  :: select (row : 0 .. ROWS - 1); is_read[row] = true; learn(snapshot[row])
  :: skip
  fi;

  select (row : 0 .. ROWS - 1);
#ifdef BROKEN_REPLACES_UNLOCKED
  newer = version[row];
  is_locked[row] = true;
#else
  is_locked[row] = true;
  newer = version[row];
#endif
  learn(newer);
#ifdef BROKEN_REPLACES_ANY_READ
  is_read[row] = false;
#endif

  /* The statement may read the row in its snapshot once more, and then change it again. */
  if
  :: is_read[row] = true; learn(snapshot[row]);
#ifdef BROKEN_SECOND_CHANGE_FORGETS
     is_read[row] = false
#endif
  :: skip
  fi;

  if
  :: atomic {
#ifndef BROKEN_ROLLBACK_FORGETS
       is_read[row] = true;
#endif
       is_locked[row] = false
     }
  :: skip
  fi;

  atomic {
    for (row : 0 .. ROWS - 1) {
      if :: is_read[row] && version[row] != snapshot[row] -> goto ended :: else fi
    }
    for (row : 0 .. ROWS - 1) { assert(!learnt[row] || learnt[row] == version[row] + 1) }
  }
ended:
  atomic { for (row : 0 .. ROWS - 1) { is_locked[row] = false } }
}
