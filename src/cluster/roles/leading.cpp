#include "cluster/roles/leading.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/peers/confirmer.h"
#include "cluster/protocol/unproven_starts.h"
#include "txn/commit_order.h"
#include "txn/id_jumps.h"
#include "txn/read_lease.h"
#include "txn/store.h"

namespace baton::cluster {

using namespace std::chrono_literals;

namespace {

TxnId mark_of(const Record& record) {
  const bool is_first_epoch = record.spent != Epoch{} && record.epoch == successor(record.spent);
  return record.id_mark == TxnId{} && is_first_epoch ? txn::mark_of_new_record(record.id_lead)
                                                     : record.id_mark;
}

// What a loss covers at least. That is the time since `forcing`, if the store has ended no
// transaction since, and a longest loss for each promotion that it lacks or may lack.
std::chrono::milliseconds least_lost(const Forcing& forcing, txn::Store& store) {
  const Epoch ended_in = store.log().history().epoch_at(store.order().published()->position);
  const auto time = std::chrono::floor<std::chrono::milliseconds>(
      txn::WallTime::clock::now().time_since_epoch() - std::chrono::microseconds(forcing.since));
  const std::uint64_t with_this = losses_of(store) + 1;
  const auto lacked = static_cast<std::int64_t>(std::max(forcing.losses, with_this) - with_this);
  return lacked * txn::kLongestLoss + (forcing.since == 0 || ended_in >= forcing.epoch
                                           ? 0ms
                                           : std::clamp(time, 0ms, txn::kLongestLoss - 1ms));
}

}  // namespace

void Leading::note_record(const Record& record) {
  vouched_epoch_ = record.vouched.empty() ? vouched_epoch_ : record.epoch;
  record_ = record;
  if (txn::Store* store = keeper_.store()) {
    store->order().set_noted(record.id_lead, mark_of(record));
  }
}

void Leading::add_facts(Facts& facts) const {
  facts.lapsed = lapsed_;
  if (txn::Store* store = keeper_.store()) {
    facts.id_lead = store->order().wanted_lead();
    facts.id_mark = store->order().wanted_mark();
  }
}

void Leading::lead(const Duty& duty) {
  if (!keeper_.store()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this node was elected, but its folder is damaged or half copied");
  }
  log::Log& log = keeper_.store()->log();
  log.flush();
  auto past = log::Log::Past::kWhole;
  Record record;
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    record = record_;
    past = vouched_epoch_ == duty.epoch || keeper_.is_rescued() ? log::Log::Past::kInDoubt : past;
  });
  const Lsn parted_at =
      std::min(keeper_.parted_at(), unmet_parting(record, log.history(), log.version()));
  log.raise_version(record.version);
  const Lsn first = log.lead(duty.epoch, log::Log::Replicas::kSynchronous, past, parted_at);
  Names expected = peers_.possible_followers();
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    lapsed_ = role_state_.orders->lapsed;
    std::erase_if(expected, [this](const std::string& name) { return contains(lapsed_, name); });
  });
  auto feed = std::make_shared<replication::Feed>(*keeper_.store(), expected);
  feed->set_members(peers_.possible_followers());
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    feed->set_replacing_damaged(role_state_.orders->replace_damaged);
    feed->count_until(role_state_.orders->counts_until);
    feed->set_voters(role_state_.orders->counted, role_state_.orders->fed, role_state_.voters);
    keeper_.set_feed(feed);
    keeper_.store()->order().set_noted(record_.id_lead, mark_of(record_));
    role_state_.duty = duty;
    role_state_.trusted = true;
  });
  Confirmer confirmer(keeper_.store()->read_lease(), peers_, duty.epoch, [&](std::size_t seat) {
    const RoleLock lock(role_state_, RoleLock::Yielding{});
    const Names& counted = role_state_.orders->counted;
    // Past the region's lease, no voter knows whether there is another primary.
    const Deadline until = role_state_.orders->counts_until;
    const bool counts = seat < counted.size() && (until == kNever || txn::ReadLease::now() < until);
    return counts && !role_state_.supersedes(duty) ? counted[seat] : "";
  });
  // promote() would wait for this too, but could not be called off.
  while (!keeper_.store()->wait_published(first, after(20ms))) {
    if (role_state_.wait_for_change(duty, {})) {
      return;
    }
  }
  keeper_.forget_rescue();
  while (keeper_.is_on_probation()) {
    if (role_state_.wait_for_change(duty, 20ms)) {
      return;
    }
  }
  keeper_.store()->promote(least_lost(record.region.forcing, *keeper_.store()));
  // A loss has taken them further by now.
  const TxnId least_id =
      std::min(TxnId{record.spent != Epoch{} ? record.id_lead << txn::kEraBits : 0},
               txn::calendar_id(txn::WallTime::clock::now()));
  if (txn::CommitOrder& order = keeper_.store()->order(); order.last_id() < least_id) {
    order.skip_ids_through(least_id);
  }
  if (txn::CommitOrder& order = keeper_.store()->order(); record.region.part == Part::kForced) {
    if (const auto last = txn::skip_to_own_half(order.last_id(), record.region.turn)) {
      order.skip_ids_through(*last);
    }
  }
  keeper_.follower().stop_confirming();
  role_state_.update([&]() REQUIRES_ROLE_LOCK { keeper_.set_writable(); });
  spdlog::info("open for writes in epoch {}", raw(duty.epoch));
  // A replica that returns takes no client while it is on the list.
  for (Deadline last = Clock::now();
       !role_state_.wait_for_change(duty, lapsed_.empty() ? 1s : 100ms);) {
    const Deadline now = Clock::now();
    // This node was paused or its clock jumped, so the silence is not the replicas'.
    if (const Duration gap = now - std::exchange(last, now); gap > 3s) {
      feed->postpone_leases(gap, now);
    }
    Names lapsed = peers_.possible_followers();
    feed->set_members(lapsed);
    feed->expire_leases(now);
    std::erase_if(lapsed, [&](const std::string& name) { return feed->has_lease(name); });
    role_state_.update([&]() REQUIRES_ROLE_LOCK { lapsed_ = std::move(lapsed); });
  }
}

}  // namespace baton::cluster
