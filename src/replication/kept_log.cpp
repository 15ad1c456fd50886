#include "replication/kept_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "txn/retention.h"
#include "txn/store.h"

namespace baton::replication {

KeptLog::Need KeptLog::need_all() const {
  Need need;
  while (!need.hold) {
    need.from = store_.log().oldest();
    need.hold = store_.log().hold(need.from);
  }
  return need;
}

// A member that returns can then show that its log is this one, as far as it had reported. This may
// read the disk, so it must not hold the lock.
void KeptLog::let_go(const std::vector<Need>& needs) {
  for (const Need& need : needs) {
    if (need.is_known && need.hold && need.from <= store_.log().saved()) {
      store_.log().pin_mark_at(need.from);
    }
  }
}

void KeptLog::set_members(const std::vector<std::string>& members) {
  const std::set<std::string> names(members.begin(), members.end());
  std::vector<Need> ended;
  ThreadLock lock(mutex_);
  for (auto each = needs_.begin(); each != needs_.end();) {
    if (const auto member = each++; !names.contains(member->first)) {
      ended.push_back(std::move(needs_.extract(member).mapped()));
    }
  }
  for (const std::string& name : names) {
    if (!needs_.contains(name)) {
      needs_[name] = need_all();
    }
  }
  lock.unlock();
  let_go(ended);
}

void KeptLog::note_durable(const std::string& member, Lsn durable) {
  const ThreadLock lock(mutex_);
  Need& need = needs_[member];
  if (need.hold && durable >= need.from) {
    need.hold->advance(durable);
  } else {
    need.hold = store_.log().hold(durable);
  }
  need.from = durable;
  need.is_known = true;
}

void KeptLog::note_copying(const std::string& member) {
  const ThreadLock lock(mutex_);
  needs_[member] = need_all();
}

// Half of what a slot may keep, so that this gives way before any snapshot or slot has to.
std::uint64_t KeptLog::room_for(std::uint64_t kept) const {
  const bool is_short = !store_.options().storage.disk->allows(io::DiskUse::kSpares) ||
                        store_.storage().room().refuses_writes();
  return is_short ? 0 : store_.log_limit(kept) / 2;
}

void KeptLog::trim(const std::function<bool(const std::string&)>& is_reporting) {
  const Lsn end = store_.log().appended();
  const std::uint64_t kept = end - std::min(end, store_.log().oldest());
  longest_catch_up_ =
      kept <= kLeastCatchUpBytes / 2
          ? kLeastCatchUpBytes
          : std::max(kLeastCatchUpBytes, pages::measure_folder(store_.options().storage.dir).pages);
  const std::uint64_t for_absent = std::min(longest_catch_up(), room_for(kept));
  std::vector<Need> ended;
  ThreadLock lock(mutex_);
  for (auto& [member, need] : needs_) {
    const std::uint64_t most =
        is_reporting(member) ? std::max(for_absent, kLeastCatchUpBytes) : for_absent;
    if (!need.hold || need.from + most >= end) {
      continue;
    }
    if (need.is_known) {
      spdlog::warn("{} lacks over {} MB of log, which is no longer kept for it", member,
                   most >> 20);
      ended.push_back({need.from, true, std::exchange(need.hold, std::nullopt)});
    } else {
      need.from = Lsn{raw(end) - most};
      need.hold->advance(need.from);
    }
  }
  lock.unlock();
  let_go(ended);
}

}  // namespace baton::replication
