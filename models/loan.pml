/* One page that a replaying node borrows from a lender that is ahead of it or behind, and that may
 * have copied its shard while the page was free.
 *
 * A page is the set of records since it was last made, and a position. A record makes the page,
 * changes it or frees it. A map of free pages is only ever changed, and starts blank.
 *
 * BROKEN_BLANK_IS_CHANGED  queued records are applied to any blank copy
 * BROKEN_BLANK_MAP_SKIPS   a blank map passes over records up to the lender's saved position too
 * BROKEN_BLANK_AT_ZERO     a blank copy keeps position 0, so recovery applies old records to it
 * BROKEN_FRESH_IS_QUEUED   a record that makes the page afresh leaves the loan standing
 * BROKEN_ENTERS_EARLY      a copy enters before replay has reached what it reflects
 */
#define LAST 5
#define BIT(record) (1 << (record))

mtype = { OTHER, MAKE, CHANGE, FREE };
mtype kind[LAST + 1];
byte contents[LAST + 1], changed_at[LAST + 1];  /* The truth after each record. */
bool is_map, written;

byte lender_at, lender_saved;
bool lender_forgot;

byte replayed, needed, queue, covered, reflects, copy, copy_at;
bool asked, answered, installed;

inline redo(record) {
  if
  :: kind[record] == MAKE -> copy = BIT(record); copy_at = record
  :: kind[record] != MAKE && kind[record] != OTHER && copy_at < record ->
     assert(is_map || copy != 0);
     copy = (kind[record] == FREE -> 0 : copy | BIT(record)); copy_at = record
  :: else
  fi
}

inline give_up() {
  asked = false; answered = false;
  needed = 0; queue = 0; covered = 0; reflects = 0; copy = 0; copy_at = 0
}

init {
  byte at;
  atomic {
    if :: is_map = true :: skip fi;
    for (at : 1 .. LAST) {
      if
      :: kind[at] = OTHER; contents[at] = contents[at - 1]
      :: !is_map && contents[at - 1] == 0 -> kind[at] = MAKE; contents[at] = BIT(at)
      :: is_map || contents[at - 1] != 0 -> kind[at] = CHANGE; contents[at] = contents[at - 1] | BIT(at)
      :: !is_map && contents[at - 1] != 0 -> kind[at] = FREE
      fi;
      changed_at[at] = (kind[at] == OTHER -> changed_at[at - 1] : at)
    };
    written = true
  }
}

active proctype lender() {
  written;
  do
  :: atomic { lender_saved < LAST -> lender_saved++ }
  :: atomic { lender_at < lender_saved -> lender_at++;
              lender_forgot = lender_forgot && kind[lender_at] == OTHER }
  :: atomic { contents[lender_at] == 0 -> lender_forgot = true }
  :: atomic { asked && !answered && lender_at >= needed ->
       copy = contents[lender_at];
       copy_at = (lender_forgot -> 0 : changed_at[lender_at]);
       reflects = (copy_at == 0 -> lender_saved : copy_at);
       answered = true }
  od
}

/* It may learn of the answer at any later time, and does before it installs the copy. */
inline note_answer() {
#if defined(BROKEN_BLANK_IS_CHANGED)
  covered = (copy_at == 0 -> covered : reflects)
#elif defined(BROKEN_BLANK_MAP_SKIPS)
  covered = reflects
#else
  covered = (copy_at == 0 && is_map -> covered : reflects)
#endif
}

#ifdef BROKEN_ENTERS_EARLY
#define HAS_REACHED_COPY true
#else
#define HAS_REACHED_COPY (replayed >= reflects)
#endif

active proctype borrower() {
  byte at;
  written;
  do
  :: atomic { !asked ->
       asked = true;
       /* A page that was found damaged is asked for at the saved position. */
       if :: needed = changed_at[replayed] :: needed = replayed :: needed = LAST fi;
       covered = needed }
  :: atomic { asked && !installed -> give_up() }
  :: atomic { answered && !installed -> note_answer() }
  :: atomic { replayed < LAST -> replayed++;
       if
       :: installed -> redo(replayed)
#ifndef BROKEN_FRESH_IS_QUEUED
       :: !installed && kind[replayed] == MAKE -> give_up()
#endif
       :: else -> queue = queue | (asked && replayed > covered -> BIT(replayed) : 0)
       fi }
  :: atomic { answered && !installed && HAS_REACHED_COPY -> note_answer();
#if !defined(BROKEN_BLANK_AT_ZERO) && !defined(BROKEN_BLANK_IS_CHANGED)
       copy_at = (copy_at == 0 && !is_map -> reflects : copy_at);
#endif
       for (at : 1 .. LAST) {
         if :: at > covered && (queue & BIT(at)) != 0 -> redo(at) :: else fi
       };
       installed = true }
  :: atomic { installed -> assert(copy == contents[replayed]) }
  /* It was stored, and recovery goes over the log again from an earlier checkpoint. */
  :: atomic { installed ->
       byte from;
       select (from : 1 .. LAST);
       for (at : from .. replayed) { redo(at) };
       from = 0 }
  od
}
