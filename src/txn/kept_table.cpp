#include "txn/kept_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/schedule_point.h"
#include "txn/commit_time.h"

namespace baton::txn {
namespace {

constexpr std::size_t kEndsRemembered = 100;

}  // namespace

void KeptSnapshot::encode(ByteWriter& out) const {
  out.sized(name).varint(id).varint(owner).varint(kept_at).varint(expires_at).varint(end);
  out.sized(token).varint(snapshot.commit_time);
  snapshot.encode(out);
}

KeptSnapshot KeptSnapshot::decode(ByteReader& in) {
  KeptSnapshot kept{std::string(in.sized()),    in.varint<Lsn>(),
                    in.varint<std::uint32_t>(), in.varint<std::int64_t>(),
                    in.varint<std::int64_t>(),  in.varint<End>(),
                    std::string(in.sized())};
  const auto commit_time = in.varint<std::int64_t>();
  kept.snapshot = Snapshot::decode(in);
  kept.snapshot.commit_time = commit_time;
  return kept;
}

KeptTable::KeptTable(log::Log& log, PinRegistry& pins, std::string_view encoded)
    : log_(log), pins_(pins) {
  const std::scoped_lock lock(mutex_);
  for (ByteReader in(encoded); !in.done();) {
    apply(KeptSnapshot::decode(in), {});
  }
}

std::vector<KeptSnapshot> KeptTable::list() {
  const std::scoped_lock lock(mutex_);
  std::vector<KeptSnapshot> listed;
  listed.reserve(live_.size());
  for (const auto& [name, kept] : live_) {
    listed.push_back(kept);
  }
  return listed;
}

std::optional<KeptSnapshot> KeptTable::find(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = live_.find(name); found != live_.end()) {
    return found->second;
  }
  const auto found = std::ranges::find(ended_, name, &KeptSnapshot::name);
  return found != ended_.end() ? std::optional(*found) : std::nullopt;
}

Lsn KeptTable::changed_at() {
  const std::scoped_lock lock(mutex_);
  return changed_at_;
}

std::unique_ptr<KeptTable::Holder> KeptTable::hold(const KeptSnapshot& kept, std::int64_t now) {
  auto holder = std::make_unique<Holder>(Holder{"snapshot " + kept.name});
  std::optional<Pin> pin = pins_.pin(std::make_shared<Snapshot>(kept.snapshot), holder->label);
  if (!pin) {
    return nullptr;
  }
  holder->pin.emplace(*std::move(pin));
  holder->lasts_until = after(std::chrono::microseconds(kept.expires_at - now));
  return holder;
}

void KeptTable::pin_all(std::int64_t proven_now) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, kept] : live_) {
    holders_[name] = hold(kept, proven_now);
  }
}

KeptTable::Outcome KeptTable::keep(KeptSnapshot kept) {
  const std::scoped_lock lock(mutex_);
  const auto earlier = live_.find(kept.name);
  const bool renews = earlier != live_.end();
  if (renews) {
    const KeptSnapshot& same = earlier->second;
    if (same.owner != kept.owner || same.snapshot.position != kept.snapshot.position) {
      return Outcome::kNameTaken;
    }
    kept.kept_at = same.kept_at;
  } else if (live_.size() >= kMaxKeptSnapshots) {
    return Outcome::kTooMany;
  }
  std::unique_ptr<Holder> holder = hold(kept, wall_micros());
  if (!holder) {
    return Outcome::kBelowFloor;
  }
  schedule_point("kept.before_record");
  log_change(kept);
  // The retention limit may have revoked the pin, and logged its floor, before that record.
  if (kept.snapshot.horizon() < pins_.floor()) {
    if (!renews) {
      end(kept, KeptSnapshot::End::kDropped);
    }
    return Outcome::kBelowFloor;
  }
  holders_.insert_or_assign(kept.name, std::move(holder));
  return Outcome::kKept;
}

bool KeptTable::drop(const std::string& name, Lsn id) {
  const std::scoped_lock lock(mutex_);
  const auto found = live_.find(name);
  if (found == live_.end() || found->second.id != id) {
    return false;
  }
  end(found->second, KeptSnapshot::End::kDropped);
  return true;
}

void KeptTable::expire(std::int64_t now) {
  const std::scoped_lock lock(mutex_);
  constexpr std::int64_t kLongestDoubt = 24LL * 3600 * 1'000'000;
  for (auto next = live_.begin(); next != live_.end();) {
    const KeptSnapshot& kept = (next++)->second;
    if (kept.expires_at > now) {
      continue;
    }
    if (const auto found = holders_.find(kept.name); found == holders_.end() || !found->second ||
                                                     found->second->lasts_until <= Clock::now() ||
                                                     kept.expires_at + kLongestDoubt <= now) {
      spdlog::info("the kept snapshot {} has expired", kept.name);
      end(kept, KeptSnapshot::End::kExpired);
    }
  }
}

void KeptTable::end(const KeptSnapshot& kept, KeptSnapshot::End how) {
  const KeptSnapshot ended{.name = kept.name, .expires_at = kept.expires_at, .end = how};
  log_change(ended);  // Which destroys `kept`, if that is the table's.
  holders_.erase(ended.name);
}

void KeptTable::log_change(KeptSnapshot kept) {
  std::string payload;
  ByteWriter out(payload);
  kept.encode(out);
  apply(std::move(kept), log_.append(log::RecordType::kKeptSnapshot, payload));
}

void KeptTable::replay(const log::Record& record) {
  ByteReader in(record.payload);
  const std::scoped_lock lock(mutex_);
  apply(KeptSnapshot::decode(in), record.end);
}

void KeptTable::apply(KeptSnapshot kept, Lsn position) {
  changed_at_ = position;
  kept.id = kept.id == Lsn{} ? position : kept.id;
  std::erase_if(ended_, [&](const KeptSnapshot& each) { return each.name == kept.name; });
  if (kept.end == KeptSnapshot::End::kNone) {
    const std::string name = kept.name;
    live_[name] = std::move(kept);
    return;
  }
  live_.erase(kept.name);
  if (ended_.size() == kEndsRemembered) {
    ended_.erase(ended_.begin());
  }
  ended_.push_back(std::move(kept));
}

KeptTable::Frozen KeptTable::freeze() {
  Frozen frozen{std::unique_lock(mutex_)};
  ByteWriter out(frozen.encoded);
  for (const auto& [name, kept] : live_) {
    kept.encode(out);
  }
  for (const KeptSnapshot& kept : ended_) {
    kept.encode(out);
  }
  return frozen;
}

}  // namespace baton::txn
