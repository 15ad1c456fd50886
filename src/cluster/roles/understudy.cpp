#include "cluster/roles/understudy.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/forms.h"
#include "replication/messages.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastBetweenSweeps = 1s;
constexpr Duration kMostBetweenSweeps = 8s;  // While they find nothing to read.
// So listing its pool takes about a hundredth of a core from the primary.
constexpr int kPausePerListing = 100;
constexpr Duration kBetweenWarmUpAnswers = 20ms;

// Of the cache. A voter's own reports keep most of it.
constexpr double kShareIfIdle = 7.0 / 8;
constexpr double kShareBesideQueries = 1.0 / 4;
constexpr Duration kBetweenFewRequests = 100ms;  // Monitors and health checks ask less often.

}  // namespace

Understudy::Understudy(RoleState& role_state, StoreKeeper& keeper, Door& door, Peers& peers)
    : role_state_(role_state),
      keeper_(keeper),
      door_(door),
      peers_(peers),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Understudy::answer_about_hot_pages(replication::Channel& channel) {
  const std::size_t stretch = ByteReader(channel.receive(after(kSilenceLimit))).varint();
  std::string list;
  keeper_.with_store(
      [&](txn::Store& store) { list = store.storage().warmer().list(stretch).encode(); });
  channel.send(list, after(kSilenceLimit));
}

void Understudy::warm_up(replication::Channel& channel) {
  const std::uint64_t request = ++requested_;
  doorbell_.ring();
  while (served_ < request) {
    runtime::sleep_for(kBetweenWarmUpAnswers, runtime::Interruptible::kNo);
    answer_call(channel, [this] { return nlohmann::json(pages_read_.load()); });
  }
  answer_call(channel, [] { return nlohmann::json(); });
}

void Understudy::run(const std::stop_token& stop) {
  runtime::describe_thread("understudy");
  const std::stop_callback wakes(stop, [this] { doorbell_.ring(); });
  for (Duration pause = kLeastBetweenSweeps; !stop.stop_requested();) {
    const std::uint64_t request = requested_;
    const std::string primary = primary_to_study();
    pages_read_ = 0;
    time_listing_ = {};
    try {
      if (!primary.empty()) {
        sweep(primary, request, stop);
      }
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("cannot ask {} for its hot pages: {}", primary, error.what());
    } catch (const SqlError& error) {
      spdlog::debug("cannot read the hot pages of {}: {}", primary, error.message);
    }
    served_ = request;
    pause = pages_read_ > 0 || primary.empty() ? kLeastBetweenSweeps
                                               : std::min(2 * pause, kMostBetweenSweeps);
    doorbell_.wait_until(
        after(std::max(pause, std::min<Duration>(kPausePerListing * time_listing_, 2min))));
  }
}

std::string Understudy::primary_to_study() {
  const RoleLock lock(role_state_);
  const bool studies = !role_state_.stopping && contains(role_state_.voters, peers_.self().name) &&
                       keeper_.readable();
  return studies ? role_state_.duty.follow : "";
}

// A long report or a dump is one request, but its session is there throughout.
bool Understudy::runs_queries() {
  NodeStatus status;
  door_.describe(status);
  const std::uint64_t requests =
      status.requests - std::exchange(clients_requests_, status.requests);
  const Deadline now = Clock::now();
  bool has_snapshots = false;
  keeper_.with_store([&](txn::Store& store) { has_snapshots = !store.snapshot_holders().empty(); });
  return static_cast<Duration::rep>(requests) * kBetweenFewRequests >
             now - std::exchange(clients_counted_, now) ||
         has_snapshots;
}

// A successor goes on with the list that it has, since those are now its own clients' pages.
void Understudy::sweep(const std::string& primary, std::uint64_t request,
                       const std::stop_token& stop) {
  const auto ask_primary = [&](std::size_t stretch) -> std::optional<pages::HotPages> {
    replication::Channel channel = Peers::connect(peers_.find(primary));
    const std::stop_callback hangs_up(stop, [&] { channel.shutdown(); });
    peers_.introduce(channel, Purpose::kHotPages, primary);
    const Deadline began = Clock::now();
    ByteWriter(channel.draft()).varint(stretch);
    channel.send_draft(after(kSilenceLimit));
    const std::string_view list = channel.receive(after(kSilenceLimit));
    time_listing_ += Clock::now() - began;
    return list.empty() ? std::nullopt : std::optional(pages::HotPages::decode(list));
  };
  const bool is_hurried = request > served_;
  const double share = runs_queries() && !is_hurried ? kShareBesideQueries : kShareIfIdle;
  keeper_.with_store([&](txn::Store& store) {
    const auto go_on = [&](std::uint64_t pages_read) {
      pages_read_ = pages_read;
      const RoleLock lock(role_state_);
      return !stop.stop_requested() && keeper_.store() == &store &&
             (is_hurried || requested_ == request);
    };
    pages::Warmer& warmer = store.storage().warmer();
    if (warmer.is_worthwhile() && admits(store.log().version(), NewForm::kHotPages)) {
      warmer.sweep({ask_primary, share, is_hurried, go_on});
    }
  });
}

}  // namespace baton::cluster
