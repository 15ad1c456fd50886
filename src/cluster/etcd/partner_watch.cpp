#include "cluster/etcd/partner_watch.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/roster.h"
#include "cluster/protocol/region.h"
#include "runtime/thread.h"
#include "txn/read_lease.h"

namespace baton::cluster {
namespace {

// Nothing if that etcd does not answer, or has no record of the cluster.
std::optional<Rival> progress_at(const Settings& settings) try {
  EtcdRegistry registry(settings);
  registry.narrow("/");
  const RegistryContents contents = registry.read();
  const Record& record = contents.state.record;
  return contents.cluster_id.empty() ? std::nullopt
                                     : std::optional(Rival{record.region.turn, record.epoch});
} catch (const RegistryError&) {
  return std::nullopt;
}

}  // namespace

Settings settings_of(const Partner& partner, Settings own) {
  own.name = partner.name;
  own.etcd = partner.etcd;
  if (own.standby_of.name != partner.name || own.standby_of.etcd == partner.etcd) {
    return own;
  }
  Settings configured = own;
  configured.etcd = own.standby_of.etcd;
  const std::optional<Rival> there = progress_at(configured);
  return there && there > progress_at(own) ? configured : own;
}

PartnerWatch::PartnerWatch(Settings own, OnSighting on_sighting)
    : own_(std::move(own)), on_sighting_(std::move(on_sighting)) {}

void PartnerWatch::watch(const Record& record, Duration pause, bool is_voter) {
  const Partner partner =
      is_voter || record.region.part == Part::kStandby ? record.region.partner : Partner{};
  const ThreadLock lock(mutex_);
  is_voter_ = is_voter;
  if (record_.revision != record.revision) {
    record_ = record;
  }
  if (std::exchange(pause_, pause) > pause || partner != partner_) {
    partner_ = partner;
    changed_.notify_all();
  }
  if (!partner.name.empty() && !thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
}

void PartnerWatch::run(const std::stop_token& stop) {
  runtime::describe_thread("partner watch");
  ThreadLock lock(mutex_);
  while (changed_.wait(lock, stop, [&]() REQUIRES_LOCK(mutex_) {
    return !partner_.name.empty();
  }) && !stop.stop_requested()) {
    const Partner partner = partner_;
    lock.unlock();
    follow(partner, stop);
    lock.lock();
  }
}

void PartnerWatch::keep_from_starting_anew(const Record& record, EtcdRegistry& registry,
                                           const RegistryContents& contents) const {
  const Record& found = contents.state.record;
  if (contents.cluster_id.empty()) {
    registry.set_objector(name_abroad(own_.name, ""));
  } else if (is_stranger(found)) {
    spdlog::warn("{} has been made anew, and is to become this cluster's standby",
                 record.region.partner.name);
    registry.perform(
        {.revision = found.revision, .record = claimed(found, record, {own_.name, own_.etcd})},
        found.generation);
    throw RegistryError("it has been made anew");
  }
}

void PartnerWatch::follow(const Partner& partner, const std::stop_token& stop) {
  std::optional<EtcdRegistry> registry;
  Names addresses;
  Roster roster;
  bool was_heard = true;
  ThreadLock lock(mutex_);
  while (partner_ == partner && !stop.stop_requested()) {
    const bool is_voter = is_voter_;
    const Record record = record_;
    lock.unlock();
    if (!registry || !was_heard ||
        (record.region.part != Part::kStandby && addresses != partner.etcd)) {
      const Settings settings = settings_of(partner, own_);
      if (std::exchange(addresses, settings.etcd) != settings.etcd || !registry) {
        registry.emplace(settings).narrow("/");  // No node has that name.
        roster = {};
      }
    }
    const Deadline began = Clock::now();
    try {
      const Deadline asked = txn::ReadLease::now();
      RegistryContents contents = registry->read();
      if (roster.should_read(contents, is_voter, began)) {
        roster.note_read(contents = registry->read_all_members());
      }
      if (was_paired(record.region) && contents.objector.empty()) {
        keep_from_starting_anew(record, *registry, contents);
      }
      if (contents.cluster_id.empty() || !contents.objector.empty()) {
        roster = {};
        throw RegistryError("its etcd has no record of it, or an old one");
      }
      on_sighting_(partner.name, contents, asked);
      if (!std::exchange(was_heard, true)) {
        spdlog::info("the etcd of {} answers", partner.name);
      }
    } catch (const RegistryError& error) {
      if (std::exchange(was_heard, false)) {
        spdlog::warn("cannot hear from {}: {}", partner.name, error.what());
      }
    }
    lock.lock();
    for (bool is_sooner = true; is_sooner && partner_ == partner && !stop.stop_requested();) {
      const Duration pause = pause_;
      is_sooner = changed_.wait_until(lock, stop, began + pause, [&]() REQUIRES_LOCK(mutex_) {
        return partner_ != partner || pause_ < pause;
      });
    }
  }
}

}  // namespace baton::cluster
