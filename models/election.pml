/* Elections, restarts with an old disk, and voter replacement: no saved record is ever lost.
 *
 * Nodes 0 to 2 are the first voters, node 3 is a spare, and node 0 leads in epoch 1. There are no
 * clocks: an election or a replacement may begin at any moment.
 *
 * A log is a set of bits. Epoch e writes its epoch record, bit 2(e-1), and then at most one commit,
 * the next bit. So the better of two logs is the greater number, and what they share is their
 * intersection.
 *
 * A restarted node may find a receipt for what it held, and then stays trusted if it holds all that.
 * The real protocol asks more: that the other voter of the majority has not restarted.
 *
 * In a third scenario node 3 is a new machine, which takes node 2's name while that goes on running.
 * In a fourth, node 2 runs an old release until it is upgraded. Any election may raise the cluster
 * version, since a node can be put back just after the operator's command has looked at it.
 *
 * BROKEN_EPOCH_AFTER_FENCING  A candidate fences first and takes its epoch in etcd last. A fenced
 *                             voter restarts, reads the old epoch, and serves the old primary.
 * BROKEN_CAUGHT_UP_AT_SAVED   A restarted voter is trusted once it holds the saved log. An
 *                             acknowledgement from before its restart then saves more.
 * BROKEN_RECEIPT_UNCHECKED    A restarted voter that finds its receipt is trusted, whatever its log.
 * BROKEN_SWAP_BEFORE_CATCH_UP A new voter enters the record without what the old one held.
 * BROKEN_VOTER_IS_A_NAME      A node that has heard of the new machine still listens to the old.
 * BROKEN_RECORD_WITHOUT_HOLDERS  A candidate takes its epoch without learning of the new machine.
 * BROKEN_OLD_RELEASE_GOES_ON  A node follows or votes in an epoch whose version it does not know.
 * BROKEN_VERSION_FORGOTTEN    An election's record does not keep the version of the last one.
 */

#define NODES 4
/* The scenarios are searched apart, since together they have too many states. */
#define LAST_EPOCH (with_spare -> 2 : 3)
#define MOST_RESTARTS (with_spare -> 1 : (with_twin || with_old -> 0 : 2))

#define BIT(n) (1 << (n))
#define HAS(set, part) (((set) & (part)) == (part))
#define LOWEST(set) ((set) & -(set))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define EPOCH_RECORD(e) BIT(2 * ((e) - 1))
#define COMMIT(e) BIT(2 * (e) - 1)

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Node {
  mtype role = FOLLOWER;
  byte epoch = 1;      /* The newest that it knows of. It works for no other. */
  byte log = 1;
  bool trusted = true;
  byte target;         /* What it must hold to be trusted. Zero until it connects. */
  byte voters;         /* Of a candidate or leader: those in its record. */
  byte fenced;         /* Of a candidate: who reported a log no better than its own, */
  byte vouchers;       /* and which of those were trusted. */
  byte acknowledged;   /* Of a leader: the most that a counted follower has reported. */
  bool knows_twin;     /* That node 3 holds node 2's name. */
}

Node node[NODES];
byte etcd_epoch = 1;
byte etcd_voters = 7;
byte saved = 1;

bool with_spare;
bool with_twin;
bool twin_enrolled;
bool with_old;
bool upgraded;
byte raised;  /* The records of the epochs that have the new version. */
byte restarts;
byte damaged = NODES;  /* The one node whose disk has gone back, until it is trusted again. */

/* One replacement, by node 0 in epoch 1: of node 2 by node 3. */
bool replacing;
byte mark;
bool joiner_ready;

#define me node[n]
#define peer node[p]
#define FOLLOWS (me.role == FOLLOWER && peer.role == LEADER && me.epoch == peer.epoch)
#define NAME(i) BIT((with_twin && (i) == 3 -> 2 : (i)))
#ifdef BROKEN_VOTER_IS_A_NAME
#define HEARS(i, caller) true
#else
#define HEARS(i, caller) !((caller) == 2 && node[i].knows_twin)
#endif
#define IS_OLD(i) (with_old && !upgraded && (i) == 2)
#ifdef BROKEN_OLD_RELEASE_GOES_ON
#define CAN_WORK(i, e) true
#else
#define CAN_WORK(i, e) !(IS_OLD(i) && HAS(raised, EPOCH_RECORD(e)))
#endif
#define COUNTED (HAS(peer.voters, NAME(n)) && !(replacing && p == 0 && n == 2))
#define QUORUM (HEARS(n, n) && (COUNT(me.vouchers) >= 2 || me.fenced == me.voters))

inline enter_epoch(i, newer) {
  if
  :: node[i].role == LEADER && i == 0 -> replacing = false; mark = 0; joiner_ready = false
  :: else
  fi;
  node[i].role = FOLLOWER;
  node[i].epoch = newer;
  node[i].target = 0;
  node[i].voters = 0;
  node[i].fenced = 0;
  node[i].vouchers = 0;
  node[i].acknowledged = 0
}

inline trust() {
  me.trusted = true;
  me.target = 0;
  damaged = (damaged == n -> NODES : damaged)
}

inline stand() {
  if
  :: with_old -> raised = raised | EPOCH_RECORD(etcd_epoch + 1)
#ifdef BROKEN_VERSION_FORGOTTEN
  :: skip
#else
  :: !HAS(raised, EPOCH_RECORD(etcd_epoch))
#endif
  fi;
  enter_epoch(n, etcd_epoch + 1);
#ifndef BROKEN_EPOCH_AFTER_FENCING
  etcd_epoch++;
#endif
  me.role = CANDIDATE;
  me.voters = etcd_voters;
#ifndef BROKEN_RECORD_WITHOUT_HOLDERS
  me.knows_twin = twin_enrolled;
#endif
  me.fenced = (HEARS(n, n) -> NAME(n) : 0);
  me.vouchers = (me.trusted -> me.fenced : 0)
}

inline fence() {
  enter_epoch(p, me.epoch);
  me.knows_twin = me.knows_twin || (with_twin && p == 3);
  if
  :: peer.log <= me.log ->
     me.fenced = me.fenced | NAME(p);
     me.vouchers = me.vouchers | (peer.trusted -> NAME(p) : 0)
  :: else
  fi
}

inline lead() {
#ifdef BROKEN_EPOCH_AFTER_FENCING
  etcd_epoch++;
#endif
  me.role = LEADER;
  me.log = me.log | EPOCH_RECORD(me.epoch);
  me.fenced = 0;
  me.vouchers = 0;
  trust()
}

/* Cuts the follower's tail, takes one more record if there is one, and reports. */
inline replicate() {
  me.log = me.log & peer.log;
  me.log = me.log | LOWEST(peer.log & ~me.log);
  peer.acknowledged = peer.acknowledged | (COUNTED -> me.log : 0);
  joiner_ready = joiner_ready || (replacing && p == 0 && n == 3 && HAS(me.log, mark))
}

/* Its disk keeps that part of its log. */
inline restart(kept) {
  restarts++;
  enter_epoch(n, etcd_epoch);
  if
  :: me.trusted = false  /* The machine has lost power, and so the receipt. */
#ifdef BROKEN_RECEIPT_UNCHECKED
  :: skip
#else
  :: HAS(kept, me.log)
#endif
  fi;
  damaged = (HAS(kept, me.log) -> damaged : n);
  me.log = me.log & kept
}

inline act_alone() {
  if
  :: HAS(etcd_voters, NAME(n)) && etcd_epoch < LAST_EPOCH && me.epoch <= etcd_epoch -> stand()
#ifdef BROKEN_EPOCH_AFTER_FENCING
  :: me.role == CANDIDATE && QUORUM && me.epoch == etcd_epoch + 1 -> lead()
#else
  :: me.role == CANDIDATE && QUORUM -> lead()
#endif
  :: me.epoch < etcd_epoch -> enter_epoch(n, etcd_epoch)
  :: me.role == LEADER && me.epoch < LAST_EPOCH -> me.log = me.log | COMMIT(me.epoch)
  :: me.role == LEADER && HAS(me.acknowledged, EPOCH_RECORD(me.epoch)) ->
     /* Of any two stretches of log that are saved, one extends the other. */
     assert(HAS(me.acknowledged, saved) || HAS(saved, me.acknowledged));
     saved = saved | me.acknowledged
  :: me.target != 0 && HAS(me.log, me.target) -> trust()
  :: restarts < MOST_RESTARTS -> restart(255)
  :: restarts < MOST_RESTARTS && (damaged == NODES || damaged == n) ->
     if
     :: restart(0)
     :: restart(1)
     :: restart(3)
     :: restart(7)
     fi
  :: else
  fi
}

inline act_with_peer() {
  if
  :: me.role == CANDIDATE && HAS(me.voters, NAME(p)) && HEARS(n, p) &&
     (peer.epoch < me.epoch || (peer.epoch == me.epoch && peer.role == FOLLOWER)) -> fence()
  :: FOLLOWS && !me.trusted && me.target == 0 ->
     peer.knows_twin = peer.knows_twin || (with_twin && n == 3);
#ifdef BROKEN_CAUGHT_UP_AT_SAVED
     me.target = saved
#else
     me.target = peer.log
#endif
  :: FOLLOWS && HEARS(p, n) && (me.trusted || me.target != 0) -> replicate()
  :: else
  fi
}

inline replace_voter() {
  if
  :: with_spare && node[0].role == LEADER && node[0].epoch == 1 &&
     node[0].voters == 7 && !replacing ->
     replacing = true;
#ifndef BROKEN_SWAP_BEFORE_CATCH_UP
     mark = node[0].log
#endif
  :: joiner_ready && etcd_epoch == 1 && etcd_voters == 7 -> etcd_voters = 11
  :: replacing && etcd_voters == 11 ->
     node[0].voters = 11; replacing = false; mark = 0; joiner_ready = false
  :: else
  fi
}

inline replace_machine() {
  twin_enrolled = true;
  node[3].epoch = etcd_epoch;
  node[3].log = 0;
  node[3].trusted = false
}

inline pick(i) {
  if
  :: i = 0
  :: i = 1
  :: i = 2
  :: with_spare || twin_enrolled -> i = 3
  fi
}

init {
  byte n, p;
  node[0].role = LEADER;
  node[0].voters = 7;
  if
  :: with_spare = true
  :: with_twin = true
  :: with_old = true
  :: skip
  fi;
end:
  do
  :: atomic { pick(n); if :: CAN_WORK(n, me.epoch) -> act_alone() :: else fi; n = 0 }
  :: atomic {
       pick(n); pick(p);
       if
       :: NAME(n) != NAME(p) && CAN_WORK(n, me.epoch) && CAN_WORK(p, me.epoch) -> act_with_peer()
       :: else
       fi;
       n = 0; p = 0
     }
  :: atomic { IS_OLD(2) -> assert((node[2].log & raised) == 0) }
  :: atomic { IS_OLD(2) -> upgraded = true; n = 2; restart(255); n = 0 }
  :: atomic { replace_voter() }
  :: atomic { with_twin && !twin_enrolled -> replace_machine() }
  od
}
