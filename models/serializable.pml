/* Serializable writers that validate their reads at commit. See src/txn/README.md.
 *
 * While any serializable writer watches, each commit leaves the keys that it wrote in a short ring.
 * One writer here is of another isolation level, and may have begun before anybody watched.
 *
 * The promise: when a serializable writer's commit is appended, all that it has read is still the
 * newest. So the log's order is a serial order, and each snapshot on any node is a prefix of it.
 *
 * BROKEN_ONLY_SERIALIZABLE_KEYS: other writers leave no keys.
 * BROKEN_OPEN_WRITER_UNCOUNTED: a writer collects its keys only while somebody watches.
 * BROKEN_WATCHES_AFTER_SNAPSHOT: the snapshot is taken before the watch begins.
 * BROKEN_SAVED_SNAPSHOT: it is of the saved log, which can be from before the watch began.
 * BROKEN_ONLY_SAVED_COMMITS: reads are checked against saved commits, and not appended ones.
 * BROKEN_NO_CHECK_UNDER_MUTEX: those appended during the check are missed.
 * BROKEN_FORGOTTEN_PASSES: a commit that has left the ring counts as no conflict.
 * BROKEN_MOVES_UNCHECKED: a snapshot moves on without a check of the earlier reads.
 */
#define COMMITS 4
#define RING 2

byte appended, saved, watchers;
byte wrote[COMMITS + 1]; /* The keys of each commit, as bits. */
byte noted[COMMITS + 1]; /* What the ring has of them. */

#ifdef BROKEN_ONLY_SAVED_COMMITS
#define NEWEST saved
#else
#define NEWEST appended
#endif

inline any_key(key) { if :: key = 1 :: key = 2 fi }

inline append(keys, told) {
  appended++; wrote[appended] = keys; noted[appended] = (watchers > 0 -> told : 0)
}

/* Checks the reads against the commits after `checked`, or ends the transaction. */
inline validate() {
  do
  :: checked < NEWEST ->
     checked++;
     if
#ifdef BROKEN_FORGOTTEN_PASSES
     :: checked + RING > appended && (noted[checked] & reads) != 0 -> goto ended
#else
     :: checked + RING <= appended || (noted[checked] & reads) != 0 -> goto ended
#endif
     :: else
     fi
  :: else -> break
  od
}

inline read() { any_key(key); reads = reads | key; if :: !read_at[key] -> read_at[key] = snapshot + 1 :: else fi }

active proctype voters() {
  do
  :: atomic { saved < appended -> saved++ }
  od
}

active proctype other_writer() {
  byte key, told, turn;
  for (turn : 1 .. 2) {
    atomic {
      any_key(key);
#if defined(BROKEN_ONLY_SERIALIZABLE_KEYS)
      told = 0
#elif defined(BROKEN_OPEN_WRITER_UNCOUNTED)
      told = (watchers > 0 -> key : 0)
#else
      told = key
#endif
    }
    atomic { append(key, told) }
  }
}

active [2] proctype serializable_writer() {
  byte snapshot, checked, reads, key, n;
  byte read_at[3]; /* One more than the snapshot in which it first read the key. */
#if defined(BROKEN_WATCHES_AFTER_SNAPSHOT)
  snapshot = appended;
  watchers++;
#elif defined(BROKEN_SAVED_SNAPSHOT)
  watchers++;
  snapshot = saved;
#else
  watchers++;
  snapshot = appended;
#endif
  atomic { checked = snapshot; read() }
  if
  :: atomic {  /* It has met a newer row, and tries that statement again. */
#ifdef BROKEN_MOVES_UNCHECKED
       checked = appended;
#endif
       validate(); snapshot = checked
     }
  :: skip
  fi;
  atomic { read() }
  atomic { validate() }
  atomic {
#ifndef BROKEN_NO_CHECK_UNDER_MUTEX
    validate();
#endif
    for (n : 1 .. appended) {
      assert((wrote[n] & reads & 1) == 0 || n < read_at[1]);
      assert((wrote[n] & reads & 2) == 0 || n < read_at[2])
    }
    any_key(key);
    append(key, key)
  }
ended:
  watchers--
}
