/* The lease of a region in charge, on each of its three voters (src/cluster/protocol/region_guard.h).
 * regions.pml has the turns, with one lease for a whole region.
 *
 * Each voter reads the standby's record, and may act on that at any later time. One clock may stand
 * still. The standby may be forced, and may be lost and made anew at the same addresses. Its etcd
 * may have moved and left an old one running. An operator may reopen the region.
 *
 * The promise: once a forced promotion has waited, the old region acknowledges nothing, unless it
 * was reopened and its primary has not seen the standby since.
 *
 * BROKEN_PASSES_ON_TIME: a primary takes what is left of a voter's lease.
 * BROKEN_VOTERS_NEED_NONE: a voter acknowledges without a lease.
 * BROKEN_KNOWS_ONLY_THE_NAME: any standby at those addresses grants a lease.
 * BROKEN_READS_THE_OLD_ETCD: so does an etcd that is known to have been left.
 * BROKEN_KEEPS_THE_WORD: the operator's word outlasts a later sighting.
 */
#define PRIMARY 0

bool is_forced, has_waited, is_anew;
byte stopped; /* Whose clock, or 3. */
bool leased[3], asked_lately[3], word[3], asked_since_word[3];
bool may_reopen = true, is_unfenced;

#define may_act(n) (leased[n] || word[n])
#ifdef BROKEN_VOTERS_NEED_NONE
#define assents(n) true
#else
#define assents(n) may_act(n)
#endif

inline age(n) { if :: n != stopped -> leased[n] = false; asked_lately[n] = false :: else fi }
inline pass_time() { age(0); age(1); age(2) }

proctype voter(byte n) {
  bool grants;
  do
  :: d_step {
       grants = !is_forced;
#ifdef BROKEN_KNOWS_ONLY_THE_NAME
       grants = grants || is_anew;
#endif
#ifdef BROKEN_READS_THE_OLD_ETCD
       grants = true;
#endif
       asked_lately[n] = true; asked_since_word[n] = true };
     d_step {
       leased[n] = leased[n] || (grants && asked_lately[n]);
       if
       :: grants && asked_since_word[n] ->
#ifndef BROKEN_KEEPS_THE_WORD
          word[n] = false;
#endif
          is_unfenced = is_unfenced && n != PRIMARY
       :: else
       fi;
       grants = false }
  od
}

proctype commits(byte n) {
  do
#ifdef BROKEN_PASSES_ON_TIME
  :: d_step { leased[n] -> leased[PRIMARY] = true }
#endif
  /* A voter that still has the word leaves the primary's clock as the only fence. */
  :: d_step { may_act(PRIMARY) && assents(n) ->
       assert(!has_waited || is_unfenced || (word[n] && stopped == PRIMARY)) }
  od
}

proctype world() {
  do
  :: d_step { pass_time(); has_waited = is_forced }
  :: d_step { !is_forced -> is_forced = true }
  :: d_step { is_forced -> is_anew = true }
  :: d_step { may_reopen -> may_reopen = false; is_unfenced = true;
       word[0] = true; word[1] = true; word[2] = true;
       asked_since_word[0] = false; asked_since_word[1] = false; asked_since_word[2] = false }
  od
}

init {
  atomic {
    select(stopped : 0 .. 3);
    run voter(0); run voter(1); run voter(2); run commits(1); run commits(2); run world()
  }
}
