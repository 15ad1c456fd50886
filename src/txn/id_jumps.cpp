#include "txn/id_jumps.h"

#include <algorithm>

#include "txn/outcomes.h"

namespace baton::txn {
namespace {

// Release 0.3.0 rounded a skip up by as much as 2^53.
constexpr std::uint64_t kCalendarStart = raw(kHighestSkippedId) + 1 + (std::uint64_t{1} << 54);
constexpr std::uint64_t kCalendarEnd = (std::uint64_t{1} << 63) - (std::uint64_t{1} << 58);
constexpr std::chrono::sys_days kCalendarFirstDay{std::chrono::year(2026) / 1 / 1};
constexpr unsigned kIdBitsInMillisecond = 21;
constexpr std::uint64_t kMostAheadOfCalendar = std::uint64_t{1} << 56;  // About a year.
constexpr std::uint64_t kStreamedIds = std::uint64_t{1} << 32;  // Two seconds of the calendar.
constexpr std::chrono::seconds kClockTolerance{10};

std::uint64_t end_of_block(TxnId id) { return raw(id) | (kIdsInBlock - 1); }

// The first ID from `least` on that is whole turns beyond `from`, so that the low bits run on.
TxnId in_whole_turns(std::uint64_t from, std::uint64_t least, std::uint64_t turn) {
  return TxnId{from + (least - from + turn - 1) / turn * turn};
}

std::uint64_t eras_ahead(std::uint64_t id, Epoch loss) {
  return std::max(id >> kEraBits, raw(loss)) - raw(loss);
}

// Whether `known`, which has been reached, gives no reason to doubt the clock.
bool is_believable(WallTime now, TxnId known) {
  return now > kCalendarFirstDay && known <= calendar_id(now + kClockTolerance);
}

}  // namespace

TxnId calendar_id(WallTime time) {
  constexpr std::int64_t kLast = (kCalendarEnd - kCalendarStart) >> kIdBitsInMillisecond;
  const std::uint64_t milliseconds =
      std::clamp<std::int64_t>((time - kCalendarFirstDay) / std::chrono::milliseconds(1), 0, kLast);
  return TxnId{kCalendarStart + (milliseconds << kIdBitsInMillisecond)};
}

TxnId highest_skip(WallTime now) { return TxnId{raw(calendar_id(now)) + kMostAheadOfCalendar}; }

Duration time_until(TxnId id, WallTime now) {
  const TxnId reached = calendar_id(now);
  if (id < reached || id < TxnId{kCalendarStart} || id > calendar_id(now + 2 * kClockTolerance)) {
    return {};
  }
  return std::chrono::milliseconds(((raw(id) - raw(reached)) >> kIdBitsInMillisecond) + 2);
}

// That history may live on, so it is left some room. Its own jump was rounded up to a turn of the
// ring.
TxnId past_history(TxnId id, WallTime now) {
  const std::uint64_t room = is_believable(now, id) ? kStreamedIds : kIdsInEra;
  return std::max(calendar_id(now), TxnId{raw(id) + room + 2 * kIdsInRing});
}

TxnId mark_to_pass(TxnId id) {
  return TxnId{raw(id) < kCalendarStart ? 0 : raw(id) | (kStreamedIds - 1)};
}

std::uint64_t lead_to_pass(TxnId id, Epoch last_loss) {
  return eras_ahead(raw(id) + kIdsInEra / 2, last_loss);
}

std::uint64_t lead_of_new_record(std::uint64_t lead, Epoch last, HasMark has_mark, WallTime now) {
  const std::uint64_t past_known = raw(last) + lead + 1;
  return has_mark == HasMark::kNo && mark_of_new_record(past_known) > calendar_id(now)
             ? past_known
             : std::max(lead, lead_to_pass(calendar_id(now), last));
}

TxnId mark_of_new_record(std::uint64_t lead) { return TxnId{lead << kEraBits}; }

// A long skip is whole turns of the ring of outcomes, and a longer one whole turns of the 32 bits
// that a change stream has, so that neither comes to its recent IDs again.
TxnId end_of_skip(TxnId next, TxnId least) {
  constexpr std::uint64_t kShortSkip = 1 << 20;
  const std::uint64_t from = end_of_block(next);
  if (raw(least) <= from + kShortSkip) {
    return least;
  }
  return in_whole_turns(from, raw(least),
                        raw(least) - from < kStreamedIds / 4 ? kIdsInRing : kStreamedIds);
}

TxnId end_of_recovery_jump(TxnId next, Epoch previous_loss, Epoch loss, std::uint64_t noted_lead) {
  const std::uint64_t era = raw(loss) + std::max(eras_ahead(raw(next), previous_loss), noted_lead);
  return TxnId{era << kEraBits | end_of_block(next) % kIdsInEra};
}

// A restored cluster has no slots, so only the ring's bits need to run on.
TxnId end_of_restore_jump(TxnId next, TxnId least) {
  const std::uint64_t from = end_of_block(next);
  return in_whole_turns(from, std::max(raw(least), from + 1), kIdsInRing);
}

std::optional<TxnId> skip_to_own_half(TxnId id, std::uint64_t turn) {
  return raw(id) < kCalendarStart || (raw(id) / kStreamedIds + turn) % 2 == 0
             ? std::nullopt
             : std::optional(TxnId{raw(id) + kStreamedIds});
}

TxnId held_to_calendar(TxnId by_eras, TxnId next, TxnId mark, WallTime now) {
  const std::uint64_t from = end_of_block(next);
  const TxnId known = std::max(TxnId{from + 1}, mark);
  if (mark == TxnId{} || !is_believable(now, known)) {
    return by_eras;
  }
  return std::min(by_eras,
                  in_whole_turns(from, raw(std::max(known, calendar_id(now))), kStreamedIds));
}

}  // namespace baton::txn
