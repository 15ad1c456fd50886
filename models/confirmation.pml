/* A primary's replies against its successor's commits, with no clock at all
 * (src/sql/session/replies/reply_gate.h, src/txn/read_lease.h).
 *
 * Sessions send two requests each, which take one lock. They share rounds of questions to a voter.
 * A session picks its round as its request arrives, and may ask for it then, so the answer can be
 * older than the lock and than what the statement reads.
 *
 * The promise: no reply tells of data if a successor had committed before its request was sent.
 *
 * BROKEN_COUNTS_GO_EARLY: a row count needs no confirmation.
 * BROKEN_ROUND_UNDER_WAY: a round that began before the request will do.
 * BROKEN_ONCE_A_TRANSACTION: the first statement's round serves the later ones.
 * BROKEN_EARLIER_COMMIT: a commit that was saved before the request will do.
 */
#define SESSIONS 2
#define REQUESTS 2
#define MAX(a, b) (a > b -> a : b)

bool fenced;      /* The voter has moved on to a later epoch. */
bool superseded;  /* A client has been told of the successor's commit. */
byte wanted, begun, confirmed;
byte holder;      /* Of the lock. No session has the process number zero. */

active proctype successor() {
  fenced = true;
  superseded = true
}

active proctype confirmer() {
  do
  :: atomic { wanted > confirmed -> begun++ }
     !fenced;          /* The voter answers, and the answer may take long to arrive. */
     confirmed = begun
  od
}

active [SESSIONS] proctype session() {
  byte requests, round;
  bool stale, committed, only_counts;
  do
  :: requests < REQUESTS ->
     atomic { requests++; stale = superseded }  /* The client sends it. */
     atomic {
#if defined(BROKEN_ROUND_UNDER_WAY)
       round = MAX(begun, 1);
#elif defined(BROKEN_ONCE_A_TRANSACTION)
       round = (holder == _pid -> round : begun + 1);
#else
       round = begun + 1;
#endif
#ifndef BROKEN_EARLIER_COMMIT
       committed = false;
#endif
       if :: only_counts = true :: only_counts = false fi
     }
     if
     :: wanted = MAX(wanted, round)
     :: skip
     fi;
     atomic { holder == 0 || holder == _pid -> holder = _pid }
     if
     :: holder = 0; atomic { !fenced -> committed = true }  /* The voter saves its commit. */
     :: skip
     fi;
     if
     :: committed
#ifdef BROKEN_COUNTS_GO_EARLY
     :: only_counts
#endif
     :: else -> wanted = MAX(wanted, round); confirmed >= round
     fi;
     assert(!stale)
  :: requests == REQUESTS -> holder = (holder == _pid -> 0 : holder); break
  od
}
