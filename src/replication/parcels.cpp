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

std::string compress(const std::string& log) {
  const int bytes = static_cast<int>(log.size());
  std::string packed(LZ4_compressBound(bytes), '\0');
  packed.resize(LZ4_compress_default(log.data(), packed.data(), bytes, LZ4_compressBound(bytes)));
  return packed;
}

}  // namespace

void unpack(std::string_view packed, std::size_t bytes, std::string& log) {
  log.resize(std::min(bytes, kMaxBatchBytes));
  const int made = LZ4_decompress_safe(packed.data(), log.data(), static_cast<int>(packed.size()),
                                       static_cast<int>(log.size()));
  if (std::cmp_not_equal(made, bytes)) {
    throw SqlError(sqlstate::kDataCorrupted, "a batch of log cannot be decompressed");
  }
}

void Parcels::add(Parcel parcel) {
  const std::scoped_lock lock(mutex_);
  relayed_end_ = parcel.end;
  keep(std::make_shared<const Parcel>(std::move(parcel)));
}

Parcels::Next Parcels::starting_at(Lsn from) {
  std::unique_lock lock(mutex_);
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
    Next next = pack(from, saved);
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

Parcels::Next Parcels::pack(Lsn from, Lsn limit) {
  std::string log;
  log_.read_bytes(from, limit, kMaxBatchBytes, log);
  return {.parcel = std::make_shared<const Parcel>(Parcel{from, from + log.size(), compress(log)})};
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
