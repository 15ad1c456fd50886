/* Keeping a snapshot under a name, against the floor and a failover (src/txn/kept_table.h).
 *
 * A session on a replica asks the primary to keep its snapshot, and another drops the name. The
 * session's own pin counts for nothing: its lease may lapse at any moment. The primary may die, and
 * its successor has the saved log, with any part of the rest.
 *
 * The promises: no keep succeeds for a snapshot that the log's floor had passed. Afterwards, only
 * the retention limit passes it before the record that drops it. And once a drop is acknowledged,
 * no later import is given that snapshot, whichever node it asks.
 *
 * BROKEN_TRUSTS_THE_ASKER: the primary takes the snapshot because a replica's session has it.
 * BROKEN_RECORD_BEFORE_PIN: it checks the floor and logs the name, and only then pins.
 * BROKEN_NO_SECOND_LOOK: it misses a floor that the retention limit logged before its record.
 * BROKEN_ANSWERS_UNSAVED: it answers before the record is saved.
 * BROKEN_UNPINS_FIRST: a drop lets the pin go before it is logged.
 * BROKEN_CLEANS_BEFORE_PINNING: a new primary starts its cleanup, and then pins what is kept.
 * BROKEN_REPLICA_RESOLVES: a replica looks the name up in what it has replayed.
 * BROKEN_NO_CONFIRMATION: a primary gives a name's snapshot without asking a voter.
 */
mtype = {KEEP, DROP, FLOOR, FORCED};
#define MOST 4

mtype record[MOST];
byte appended, saved;
byte primary;       /* 0, and 1 after the failover. */
bool old_has_name;  /* In the first primary's table, which stays as it was. */

/* The primary's memory. */
bool has_name, pinned, passed, floor_logged, cleans = true, table_locked;
bool leased = true;

bool kept, dropping, dropped;  /* What clients have been told, or have asked for. */

inline append(kind) { record[appended] = kind; appended++ }

/* What a node knows once it has replayed up to `end`. */
inline replay(end) {
  named = false; below = false; forced = false;
  for (i : 0 .. MOST - 1) {
    if
    :: i < end && record[i] == KEEP -> named = true
    :: i < end && record[i] == DROP -> named = false
    :: i < end && record[i] == FORCED -> below = true; forced = true
    :: i < end && record[i] == FLOOR -> below = true; assert(!named || forced || !kept)
    :: else
    fi
  }
}

/* One step of a call that began on the primary `at`. The call dies with it. */
#define STEP(what) atomic { if :: primary == at -> what :: else -> goto died fi }
#define LOCK STEP(!table_locked; table_locked = true)
#define AWAIT_SAVED atomic { saved >= position || primary != at }

active proctype lease() { leased = false }

active proctype voters() {
  do
  :: atomic { saved < appended -> saved++ }
  od
}

active proctype keeper() {
  byte at, position;
  bool was_passed;
  at = primary;
  LOCK;
#if defined(BROKEN_TRUSTS_THE_ASKER)
  STEP(pinned = true);
#elif defined(BROKEN_RECORD_BEFORE_PIN)
  STEP(if :: passed -> table_locked = false; goto died :: else fi);
#else
  STEP(if :: passed -> table_locked = false; goto died :: else -> pinned = true fi);
#endif
  STEP(was_passed = floor_logged; append(KEEP); has_name = true; position = appended);
#if defined(BROKEN_RECORD_BEFORE_PIN)
  STEP(if :: passed -> table_locked = false; goto died :: else fi);
  STEP(pinned = true);
#elif !defined(BROKEN_TRUSTS_THE_ASKER) && !defined(BROKEN_NO_SECOND_LOOK)
  STEP(if
       :: passed -> append(DROP); has_name = false; pinned = false; table_locked = false; goto died
       :: else
       fi);
#endif
  STEP(table_locked = false);
#ifndef BROKEN_ANSWERS_UNSAVED
  AWAIT_SAVED;
#endif
  STEP(assert(!was_passed); kept = true);
died:
  skip
}

active proctype dropper() {
  byte at, position;
  atomic { kept; at = primary; dropping = true }
  LOCK;
#ifdef BROKEN_UNPINS_FIRST
  STEP(pinned = false);
#endif
  STEP(append(DROP); has_name = false; position = appended);
  STEP(pinned = false; table_locked = false);
  AWAIT_SAVED;
  STEP(dropped = true);
died:
  skip
}

active proctype cleanup() {
  byte at;
  mtype kind;
died:
  do
  :: atomic { cleans && !passed && !pinned && !leased -> passed = true; kind = FLOOR; at = primary }
     STEP(append(kind); floor_logged = true)
  :: atomic { cleans && !passed -> passed = true; kind = FORCED; at = primary }
     STEP(append(kind); floor_logged = true)
  od
}

active proctype failover() {
  byte i;
  bool named, below, forced;
  atomic {
    do
    :: saved < appended -> saved++
    :: break
    od;
    appended = saved;
    replay(saved);
    old_has_name = has_name;
    primary = 1; has_name = named; passed = below; floor_logged = below;
    pinned = false; table_locked = true;
#ifndef BROKEN_CLEANS_BEFORE_PINNING
    cleans = false
#endif
  }
  atomic { pinned = has_name && !passed; table_locked = false; cleans = true }
}

/* The saved log, at any moment, as any replica or later primary will replay it. */
active proctype audit() {
  byte i;
  bool named, below, forced;
  atomic { kept; replay(saved); assert(named || dropping) }
}

active proctype importer() {
  byte i, replayed;
  bool named, below, forced;
  atomic {
    dropped;
#if defined(BROKEN_REPLICA_RESOLVES)
    select (replayed : 0 .. saved);
    replay(replayed);
#elif defined(BROKEN_NO_CONFIRMATION)
    if :: named = has_name :: primary == 1 -> named = old_has_name fi;
#else
    named = has_name;  /* The old primary gets no confirmation, and so gives no answer. */
#endif
    assert(!named)
  }
}
