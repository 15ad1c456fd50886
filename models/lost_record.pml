/* etcd and disks go back while a node that knows better is running: saved log is never erased.
 *
 * Nodes 0 to 2 are the first voters. Node 3 is a replica, which may take node 2's place.
 * A log is the number of commits in it. Then every node stops, etcd may
 * be restored, and two disks may go back. Node 3 starts before the election, or after it.
 *
 * BROKEN_NO_MEMORY     Folders remember no record, so the election goes by etcd's old one.
 * BROKEN_NO_INQUIRY    Restarted voters elect without asking the other members.
 * BROKEN_ALWAYS_COPY   A node replaces its data whenever the primary lacks some of it.
 */

#define COMMITS 3

byte log[4];         /* What each disk holds. */
byte known[4];       /* How much of that it knows to be saved. */
byte remembers[4];   /* The newest record that it has seen: 1 once node 3 is a voter. */
byte record, note;   /* In etcd. */
byte saved;
byte witnessed;      /* What node 3 holds when the nodes start again. */
bool runs;           /* Node 3. */
bool asked;
byte best;

#define VOTES(n) ((n) < 2 || (n) == 2 + record)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

inline commit(second) {
  saved++;
  log[0] = saved;
  known[0] = saved;
  log[second] = saved
}

inline go_back(n) {
  if
  :: log[n] = 0; known[n] = 0; remembers[n] = 0
  :: skip
  fi
}

init {
  do
  :: saved < COMMITS -> commit(1)
  :: saved < COMMITS -> commit(2 + record)
  :: log[3] = saved; known[3] = saved
  :: note = saved
  :: record == 0 && log[3] == saved -> record = 1; remembers[0] = 1; remembers[3] = 1
  :: break
  od;

  go_back(0);
  if
  :: go_back(1)
  :: record = 0; note = 0   /* etcd is restored, and node 1 keeps its disk. */
  fi;
#ifdef BROKEN_NO_MEMORY
  remembers[0] = 0;
  remembers[3] = 0;
#endif
  witnessed = known[3];
  if
  :: runs = true
  :: !VOTES(3)
  fi;
#ifdef BROKEN_NO_INQUIRY
  asked = VOTES(3);
#else
  asked = runs;
#endif

  best = MAX(MAX(log[0], log[1]), log[2 + record]);
  if
  :: remembers[0] > record || best < note
  :: asked && (remembers[3] > record || known[3] > best)
  :: else ->
     /* It opens. Whatever a running node holds of the saved log is in the new one. */
     assert(!runs || best >= log[3]);
     if
#ifndef BROKEN_ALWAYS_COPY
     :: known[3] > best
#endif
     :: else -> log[3] = best
     fi
  fi;
  assert(log[3] >= witnessed)
}
