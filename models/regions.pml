/* Two regions that pass the right to write between them (src/cluster/protocol/region.h).
 *
 * Each has a record in its own etcd, which changes by compare-and-swap. Whoever reads the other's
 * may act on that at any later time, and any command may stop at any step. Within a region,
 * election.pml stands for the rest: a new record fences a primary that has not handed over itself.
 *
 * The promises: without --force, two regions never write, and one that opens has every saved
 * commit. With it, two never write if there is a lease, unless an operator has reopened one that
 * has had no lease since. Without a lease, the one with the lower turn stops once it hears of the
 * other, and does not reopen after an outage until it has.
 *
 * BROKEN_SAVES_WHILE_HANDING_OVER: the primary counts its voters until etcd has answered.
 * BROKEN_RESUMES_AFTER_SENDING: it calls the switch off although its swap may still land.
 * BROKEN_OPENS_SHORT: the taker does not need the log that was handed over.
 * BROKEN_TAKES_OLD_TURN: a standby takes a turn that is no higher than its own.
 * BROKEN_UNDOES_ALONE: the old region takes its turn back because it saw that the other had not taken it.
 * BROKEN_FORCES_IN_SAME_TURN: a forced promotion takes no new turn.
 * BROKEN_WAITS_BEFORE_SWAP: a forced promotion waits the lease out, and then stops renewing it.
 * BROKEN_LEASE_FROM_ANSWER: a lease starts when the answer comes, not when the question left.
 * BROKEN_REOPENS_UNHEARD: a region opens after an outage without a look at the other.
 * BROKEN_KEEPS_EXCUSE: an operator's leave to go on without the lease outlasts the next lease.
 */
mtype = {IN_CHARGE, STANDBY, FORCED};
#define MOST_TURNS 4
#define MOST_COMMITS 2

mtype part[2];
byte turn[2], handed[2];
byte held[2];   /* The saved commits that it has. */
byte commits;   /* All that were saved, while nobody has forced. */
bool has_lease, was_forced;
bool open[2];   /* It has a primary that takes statements. */
bool saves[2];  /* That counts its voters. */
bool sent[2];   /* Its swap to STANDBY is on its way. */
byte offered[2];
bool leased[2], cleared[2], needs_lease[2], waited[2], asked_lately[2];
bool excused[2], may_excuse = true;
bool is_unfenced; /* What the operator has been told. */

#define writes(r) (open[r] && saves[r] && (leased[r] || !needs_lease[r] || excused[r]))

inline stop(r) { open[r] = false; saves[r] = false; sent[r] = false }
inline become(r, new_part, new_turn) { part[r] = new_part; turn[r] = new_turn; stop(r) }
inline pass_time() {
  leased[0] = false; leased[1] = false; asked_lately[0] = false; asked_lately[1] = false;
  cleared[0] = open[0]; cleared[1] = open[1]
}

proctype region(bit r) {
  do
  :: d_step { writes(r) && commits < MOST_COMMITS ->
       assert(!writes(1 - r) || (was_forced && (!has_lease || is_unfenced)));
       held[r]++; commits++ }
  :: d_step { part[r] == STANDBY && open[1 - r] && turn[r] == turn[1 - r] -> held[r] = held[1 - r] }
  :: d_step { open[r] -> stop(r) }
  /* An election. */
  :: d_step {
#ifndef BROKEN_REOPENS_UNHEARD
       cleared[r] &&
#endif
#ifndef BROKEN_OPENS_SHORT
       (part[r] == FORCED || held[r] >= handed[r]) &&
#endif
       !open[r] && (part[r] == IN_CHARGE || (part[r] == FORCED && waited[r])) ->
       assert(was_forced || (held[r] == commits && !writes(1 - r)));
       assert(cleared[r] || part[1 - r] == STANDBY || turn[1 - r] < turn[r]);
       part[r] = IN_CHARGE; open[r] = true; saves[r] = true }
  /* Handing over. The standby's disks may have lost what it reported. */
  :: d_step { open[r] && saves[r] && !sent[r] && turn[r] < MOST_TURNS ->
#ifndef BROKEN_SAVES_WHILE_HANDING_OVER
       saves[r] = false;
#endif
       offered[r] = held[r]; sent[r] = true }
#ifdef BROKEN_RESUMES_AFTER_SENDING
  :: d_step { sent[r] -> saves[r] = true }
#endif
  :: d_step { sent[r] -> handed[r] = offered[r]; become(r, STANDBY, turn[r] + 1) }
  :: d_step { pass_time() }
  /* `baton reopen`, once. */
  :: d_step { r == 0 && may_excuse && has_lease && open[r] && !leased[r] && !was_forced ->
       may_excuse = false; excused[r] = true; is_unfenced = true; asked_lately[r] = false }
  od
}

/* The nodes' and the commands' reading of the other region's record, and what they do about it. */
proctype reader(bit r) {
  mtype seen_part;
  byte seen_turn, seen_handed, own_turn;
  mtype own_part;
  do
  :: d_step { seen_part = part[1 - r]; seen_turn = turn[1 - r]; seen_handed = handed[1 - r];
              own_turn = turn[r]; own_part = part[r]; asked_lately[r] = true };
     atomic {
       if
       ::
#ifndef BROKEN_LEASE_FROM_ANSWER
          asked_lately[r] &&
#endif
          seen_part == STANDBY && seen_turn <= turn[r] -> leased[r] = true; cleared[r] = true;
#ifndef BROKEN_KEEPS_EXCUSE
          excused[r] = false;
#endif
          is_unfenced = is_unfenced && r != 0
       :: seen_part != STANDBY && seen_turn > turn[r] -> become(r, STANDBY, seen_turn)
       :: own_turn == turn[r] && own_part == part[r] && part[r] == STANDBY && seen_part == STANDBY ->
          if
#ifdef BROKEN_TAKES_OLD_TURN
          :: true ->
#else
          :: seen_turn > turn[r] ->
#endif
             handed[r] = seen_handed; become(r, IN_CHARGE, seen_turn); needs_lease[r] = has_lease;
             leased[r] = false; cleared[r] = false
          /* Giving it back, for the other to take. */
          :: seen_turn > turn[r] && seen_turn < MOST_TURNS ->
             handed[r] = seen_handed; turn[r] = seen_turn + 1
#ifdef BROKEN_UNDOES_ALONE
          :: seen_turn < turn[r] -> become(r, IN_CHARGE, turn[r] + 1); cleared[r] = true
#endif
          :: true
          fi
       :: true
       fi;
       seen_part = 0; seen_turn = 0; seen_handed = 0; own_turn = 0; own_part = 0
     }
  od
}

/* Once: after it the new region has no lease until it has a standby again. */
proctype force() {
  bit r;
  if :: r = 0 :: r = 1 fi;
#ifdef BROKEN_WAITS_BEFORE_SWAP
  d_step { pass_time(); waited[r] = true };
#endif
  d_step { part[r] == STANDBY ->
#ifdef BROKEN_FORCES_IN_SAME_TURN
    become(r, FORCED, turn[r]);
#else
    become(r, FORCED, turn[r] + 1);
#endif
    was_forced = true; needs_lease[r] = false; handed[r] = 0 };
#ifndef BROKEN_WAITS_BEFORE_SWAP
  d_step { pass_time(); waited[r] = true };
#endif
  cleared[r] = cleared[r] || part[r] == FORCED
}

/* Of two that are in charge, one can tell that it is the one to stop. */
proctype order() {
  d_step { part[0] != STANDBY && part[1] != STANDBY && turn[0] == turn[1] -> assert(false) }
}

init {
  atomic {
    if :: has_lease = true :: skip fi;
    part[0] = IN_CHARGE; part[1] = STANDBY; needs_lease[0] = has_lease;
    run region(0); run region(1); run reader(0); run reader(1); run force(); run order()
  }
}
