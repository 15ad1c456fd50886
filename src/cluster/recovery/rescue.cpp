#include "cluster/recovery/rescue.h"

#include <algorithm>
#include <vector>

#include "cluster/json.h"
#include "cluster/recovery/making_way.h"
#include "log/frame.h"
#include "replication/copying.h"

namespace baton::log {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Mark, position, checksum)

}  // namespace baton::log

namespace baton::cluster {
namespace {

using nlohmann::json;
using replication::kPatience;

struct Plea {
  log::History history;
  Lsn saved{};
  bool may_copy = false;
};

enum class Gift : std::uint8_t { kNothing, kLog, kCopy };

struct Offer {
  Gift gift = Gift::kNothing;
  Lsn from{};
  log::Checksum checksum{};  // At `from`.
  Lsn parted_at = log::kNeverParted;
  std::vector<log::Mark> earlier;  // For a copy, since the checksum at `from` may not be known.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plea, history, saved, may_copy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Offer, gift, from, checksum, parted_at, earlier)

std::string_view wanted_part(const IsUnwanted& is_unwanted, Lsn from, std::string_view bytes) {
  std::vector<log::Record> records;
  const log::Parsed parsed = log::parse_records(bytes, from, records);
  const auto first = std::ranges::find_if(records, is_unwanted);
  return bytes.substr(0, first == records.end() ? parsed.bytes : start_of(*first) - from);
}

// The log's own records from there on, as far as it has any, up to so many bytes.
std::string read_tail(log::Log& log, Lsn from, std::size_t bytes) {
  std::string tail;
  while (tail.size() < std::min<std::uint64_t>(bytes, log.appended() - from)) {
    log.read_bytes(from + tail.size(), log.appended(), replication::kMaxBatchBytes, tail);
  }
  return tail.substr(0, bytes);
}

}  // namespace

void donate(txn::Store& store, bool can_be_copied, Lsn parted_at, replication::Channel& channel) {
  const Plea plea = json::parse(channel.receive(after(kPatience)));
  log::Log& log = store.log();
  const log::History history = log.history();
  Offer offer{.from = log::shared_prefix(history, plea.history), .parted_at = parted_at};
  const std::optional<log::Hold> hold = log.hold(offer.from);
  offer.checksum = log.mark_at(offer.from).checksum;
  if (offer.from >= plea.saved && (offer.from < log.saved() || plea.may_copy)) {
    const Gift otherwise = can_be_copied && plea.may_copy ? Gift::kCopy : Gift::kNothing;
    offer.gift = hold && !plea.may_copy ? Gift::kLog : otherwise;
  }
  if (offer.gift == Gift::kCopy) {
    offer.earlier = log.last_marks_up_to(offer.from);
  }
  channel.send(to_text(offer), after(kPatience));
  if (offer.gift == Gift::kCopy) {
    replication::send_copy(store, channel);
  }
  for (bool more = offer.gift == Gift::kLog; more;) {
    const std::string records = offer.from < log.saved() ? log.lend(offer.from, history) : "";
    channel.send(records, after(kPatience));
    offer.from = offer.from + records.size();
    more = !records.empty();
  }
}

void receive_donation(StoreKeeper& keeper, const KnownPast& own, const std::string& donor,
                      bool may_copy, replication::Channel& channel,
                      const std::function<void(Lsn)>& before_change) {
  if ((!keeper.store() && !may_copy) || own.shut.state == ShutFolder::State::kUnknown ||
      keeper.is_misfit()) {
    return;
  }
  // A copy leaves nothing of a folder that does not open, so the donor must have all of its log.
  const Plea plea{.history = own.on_disk().history,
                  .saved = own.is_shut() ? own.shut.history.end : own.saved,
                  .may_copy = may_copy};
  channel.send(to_text(plea), after(kPatience));
  const Offer offer = json::parse(channel.receive(after(kPatience)));
  if (offer.gift == Gift::kNothing) {
    return;
  }
  std::vector<log::Mark> marks = offer.earlier;
  marks.insert(marks.begin(), {offer.from, offer.checksum});
  const Verdict verdict = judge_data(
      keeper,
      {.own = own,
       .other = {.epochs = plea.history.before(offer.from).epochs, .end = offer.from},
       .comparison = compare_with_own_log(keeper, marks),
       .copy = offer.gift == Gift::kCopy ? std::optional(facts_for_copy(keeper)) : std::nullopt});
  if (!verdict.allows_copy()) {
    return;
  }
  before_change(offer.parted_at);
  if (offer.gift == Gift::kCopy) {
    make_way_for_copy(keeper, verdict);
    replication::receive_copy(channel, keeper.storage_options());
    keeper.note_new_data(donor);
    return;
  }
  log::Log& log = keeper.store()->log();
  log.cut(offer.from);
  for (std::string_view records; !(records = channel.receive(after(kPatience))).empty();) {
    log.append_bytes(log.appended(), records);
    log.follow_saved(log.flush());
    log.remember_saved();  // Or a crash would put these commits in doubt.
  }
}

void extend_saved_log(log::Log& log, const IsUnwanted& is_unwanted, Deadline until,
                      replication::Channel& channel) {
  Lsn end = log.saved();
  channel.send(to_text(Plea{.history = log.history().before(end), .saved = end}), until);
  const Offer offer = json::parse(channel.receive(until));
  if (offer.gift != Gift::kLog || offer.from != end || log.contradicts({end, offer.checksum}) ||
      !log.await_room(until)) {
    return;
  }
  do {
    const std::string_view records =
        wanted_part(is_unwanted, end, channel.receive(after(kSilenceLimit)));
    const std::string own = read_tail(log, end, records.size());
    if (records.empty() || !records.starts_with(own)) {
      return;
    }
    if (own.size() < records.size()) {
      log.append_bytes(end + own.size(), records.substr(own.size()), log::Log::Bytes::kSaved);
    }
    end = end + records.size();
    log.follow_saved(end);
  } while (Clock::now() < until && log.await_room(until));
}

}  // namespace baton::cluster
