/* Row counts that leave before the commits that they rest on are saved (src/txn/README.md).
 *
 * Sessions change one account, whose balance must not fall below zero, and add children of a
 * parent that one may have just made. The lock passes on when a commit is appended. Each
 * session also follows a shadow: what its statements would do if only saved commits had been made.
 *
 * The promise: a reply that leaves at once is the one that the shadow gives.
 *
 * BROKEN_CHECK_NOT_REPEATED: the constraint is tried only on the newest version.
 * BROKEN_WHERE_NOT_REPEATED: so is the condition.
 * BROKEN_ZERO_GOES_EARLY: a row that the condition refused needs no wait.
 * BROKEN_OWN_CHANGE_FORGOTTEN: a second change is tried on the saved version, without the first.
 * BROKEN_NOTE_OUTLIVES_ITS_VERSION: it is tried on what the first made of an older saved version.
 * BROKEN_ANY_PARENT: a parent that is not yet saved will do.
 */
#define SESSIONS 3
#define STATEMENTS 2
#define FAILS 2
#define REPLY(balance) (balance < least -> 0 : (balance + change < 0 -> FAILS : 1))

byte appended, saved;
short balance[SESSIONS + 1] = 1;  /* After each commit. */
bool has_parent[SESSIONS + 1];
bool locked;

active proctype log_writer() {
  do
  :: atomic { saved < appended -> saved++ }
  od
}

active [SESSIONS] proctype session() {
  byte statements, reply, noted_on;
  short own, shadow, change, least, tried, noted;
  bool has_changed, adds_parent, is_early;
  atomic { !locked -> locked = true; own = balance[appended] }
  do
  :: atomic {
       statements < STATEMENTS -> statements++;
       if :: change = 1 :: change = -1 :: change = -2 fi;
       if :: least = 0 :: least = 2 fi;
       shadow = balance[saved] + own - balance[appended];
       reply = REPLY(own);
       is_early = saved == appended;
#ifdef BROKEN_ZERO_GOES_EARLY
       is_early = is_early || reply == 0;
#endif
       if
       :: !is_early && reply == 1 ->
          is_early = true;
#ifdef BROKEN_OWN_CHANGE_FORGOTTEN
          tried = balance[saved];
#else
          tried = (has_changed -> noted : balance[saved]);
#endif
#ifndef BROKEN_NOTE_OUTLIVES_ITS_VERSION
          is_early = !has_changed || noted_on == saved;
#endif
          noted = tried + change;
          noted_on = saved;
#ifndef BROKEN_WHERE_NOT_REPEATED
          is_early = is_early && tried >= least;
#endif
#ifndef BROKEN_CHECK_NOT_REPEATED
          is_early = is_early && noted >= 0;
#endif
       :: else
       fi;
       assert(!is_early || reply == REPLY(shadow));
       if
       :: reply == 1 -> own = own + change; has_changed = true
       :: else
       fi;
       change = 0; shadow = 0; least = 0; tried = 0; reply = 0
     }
     is_early || saved == appended
  :: atomic {  /* It inserts a child. */
       statements < STATEMENTS -> statements++;
#ifdef BROKEN_ANY_PARENT
       is_early = has_parent[appended];
#else
       is_early = has_parent[appended] && has_parent[saved];
#endif
       assert(!is_early || has_parent[saved])
     }
     is_early || saved == appended
  :: atomic {
       if :: adds_parent = true :: skip fi;
       balance[appended + 1] = own;
       has_parent[appended + 1] = has_parent[appended] || adds_parent;
       appended++;
       locked = false;
       statements = 0; own = 0; noted = 0; noted_on = 0; has_changed = false; adds_parent = false; is_early = false
     }
     break
  od
}
