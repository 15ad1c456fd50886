#include "replication/parcels.h"

#include <lz4.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "log/frame.h"
#include "replication/messages.h"
#include "runtime/heap.h"

namespace baton::replication {
namespace {

// From a tenth of a second of the busiest payments, to how far apart followers get in a load.
constexpr std::size_t kLeastKeptBytes = 2 << 20;
constexpr std::size_t kMostKeptBytes = 32 << 20;
constexpr std::size_t kBytesForEachKeptParcel = 8 << 10;

constexpr std::size_t kSampleBytes = 16 << 10;

// Returns false unless that leaves at most so many eighths.
bool try_compress(std::string_view log, std::size_t eighths, std::string& packed) {
  packed.resize(log.size() * eighths / 8);
  packed.resize(LZ4_compress_default(log.data(), packed.data(), static_cast<int>(log.size()),
                                     static_cast<int>(packed.size())));
  return !packed.empty();
}

// A load's log is packed pages, on which LZ4 would gain little and be slower than the load.
void shrink_if_worthwhile(std::string& log) {
  thread_local std::string packed;
  const bool is_promising =
      log.size() < 4 * kSampleBytes ||
      try_compress(std::string_view(log).substr(log.size() / 2, kSampleBytes), 6, packed);
  if (is_promising && try_compress(log, 7, packed)) {
    log = packed;
  }
}

}  // namespace

void unpack(std::string_view packed, std::size_t bytes, std::string& log) {
  if (packed.size() == bytes) {
    log = packed;
    return;
  }
  log.resize(std::min(bytes, kMaxBatchBytes));
  const int made = LZ4_decompress_safe(packed.data(), log.data(), static_cast<int>(packed.size()),
                                       static_cast<int>(log.size()));
  if (std::cmp_not_equal(made, bytes)) {
    throw SqlError(sqlstate::kDataCorrupted, "a batch of log cannot be decompressed");
  }
}

Parcels::Parcels(log::Log& log)
    : log_(log),
      most_bytes_(std::clamp<std::size_t>(runtime::heap::usage().limit / 32, kLeastKeptBytes,
                                          kMostKeptBytes)) {}

void Parcels::add(Parcel parcel) {
  const ThreadLock lock(mutex_);
  relayed_end_ = parcel.end;
  keep(std::make_shared<const Parcel>(std::move(parcel)));
}

Parcels::Next Parcels::starting_at(Lsn from) {
  std::unique_lock packs_newest(packing_, std::defer_lock);
  ThreadLock lock(mutex_);
  while (true) {
    const auto later =
        std::ranges::lower_bound(kept_, from, {}, [](const auto& parcel) { return parcel->from; });
    if (later != kept_.end() && (*later)->from == from) {
      const Parcel& parcel = **later;
      return {.parcel = *later,
              .more = *later != kept_.back() ||
                      parcel.end - parcel.from + log::kMaxRecordBytes > kMaxBatchBytes,
              .relayed = parcel.end <= relayed_end_};
    }
    const Lsn saved = log_.saved();
    if (from >= saved) {
      return {.relayed = from <= relayed_end_};
    }
    if (!is_newest(from)) {
      const Lsn limit = std::min(saved, later == kept_.end() ? kept_.back()->end : (*later)->from);
      lock.unlock();
      packs_newest = {};
      return {.parcel = pack(from, limit), .more = true};
    }
    lock.unlock();
    if (packs_newest) {
      auto parcel = std::make_shared<const Parcel>(*pack(from, saved));
      lock.lock();
      if (is_newest(from)) {
        keep(parcel);
      }
      return {.parcel = std::move(parcel), .more = saved - from > kMaxBatchBytes};
    }
    packs_newest.lock();  // Another sender may be packing the same.
    lock.lock();
  }
}

// A large buffer costs more to get from the kernel than to fill, so each sender has its own.
std::shared_ptr<const Parcel> Parcels::pack(Lsn from, Lsn limit) {
  thread_local const auto own = std::make_shared<Parcel>();
  own->packed.clear();
  own->from = from;
  own->end = from + log_.read_bytes(from, limit, kMaxBatchBytes, own->packed);
  shrink_if_worthwhile(own->packed);
  return own;
}

void Parcels::keep(std::shared_ptr<const Parcel> parcel) {
  if (!kept_.empty() && kept_.back()->end != parcel->from) {
    kept_.clear();
    kept_bytes_ = 0;
  }
  kept_bytes_ += parcel->packed.capacity();
  kept_.push_back(std::move(parcel));
  while (kept_bytes_ > most_bytes_ || kept_.size() > most_bytes_ / kBytesForEachKeptParcel) {
    kept_bytes_ -= kept_.front()->packed.capacity();
    kept_.pop_front();
  }
}

}  // namespace baton::replication
