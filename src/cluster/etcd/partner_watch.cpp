#include "cluster/etcd/partner_watch.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/etcd/roster.h"
#include "runtime/thread.h"
#include "txn/read_lease.h"

namespace baton::cluster {
namespace {

Settings settings_at(const Partner& at, Settings own) {
  own.name = at.name;
  own.etcd = at.etcd;
  return own;
}

// Nothing if the settings add nothing to the record.
Partner configured_partner(const Partner& recorded, const Settings& own) {
  return own.standby_of.name == recorded.name && own.standby_of.etcd != recorded.etcd
             ? own.standby_of
             : Partner{};
}

// Nothing if that etcd does not answer, or has no record of the cluster.
std::optional<PartnerWatch::Progress> progress_at(const Partner& at, const Region& region,
                                                  const Settings& own) try {
  EtcdRegistry registry(settings_at(at, own));
  registry.narrow("/");
  const RegistryContents contents = registry.read();
  return contents.cluster_id.empty()
             ? std::nullopt
             : std::optional(PartnerWatch::Progress::of(contents, region, at));
} catch (const RegistryError&) {
  return std::nullopt;
}

}  // namespace

Settings settings_abroad(const Region& region, Settings own) {
  const Partner configured = configured_partner(region.partner, own);
  const auto there = configured.name.empty() ? std::nullopt : progress_at(configured, region, own);
  const bool is_later = there && there > progress_at(region.partner, region, own);
  return settings_at(is_later ? configured : region.partner, std::move(own));
}

// A copy of an etcd has the same record, but the nodes that move to it enrol again.
PartnerWatch::Progress PartnerWatch::Progress::of(const RegistryContents& contents,
                                                  const Region& own, const Partner& at) {
  const Record& record = contents.state.record;
  return {names(own, {.name = at.name, .id = contents.cluster_id}), record.region.turn,
          last_used(record), std::ranges::max(contents.revisions | std::views::values),
          contents.cluster_id};
}

PartnerWatch::PartnerWatch(Settings own, OnSighting on_sighting)
    : own_(std::move(own)), on_sighting_(std::move(on_sighting)) {}

void PartnerWatch::watch(const Record& record, const std::string& cluster_id, Duration pause,
                         bool is_voter) {
  const Partner& partner = record.region.partner;
  const Partner recorded = is_voter || record.region.part == Part::kStandby
                               ? Partner{partner.name, partner.etcd}
                               : Partner{};
  const ThreadLock lock(mutex_);
  is_voter_ = is_voter;
  if (record_.revision != record.revision) {
    record_ = record;
    cluster_id_ = cluster_id;
  }
  if (std::exchange(pause_, pause) > pause) {
    changed_.notify_all();
  }
  if (recorded == sources_[kRecorded].at) {
    return;
  }
  sources_ = {Source{recorded}, Source{configured_partner(recorded, own_)}};
  changed_.notify_all();
  for (const std::size_t source : {kRecorded, kConfigured}) {
    if (!sources_.at(source).at.name.empty() && !threads_.at(source).joinable()) {
      threads_.at(source) =
          std::jthread([this, source](const std::stop_token& stop) { run(source, stop); });
    }
  }
}

void PartnerWatch::run(std::size_t source, const std::stop_token& stop) {
  runtime::describe_thread("partner watch");
  ThreadLock lock(mutex_);
  while (changed_.wait(lock, stop, [&]() REQUIRES_LOCK(mutex_) {
    return !sources_.at(source).at.name.empty();
  }) && !stop.stop_requested()) {
    const Partner at = sources_.at(source).at;
    lock.unlock();
    follow(source, at, stop);
    lock.lock();
  }
}

// Another cluster's keys say nothing of these once they have fallen silent.
bool PartnerWatch::note_progress(std::size_t source, const Partner& at,
                                 const RegistryContents& contents) {
  const ThreadLock lock(mutex_);
  Source& own = sources_.at(source);
  if (own.at != at) {
    return true;
  }
  const Source& other = sources_.at(1 - source);
  const Progress progress = Progress::of(contents, record_.region, at);
  const bool is_outdated =
      other.progress > progress && (other.progress->cluster_id == contents.cluster_id ||
                                    Clock::now() < other.answered + 2 * kSilenceLimit);
  own = {at, progress, Clock::now(), own.has_had_partner || (progress.is_partner && !is_outdated)};
  return is_outdated;
}

// Addresses that are only in the settings may have passed to somebody else. And only the id tells a
// stranger from a partner that has yet to name this region, or whose etcd has been restored.
void PartnerWatch::keep_from_starting_anew(const Record& record, const std::string& partners_id,
                                           std::size_t source, EtcdRegistry& registry,
                                           const RegistryContents& contents) {
  ThreadLock lock(mutex_);
  const bool may_write = source == kRecorded || sources_.at(source).has_had_partner;
  const Partner self{own_.name, own_.etcd, cluster_id_};
  lock.unlock();
  const Record& found = contents.state.record;
  if (contents.cluster_id.empty()) {
    if (may_write) {
      registry.set_objector(name_abroad(own_.name, ""));
    }
  } else if (!partners_id.empty() && partners_id != contents.cluster_id && is_stranger(found)) {
    if (may_write) {
      spdlog::warn("{} has been made anew, and is to become this cluster's standby",
                   record.region.partner.name);
      registry.perform({.revision = found.revision, .record = claimed(found, record, self)},
                       found.generation);
    }
    throw RegistryError("it has been made anew");
  }
}

void PartnerWatch::follow(std::size_t source, const Partner& at, const std::stop_token& stop) {
  EtcdRegistry registry(settings_at(at, own_));
  registry.narrow("/");  // No node has that name.
  Roster roster;
  bool was_heard = true;
  std::string met;  // The last cluster here that named this one. It stands in for the record's id.
  const auto is_wanted = [&]() REQUIRES_LOCK(mutex_) {
    return sources_.at(source).at == at && !stop.stop_requested();
  };
  ThreadLock lock(mutex_);
  while (is_wanted()) {
    const bool is_voter = is_voter_;
    const Record record = record_;
    lock.unlock();
    registry.set_hurry(is_voter);  // Or one silent member could use up a short lease.
    const Deadline began = Clock::now();
    try {
      const Deadline asked = txn::ReadLease::now();
      RegistryContents contents = registry.read();
      if (roster.should_read(contents, is_voter, began)) {
        registry.set_hurry(false);
        roster.note_read(contents = registry.read_all_members());
      }
      if (was_paired(record.region) && contents.objector.empty()) {
        const std::string& recorded = record.region.partner.id;
        keep_from_starting_anew(record, recorded.empty() ? met : recorded, source, registry,
                                contents);
      }
      if (contents.cluster_id.empty() || !contents.objector.empty()) {
        roster = {};
        throw RegistryError("its etcd has no record of it, or an old one");
      }
      if (contents.state.record.region.partner.name == own_.name) {
        met = contents.cluster_id;
      }
      const bool is_outdated = note_progress(source, at, contents);
      on_sighting_(
          {{at.name, at.etcd, contents.cluster_id}, contents.state.record, asked, is_outdated},
          contents);
      if (!std::exchange(was_heard, true)) {
        spdlog::info("the etcd of {} answers", at.name);
      }
    } catch (const RegistryError& error) {
      if (std::exchange(was_heard, false)) {
        spdlog::warn("cannot hear from {}: {}", at.name, error.what());
      }
    }
    lock.lock();
    for (bool is_sooner = true; is_sooner && is_wanted();) {
      const Duration pause = pause_;
      is_sooner = changed_.wait_until(lock, stop, began + pause, [&]() REQUIRES_LOCK(mutex_) {
        return !is_wanted() || pause_ < pause;
      });
    }
  }
}

}  // namespace baton::cluster
