/* A replica's reader against the primary's cleanup (src/txn/replay.h), with feedback,
 * disconnections, a lease that can lapse, and a snapshot that is either taken on the replica or
 * exported on the primary and imported here.
 *
 * The promises: a reader never interprets a page that lacks versions it needs, and it is revoked
 * only if the lease has lapsed.
 *
 * BROKEN_NO_REVOCATION: safety rests on feedback alone.
 * BROKEN_RECLAIM_FIRST: versions are removed before the floor is in the log.
 * BROKEN_CHECK_FIRST: the reader checks its pin and then copies.
 * BROKEN_NO_LEASE: a disconnection ends the hold at once.
 * BROKEN_REPORT_PINS_ONLY: feedback leaves out the snapshot that the replica could hand out now.
 * BROKEN_NO_CONFIRMATION: an import answers before the primary has heard of its pin.
 */
#define EXPORTED 1
#define NEWEST 3
#define NONE 9
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

mtype = {commit, floor_record, reclaim, report, confirm};
chan log = [4] of {mtype, byte};
chan feedback = [2] of {mtype, byte};
chan confirmation = [1] of {bool};
bool connected = true;
bool lapsed;

/* The primary. */
byte saved_xmin = EXPORTED;
byte floor;
byte hold = EXPORTED;
byte exporter_pin = EXPORTED;

/* The replica. */
byte published_xmin = EXPORTED;
byte replica_floor;
byte reclaimed_below;
byte pin = NONE;
bool revoked;

#define OWN_PIN (revoked -> NONE : pin)
#ifdef BROKEN_REPORT_PINS_ONLY
#define OLDEST OWN_PIN
#else
#define OLDEST MIN(OWN_PIN, published_xmin)
#endif

active proctype primary() {
  byte horizon;
  do
  :: atomic { saved_xmin < NEWEST && nfull(log) -> saved_xmin++; log ! commit, saved_xmin }
  :: exporter_pin = NONE
  :: atomic {
       horizon = MIN(saved_xmin, exporter_pin);
       horizon = MIN(horizon, hold);
       if
       :: horizon > floor -> floor = horizon
       :: else -> horizon = 0
       fi
     }
     if
#ifdef BROKEN_RECLAIM_FIRST
     :: horizon != 0 -> log ! reclaim, floor; log ! floor_record, floor
#else
     :: horizon != 0 -> log ! floor_record, floor; log ! reclaim, floor
#endif
     :: else
     fi
  od
}

active proctype link() {
  mtype kind;
  byte xmin;
  do
  :: atomic { connected && nfull(feedback) -> feedback ! report, OLDEST }
  :: atomic {
       connected && nempty(feedback) -> feedback ? kind, xmin;
       hold = MAX(xmin, floor);
       if
       :: kind == confirm -> confirmation ! (xmin >= floor)
       :: else
       fi;
       kind = 0; xmin = 0
     }
  :: atomic {
       connected -> connected = false;
#ifdef BROKEN_NO_LEASE
       hold = NONE;
#endif
       do  /* What was in flight is lost. */
       :: feedback ? report, _
       :: feedback ? confirm, _ -> confirmation ! false
       :: empty(feedback) -> break
       od
     }
  :: atomic { !connected -> hold = NONE; lapsed = true }
  :: !connected -> connected = true
  od
}

active proctype replay() {
  mtype kind;
  byte value;
  do
  :: atomic {
       connected && nempty(log) -> log ? kind, value;
       if
       :: kind == commit -> published_xmin = value
       :: kind == reclaim -> reclaimed_below = value
       :: kind == floor_record ->
          replica_floor = value;
#ifndef BROKEN_NO_REVOCATION
          revoked = revoked || pin < value
#endif
       fi;
       kind = 0; value = 0
     }
  od
}

active proctype reader() {
  bool accepted, damaged, cancelled;
  if
  :: atomic { pin = published_xmin; accepted = true }
  :: atomic { replica_floor <= EXPORTED -> pin = EXPORTED; accepted = true }
#ifndef BROKEN_NO_CONFIRMATION
     atomic { connected && nfull(feedback) -> feedback ! confirm, pin }
     confirmation ? accepted
#endif
  fi;
  if
  :: accepted ->
#ifdef BROKEN_CHECK_FIRST
     cancelled = revoked;
     damaged = reclaimed_below > pin;
#else
     damaged = reclaimed_below > pin;
     cancelled = revoked;
#endif
     assert(cancelled || !damaged);
     assert(!cancelled || lapsed)
  :: else
  fi;
  pin = NONE
}
