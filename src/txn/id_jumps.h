// How far transaction IDs jump: past a restored dump's, and past all that a lost log can have
// given.
//
// An ID's bits from 2^40 up are its era. Counting does not cross a whole one, so jumps are what
// matters, and the lost log may have made some that the surviving log knows nothing of. Something
// outside the log must bound those:
//
// - In a cluster, the era is the epoch of the last loss plus a lead. Epochs come from etcd, and a
//   skip that needs a greater lead is first noted there. Say that IDs skip from era 0 to 5,000, and
//   `baton recover` loses the skip in epoch 7. etcd has the lead 5,000, so they go on in era 5,007.
// - A restore, or a recovery that finds etcd empty, may have no witness at all. It goes by the
//   calendar, which gives each millisecond an ID above all that earlier releases or PostgreSQL
//   have. A dump's IDs were on the calendar before it was made, so they are behind it by now.
//
// That works only if no ID that has been shown is ahead of the calendar. Counting never catches up
// with it, so a jump that would pass it stops there. Only if some ID is known to be well ahead
// already is the clock not believed, and then the jump is by eras again. For that, etcd also keeps
// a mark just above the IDs, once they are on the calendar.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "base/release.h"

namespace baton::txn {

inline constexpr unsigned kEraBits = 40;
inline constexpr std::uint64_t kIdsInEra = std::uint64_t{1} << kEraBits;

// Sequences skip further after a loss that covers more time (catalog/counters.h). One of this
// length passes any that is shorter, so a longer one is logged as several.
inline constexpr std::chrono::milliseconds kLongestLoss = std::chrono::years(10);

using WallTime = std::chrono::system_clock::time_point;

// It moves on by an era in nine minutes, from 2026 until 2091.
TxnId calendar_id(WallTime time);
// A wrong clock or an earlier release can have taken a dump's IDs somewhat ahead of it.
TxnId highest_skip(WallTime now);

// How long `id` must wait to be shown. A jump is rounded up, so it can end seconds ahead of the
// calendar. Zero for an ID that is further ahead, since then the clock says nothing.
Duration time_until(TxnId id, WallTime now);

// Past all that a history can have given by now, if it was to go on from `id`.
TxnId past_history(TxnId id, WallTime now);

// The lead that a recovery needs to pass `id`, and whatever is counted on from there.
std::uint64_t lead_to_pass(TxnId id, Epoch last_loss);

// The mark that etcd should have when IDs have got to `id`. Zero below the calendar.
TxnId mark_to_pass(TxnId id);

// The lead for a record that is made again, where nodes remember `lead`, and epochs up to `last`.
// If it is to have no mark, the lead alone tells whether those say that IDs are ahead of the clock.
enum class HasMark : bool { kNo, kYes };
std::uint64_t lead_of_new_record(std::uint64_t lead, Epoch last, HasMark has_mark, WallTime now);
// What stands in for the mark of such a record. It holds only in the first epoch, since a primary
// of an earlier release may have jumped by eras in any other.
TxnId mark_of_new_record(std::uint64_t lead);

// Each gives the last ID to leave out, where `next` would have been given next.
TxnId end_of_skip(TxnId next, TxnId least);
TxnId end_of_recovery_jump(TxnId next, Epoch previous_loss, Epoch loss, std::uint64_t noted_lead);
TxnId end_of_restore_jump(TxnId next, TxnId least);
// Two regions that are forced at one moment jump to the same ID. One has odd turns and the other
// even ones, so each takes every other stretch of the calendar. Nothing if `id` is in its own.
std::optional<TxnId> skip_to_own_half(TxnId id, std::uint64_t turn);
// A recovery's, in place of `by_eras` if that is ahead of a clock that etcd's `mark` bears out.
TxnId held_to_calendar(TxnId by_eras, TxnId next, TxnId mark, WallTime now);

}  // namespace baton::txn
