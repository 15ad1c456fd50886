#include "replication/parcels.h"

#include <lz4.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "log/frame.h"
#include "replication/messages.h"

namespace baton::replication {
namespace {

// About a tenth of a second of the busiest log.
constexpr std::size_t kMostKeptBytes = 2 << 20;
constexpr std::size_t kMostKeptParcels = 256;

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

void Parcels::add(Parcel parcel) {
  const ThreadLock lock(mutex_);
  relayed_end_ = parcel.end;
  keep(std::make_shared<const Parcel>(std::move(parcel)));
}

Parcels::Next Parcels::starting_at(Lsn from) {
  ThreadLock lock(mutex_);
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
  const bool newest = kept_.empty() || from >= kept_.back()->end;
  if (newest && saved - from <= kMaxBatchBytes) {
    // Under the lock, so that the other senders wait for it instead of packing the same.
    Next next{.parcel = std::make_shared<const Parcel>(*pack(from, saved).parcel)};
    keep(next.parcel);
    return next;
  }
  Lsn limit = saved;
  if (!newest) {
    limit = std::min(saved, later == kept_.end() ? kept_.back()->end : (*later)->from);
  }
  lock.unlock();
  Next next = pack(from, limit);
  next.more = true;
  return next;
}

// A large buffer costs more to get from the kernel than to fill, so each sender has its own.
Parcels::Next Parcels::pack(Lsn from, Lsn limit) {
  thread_local const auto own = std::make_shared<Parcel>();
  own->packed.clear();
  own->from = from;
  own->end = from + log_.read_bytes(from, limit, kMaxBatchBytes, own->packed);
  shrink_if_worthwhile(own->packed);
  return {.parcel = own};
}

void Parcels::keep(std::shared_ptr<const Parcel> parcel) {
  if (!kept_.empty() && kept_.back()->end != parcel->from) {
    kept_.clear();
    kept_bytes_ = 0;
  }
  kept_bytes_ += parcel->packed.capacity();
  kept_.push_back(std::move(parcel));
  while (kept_bytes_ > kMostKeptBytes || kept_.size() > kMostKeptParcels) {
    kept_bytes_ -= kept_.front()->packed.capacity();
    kept_.pop_front();
  }
}

}  // namespace baton::replication
