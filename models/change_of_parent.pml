/* A replica's feedback while it changes parent in the relay tree (src/replication/relay.h).
 *
 * Its standings reach the primary through either of two relays, each of which may hold one back for
 * any time, replace it with a newer one, or die with it. The replica may change parent or restart at
 * any moment. It takes a snapshot of its own, or imports one that is older than all it has reported.
 *
 * The promise: while the lease lasts, the floor never passes a snapshot that has been accepted.
 *
 * BROKEN_NO_STAMPS: a standing that comes late through the old parent is believed.
 * BROKEN_SEQUENCE_ONLY: stamps leave out the placement, so they start again after a restart.
 * BROKEN_OLD_PARENT_RELEASES: the hold ends when the replica leaves its parent.
 * BROKEN_RELAY_CONFIRMS: a relay answers an import before the primary has heard of it.
 * BROKEN_ANY_CONFIRMATION: a confirmation that was meant for an earlier process is accepted.
 */
#define EXPORTED 1
#define NEWEST 2
#define NONE 9
#define MOST_PLACEMENTS 3
#define MOST_SEQUENCE 3
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

typedef Standing { byte placement; byte sequence; byte xmin; bool ticket }
typedef Confirmation { byte placement; byte held }
Standing going_up[2];       /* In each relay. Empty while its placement is zero. */
Confirmation going_down[2];

/* The primary. */
byte floor;
byte hold = EXPORTED;
byte exporter_pin = EXPORTED;
byte newest_placement, newest_sequence;

/* The replica. */
byte parent;
byte placement = 1;
byte sequence;
byte published_xmin = EXPORTED;
byte pin = NONE;
bool asking, accepted;

inline forget(standing) {
  standing.placement = 0; standing.sequence = 0; standing.xmin = 0; standing.ticket = false
}

inline confirm(relay, to, at) { going_down[relay].placement = to; going_down[relay].held = at }

#if defined(BROKEN_NO_STAMPS)
#define IS_NEWER(s) true
#elif defined(BROKEN_SEQUENCE_ONLY)
#define IS_NEWER(s) (s.sequence > newest_sequence)
#else
#define IS_NEWER(s) (s.placement > newest_placement || \
                     (s.placement == newest_placement && s.sequence > newest_sequence))
#endif

active [2] proctype relay() {
  do
  :: atomic {
       going_up[_pid].placement != 0 ->
       if
       :: IS_NEWER(going_up[_pid]) ->
          newest_placement = going_up[_pid].placement;
          newest_sequence = going_up[_pid].sequence;
          hold = MAX(going_up[_pid].xmin, floor);
          if
          :: going_up[_pid].ticket -> confirm(_pid, newest_placement, hold)
          :: else
          fi
       :: else
       fi;
       forget(going_up[_pid])
     }
#ifdef BROKEN_RELAY_CONFIRMS
  :: atomic {
       going_up[_pid].ticket -> confirm(_pid, going_up[_pid].placement, going_up[_pid].xmin)
     }
#endif
  :: atomic { forget(going_up[_pid]); confirm(_pid, 0, 0) }  /* It dies. */
  od
}

active proctype cleanup() {
  do
  :: exporter_pin = NONE
  :: atomic {
       floor = MAX(floor, MIN(MIN(hold, exporter_pin), NEWEST));
       assert(!accepted || floor <= pin)
     }
  od
}

inline change_parent() {
  placement++;
  if
  :: parent = 0
  :: parent = 1
  fi;
#ifdef BROKEN_OLD_PARENT_RELEASES
  hold = NONE
#endif
}

#ifdef BROKEN_ANY_CONFIRMATION
#define IS_OURS(confirmation) (confirmation.placement != 0)
#else
#define IS_OURS(confirmation) (confirmation.placement == placement)
#endif

/* A process imports at most once, so one ticket is enough. */
active proctype replica() {
  do
  :: published_xmin = NEWEST
  :: atomic { pin == NONE -> pin = published_xmin; accepted = true }
  :: atomic { pin == NONE -> pin = EXPORTED; asking = true }
  :: atomic {
       sequence < MOST_SEQUENCE -> sequence++;
       going_up[parent].placement = placement;
       going_up[parent].sequence = sequence;
       going_up[parent].xmin = MIN(pin, published_xmin);
       going_up[parent].ticket = asking
     }
  :: atomic {
       asking && IS_OURS(going_down[parent]) ->
       asking = false;
       accepted = going_down[parent].held <= pin;
       confirm(parent, 0, 0)
     }
  :: atomic { placement < MOST_PLACEMENTS -> change_parent() }
  :: atomic {  /* It restarts, and catches up before it answers. */
       placement < MOST_PLACEMENTS -> change_parent();
       sequence = 0; published_xmin = NEWEST; pin = NONE; asking = false; accepted = false
     }
  od
}
