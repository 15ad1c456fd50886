/* Forced promotions that miss each other (forced() and is_offered() in
 * src/cluster/protocol/region.cpp). regions.pml has the commits and the lease.
 *
 * A forced promotion takes a turn, and a count of losses that its sequences have skipped for. A
 * region may be forced while it follows, while it offers its turn, or while it is in charge and
 * shut. A standby's record may be made again from nodes that never saw it take a turn.
 *
 * The promises: of two forced promotions, the one with the later turn has the higher count. And
 * without --force no turn is given back that was taken. The first has one exception: a region is
 * forced while it still counts an offer that the other has dropped, and the other is forced twice
 * without hearing of that. Two regions cannot drop the count at one moment.
 *
 * BROKEN_COUNTS_NO_OFFERS: an offer that was given back counts as one that was made once.
 * BROKEN_ONE_TURN_IN_CHARGE: a region that is in charge takes only the next turn.
 * BROKEN_IGNORES_THE_OTHERS_COUNT: a region that stands down does not learn the other's count.
 * BROKEN_OFFERS_TO_ANY_RECORD: an offer does not name the record that may take it.
 */
#define MOST_TURNS 7

bool in_charge[2], offers[2];
byte turn[2], count[2], losses[2];
byte generation[2], meant[2];
byte losses_in[MOST_TURNS + 3]; /* Of the promotion in that turn, or 0. */
bool was_taken[MOST_TURNS + 3];
byte t;
bool is_unheard[2], was_twice, was_stale;

#define max(a, b) (a > b -> a : b)
#define o (1 - r)
#ifdef BROKEN_OFFERS_TO_ANY_RECORD
#define is_meant true
#else
#define is_meant (meant[o] == generation[r])
#endif
#define is_offered (!in_charge[r] && !in_charge[o] && offers[o] && turn[o] == turn[r] + 1 && is_meant)

inline learn() { losses[r] = max(losses[r], losses[o]) }

proctype region(bit r) {
  do
  :: d_step { in_charge[r] && !in_charge[o] && turn[o] == turn[r] && turn[r] < MOST_TURNS ->
       in_charge[r] = false; offers[r] = true; turn[r]++; count[r] = 1; meant[r] = generation[o];
       /* The command has first brought the standby's record up to date. */
       offers[o] = false; count[o] = 0; losses[o] = max(losses[r], losses[o]) }
  :: d_step { is_offered -> assert(!was_taken[turn[o]]); was_taken[turn[o]] = true;
       in_charge[r] = true; offers[r] = false; turn[r] = turn[o]; count[r] = count[o]; learn() }
  :: d_step { is_offered && turn[o] < MOST_TURNS -> assert(!was_taken[turn[o]]);
       offers[r] = true; turn[r] = turn[o] + 1; meant[r] = generation[o]; learn();
#ifdef BROKEN_COUNTS_NO_OFFERS
       count[r] = 1
#else
       count[r] = count[o] + 1
#endif
     }
  :: d_step { in_charge[o] && (in_charge[r] -> turn[o] > turn[r] : turn[o] >= turn[r]) ->
       in_charge[r] = false; offers[r] = false; turn[r] = turn[o]; count[r] = 0;
       is_unheard[r] = false;
#ifndef BROKEN_IGNORES_THE_OTHERS_COUNT
       learn()
#endif
     }
  :: d_step { in_charge[r] && !in_charge[o] && turn[o] == turn[r] && !offers[o] -> count[r] = 0 }
  /* It forgets that it has taken the turn. Forcing it is then a second loss of one turn. */
  :: d_step { in_charge[r] && was_taken[turn[r]] && offers[o] && turn[o] == turn[r] &&
              generation[0] + generation[1] == 0 ->
       in_charge[r] = false; turn[r]--; count[r]--; generation[r]++ }
  :: d_step { turn[r] < MOST_TURNS ->
       was_stale = was_stale || count[r] > count[o] + offers[r];
       was_twice = was_twice || is_unheard[r]; is_unheard[r] = true;
       losses[r] = losses[r] + count[r] + in_charge[r] + 1;
#ifdef BROKEN_ONE_TURN_IN_CHARGE
       turn[r]++;
#else
       turn[r] = turn[r] + 1 + in_charge[r];
#endif
       in_charge[r] = true; offers[r] = false; count[r] = 0;
       assert(losses_in[turn[r]] == 0);
       for (t : 0 .. MOST_TURNS + 2) {
         assert(losses_in[t] == 0 || (was_stale && was_twice) ||
                (t < turn[r] -> losses_in[t] < losses[r] : losses_in[t] > losses[r]))
       }
       t = 0; losses_in[turn[r]] = losses[r] }
  od
}

init { atomic { in_charge[0] = true; run region(0); run region(1) } }
