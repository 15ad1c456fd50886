/* A standby's voters that all need copies from the other region, which overwrite their folders
 * (require_spare_at_home() in src/cluster/roles/following.cpp).
 *
 * A voter asks the others one by one how far their logs go, and may begin at any later time.
 *
 * The promises: some voter is always whole, so the standby can be promoted. And unless all have
 * their copies, one can begin.
 *
 * BROKEN_COPIES_AT_ONCE: nobody waits.
 * BROKEN_ANY_WHOLE_ONE_WILL_DO: a voter waits only until it has seen another that is whole.
 * BROKEN_EQUALS_WAIT: names do not decide between equal logs.
 * BROKEN_RANKS_BY_EPOCH: a log that was given up, of an epoch above the primary's, is the furthest.
 */
#define EMPTY 0
#define CURRENT 3
#define GIVEN_UP 4

byte log[3];

#ifdef BROKEN_RANKS_BY_EPOCH
#define length(n) (log[n])
#else
#define length(n) (log[n] == GIVEN_UP -> 0 : log[n])
#endif

#if defined(BROKEN_COPIES_AT_ONCE)
#define outranks(other, own) (true)
#elif defined(BROKEN_ANY_WHOLE_ONE_WILL_DO)
#define outranks(other, own) (log[other] != EMPTY)
#elif defined(BROKEN_EQUALS_WAIT)
#define outranks(other, own) (log[other] != EMPTY && length(other) > length(own))
#else
#define outranks(other, own) \
  (log[other] != EMPTY && 3 * length(other) + other > 3 * length(own) + own)
#endif

proctype voter(byte n) {
  if
  :: outranks((n + 1) % 3, n)
  :: outranks((n + 2) % 3, n)
  :: timeout -> assert(false)
  fi;
  d_step { log[n] = EMPTY; assert(log[0] + log[1] + log[2] != EMPTY) };
  log[n] = CURRENT
}

init {
  byte n;
  atomic {
    for (n : 0 .. 2) {
      if :: log[n] = 1 :: log[n] = 2 :: log[n] = GIVEN_UP fi
    };
    run voter(0); run voter(1); run voter(2)
  }
}
