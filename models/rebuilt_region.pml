/* A region that loses its disks and its etcd, and is started from its first settings
 * (src/cluster/etcd/partner_watch.cpp, and is_stranger() in src/cluster/protocol/region.h).
 *
 * East is founded first. West, its standby, reads east's etcd, and may act on what it has read at
 * any later time, but only by compare-and-swap. regions.pml has the turns.
 *
 * The promises: once west, having had east's log, has looked at an east that lacks that log, the
 * latter takes no writes. And west never stops an east that has the log.
 *
 * BROKEN_DOES_NOT_OBJECT: west leaves an empty etcd alone.
 * BROKEN_LEAVES_A_STRANGER: west only objects, which is too late for one that has been founded.
 * BROKEN_ONLY_IN_CHARGE: west does either only once it has been promoted.
 * BROKEN_BOUND_BEFORE_NAMED: west counts itself as paired before east's record names it.
 * BROKEN_WRITES_BLINDLY: west changes east's record though it has changed since the read.
 * BROKEN_FORGETS_WITHOUT_TRACE: an east that forgets its standby has the record of a new cluster.
 */
mtype = {NONE, IN_CHARGE, STANDBY};
#define MOST_REVISIONS 7

/* East's etcd. */
mtype part = NONE;
byte revision;
bool names_west, has_forgotten, has_objection;

bool has_the_log = true; /* East's disks, or its first start. */
bool was_paired, is_forced; /* West's record. */
bool was_reached;           /* West has read and acted, and nothing came between. */

#define is_new (part == IN_CHARGE && !names_west && !has_forgotten)

proctype east() {
  do
  :: d_step { part == NONE && !has_objection -> part = IN_CHARGE; revision++ }
  /* With cluster.standby_of. */
  :: d_step { part == NONE && !has_the_log -> part = STANDBY; names_west = true; revision++;
       has_objection = false }
  :: d_step { part == IN_CHARGE && !has_the_log && was_reached -> assert(false) }
  :: d_step { has_the_log && part == IN_CHARGE && revision < MOST_REVISIONS && !is_forced ->
       names_west = true; revision++ }
  :: d_step { has_the_log && names_west && revision < MOST_REVISIONS ->
       names_west = false; revision++;
#ifndef BROKEN_FORGETS_WITHOUT_TRACE
       has_forgotten = true
#endif
     }
  /* The way back. */
  :: d_step { part == STANDBY && is_forced ->
       has_the_log = true; part = IN_CHARGE; revision++; is_forced = false; was_reached = false }
  :: d_step { has_the_log && was_paired && part != NONE && revision < MOST_REVISIONS ->
       part = NONE; revision++; names_west = false; has_forgotten = false; has_the_log = false }
  od
}

proctype west() {
  bool paired, acts, saw_nothing, saw_stranger, saw_named, saw_leader;
  byte seen;
  do
  :: d_step { was_paired -> is_forced = true }
  :: d_step {
#ifdef BROKEN_ONLY_IN_CHARGE
       acts = is_forced;
#else
       acts = was_paired;
#endif
       paired = was_paired; seen = revision;
       saw_nothing = part == NONE; saw_stranger = is_new;
       saw_named = names_west; saw_leader = part == IN_CHARGE };
     d_step {
       was_reached = was_reached || (paired && !has_the_log && seen == revision);
       if
#ifndef BROKEN_DOES_NOT_OBJECT
       :: acts && saw_nothing && seen == revision -> has_objection = true
#endif
#ifndef BROKEN_LEAVES_A_STRANGER
       ::
#ifndef BROKEN_WRITES_BLINDLY
          seen == revision &&
#endif
          acts && saw_stranger ->
          assert(!has_the_log); part = STANDBY; names_west = true; revision++
#endif
       :: else
       fi
     };
     /* Another of its nodes may have asked earlier, and may act later. */
     d_step {
#ifdef BROKEN_BOUND_BEFORE_NAMED
       was_paired = was_paired || saw_leader
#else
       was_paired = was_paired || (saw_leader && saw_named)
#endif
     }
  od
}

init { atomic { run east(); run west(); run west() } }
