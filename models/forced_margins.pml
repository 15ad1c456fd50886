/* How far sequences skip when regions are forced (src/server/forced_promotion.cpp, and
 * src/catalog/counters.cpp). regions.pml has the turns.
 *
 * A loss skips one step, and one more for each tick since the last commit. In a tick the regions
 * together draw at most one value, which is what the margin is for.
 *
 * The promise: a region that is forced after the other starts above all that the other has given.
 * This is the margin by time, which is all that there is before cluster version 7. forced_turns.pml
 * has the rest.
 *
 * BROKEN_COUNTS_FROM_OWN_COMMIT: a region that lacks the other's promotion ignores its time.
 * BROKEN_FORGETS_THE_TIME: it counts from that time, but passes its own last commit's on.
 */
#define LAST_TICK 5
#define MOST_TURNS 4

byte now;
bool in_charge[2];
byte turn[2];
byte value[2], committed_at[2]; /* The end of its log. */
byte given[2];                  /* The highest value since it was forced. */
byte start[2];                  /* Where that left the sequence, or 0. */
bool lacks[2], has_drawn;       /* It knows of a promotion that its log lacks. */
byte since[2];                 /* Of the last promotion that it knows of. */

proctype region(bit r) {
  do
  :: d_step { in_charge[r] && !has_drawn && (start[r] != 0 || turn[r] >= turn[1 - r]) ->
       has_drawn = true; value[r]++; committed_at[r] = now;
       given[r] = (start[r] != 0 -> value[r] : 0) }
  /* One that is cut off goes on committing. */
  :: d_step { in_charge[r] && committed_at[r] != now -> committed_at[r] = now }
  /* It hears of the other's promotion, but gets none of its log. */
  :: d_step { in_charge[1 - r] && start[1 - r] != 0 && turn[1 - r] > turn[r] ->
       in_charge[r] = false; turn[r] = turn[1 - r]; start[r] = 0;
       lacks[r] = true; since[r] = since[1 - r] }
  /* After hearing, only once the other has been lost. */
  :: d_step { !in_charge[r] && turn[r] < MOST_TURNS && (!lacks[r] || !has_drawn) ->
#ifdef BROKEN_COUNTS_FROM_OWN_COMMIT
       since[r] = committed_at[r];
#else
       since[r] = (lacks[r] && since[r] < committed_at[r] -> since[r] : committed_at[r]);
#endif
       in_charge[1 - r] = in_charge[1 - r] && !lacks[r];
       value[r] = value[r] + 1 + now - since[r];
#ifdef BROKEN_FORGETS_THE_TIME
       since[r] = committed_at[r];
#endif
       start[r] = value[r]; given[r] = 0; committed_at[r] = now; has_drawn = true;
       in_charge[r] = true; lacks[r] = false; turn[r]++ }
  :: d_step { start[r] != 0 && turn[r] > turn[1 - r] && start[r] < given[1 - r] -> assert(false) }
  :: d_step { now < LAST_TICK -> now++; has_drawn = false }
  od
}

init { atomic { in_charge[0] = true; run region(0); run region(1) } }
