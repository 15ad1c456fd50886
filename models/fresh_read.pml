/* Fresh reads on a replica, against commits and a failover, with no clock (src/txn/fresh_reads.h).
 *
 * Sessions share rounds of questions to the node that their replica takes for the primary. That
 * may have been deposed, and the answer may take long. The log is one line of saved commits.
 * If the successor is a standby region that was forced, the old primary's voters still confirm it,
 * and the replica follows the successor.
 *
 * The promise: a snapshot has every commit that was acknowledged before its statement began.
 *
 * BROKEN_ROUND_UNDER_WAY: a round that began before the statement will do.
 * BROKEN_UNCONFIRMED: the primary answers without asking a voter.
 * BROKEN_EARLY_CONFIRMATION: a voter's word from before the question will do.
 * BROKEN_NO_WAIT: the session does not wait for replay.
 * BROKEN_ONCE_A_TRANSACTION: the first statement's answer serves the next.
 * BROKEN_OLD_LINE: an answer counts though the replica no longer follows the node that gave it.
 */
#define SESSIONS 2
#define STATEMENTS 2
#define COMMITS 2
#define MAX(a, b) (a > b -> a : b)

byte acknowledged; /* The last commit. */
byte saved[2];     /* As each of the two primaries knows it. */
byte leader;       /* To the voter. */
bool was_confirmed;
bool is_forced;
byte replayed;
byte wanted, begun, answered, position;

active proctype writers() {
  do
  :: saved[leader] < COMMITS -> saved[leader]++; acknowledged = saved[leader]
  :: atomic { leader == 0 -> saved[1] = saved[0]; leader = 1 }
  :: atomic { leader == 0 -> saved[1] = saved[0]; leader = 1; is_forced = true }
  :: atomic { leader == 0 && !was_confirmed -> was_confirmed = true }
  od
}

active proctype replay() {
  do
  :: atomic { replayed < saved[leader] -> replayed++ }
  od
}

active proctype asker() {
  byte asked, told;
  do
  :: atomic { wanted > answered && begun < SESSIONS * STATEMENTS + 1 -> begun++ }
     if :: asked = 0 :: asked = leader fi;
     told = saved[asked];
     if
#if defined(BROKEN_UNCONFIRMED)
     :: true ->
#elif defined(BROKEN_EARLY_CONFIRMATION)
     :: asked == leader || was_confirmed ->
#elif defined(BROKEN_OLD_LINE)
     :: asked == leader || is_forced ->
#else
     /* A voter answers a question that the primary has put since, and the replica follows that. */
     :: (asked == leader || is_forced) && (asked == 1 || !is_forced) ->
#endif
        position = told;
        answered = begun
     :: true  /* It is lost or refused. */
     fi
  od
}

active [SESSIONS] proctype session() {
  byte statements, owed, round, target;
  do
  :: statements < STATEMENTS ->
     atomic { statements++; owed = acknowledged }  /* The client sends it. */
#if defined(BROKEN_ROUND_UNDER_WAY)
     round = MAX(begun, 1);
#elif defined(BROKEN_ONCE_A_TRANSACTION)
     round = (statements > 1 -> round : begun + 1);
#else
     round = begun + 1;
#endif
     wanted = MAX(wanted, round);
     answered >= round;
     target = position;
#ifndef BROKEN_NO_WAIT
     replayed >= target;
#endif
     atomic { assert(replayed >= owed); owed = 0; target = 0 }
  :: statements == STATEMENTS -> break
  od
}
