// The snapshots that are kept under names. Thread-safe.
//
// One changes by a log record, and a checkpoint holds them all, so every node knows every one. Only
// the primary pins them, and a new one does so before its cleanup starts.
//
// Invariant: a floor above a kept snapshot is logged only after the record that ends it, or else by
// the retention limit. So the pin comes before the first record, and goes after the last.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/log.h"
#include "runtime/sync.h"
#include "txn/pins.h"

namespace baton::txn {

inline constexpr std::size_t kMaxKeptSnapshots = 1000;

struct KeptSnapshot {
  // One that has ended is remembered for a while, to tell those who ask for it why it has gone.
  enum class End : std::uint8_t { kNone, kDropped, kExpired };

  void encode(ByteWriter& out) const;
  static KeptSnapshot decode(ByteReader& in);

  std::string name;
  Lsn id{};  // Where it was kept, which tells it from others that have had its name.
  std::uint32_t owner = 0;
  std::int64_t kept_at = 0;  // Microseconds since 1970, by the primary's clock.
  std::int64_t expires_at = 0;
  End end = End::kNone;
  std::string token;  // Empty once it has ended.
  Snapshot snapshot;
};

class KeptTable {
 public:
  // `encoded` is from a checkpoint.
  KeptTable(log::Log& log, PinRegistry& pins, std::string_view encoded);

  // Those that have not ended, by name.
  std::vector<KeptSnapshot> list();
  // Finds one that has ended, too.
  std::optional<KeptSnapshot> find(const std::string& name);
  // What the table shows holds for good once this is saved.
  Lsn changed_at();

  // ---- On a primary. None of these waits for its record to be saved. ----

  // Call once, before the floor can rise, with proven_time().
  void pin_all(std::int64_t proven_now);
  // Adds it, or gives a new expiry to the same owner's same snapshot of that name.
  enum class Outcome { kKept, kNameTaken, kTooMany, kBelowFloor };
  Outcome keep(KeptSnapshot kept);
  // Returns false if the name has another ID by now, or has ended.
  bool drop(const std::string& name, Lsn id);
  // A clock that has jumped ahead ends none before its lifetime is known to be over, for a day.
  void expire(std::int64_t now);

  // ---- For replay and checkpoints ----

  void replay(const log::Record& record);
  // Nothing changes while it lives.
  struct Frozen {
    std::unique_lock<runtime::Mutex> lock;
    std::string encoded;
  };
  Frozen freeze() WITHOUT_LOCK_CHECKS;

 private:
  struct Holder {
    std::string label;
    std::optional<Pin> pin;
    Deadline lasts_until{};
  };

  // Null if the floor has passed it.
  std::unique_ptr<Holder> hold(const KeptSnapshot& kept, std::int64_t now);
  void end(const KeptSnapshot& kept, KeptSnapshot::End how) REQUIRES_LOCK(mutex_);
  void log_change(KeptSnapshot kept) REQUIRES_LOCK(mutex_);
  void apply(KeptSnapshot kept, Lsn position) REQUIRES_LOCK(mutex_);

  log::Log& log_;
  PinRegistry& pins_;
  runtime::Mutex mutex_;
  std::map<std::string, KeptSnapshot> live_ GUARDED_BY_LOCK(mutex_);
  std::vector<KeptSnapshot> ended_ GUARDED_BY_LOCK(mutex_);  // Oldest first.
  std::map<std::string, std::unique_ptr<Holder>> holders_ GUARDED_BY_LOCK(mutex_);
  Lsn changed_at_ GUARDED_BY_LOCK(mutex_){};
};

}  // namespace baton::txn
