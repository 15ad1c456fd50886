#include "replication/parcels.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/error.h"
#include "replication/messages.h"

namespace baton::replication {
namespace {

// About a tenth of a second of the busiest log.
constexpr std::size_t kMostKeptBytes = 2 << 20;
constexpr std::size_t kMostKeptParcels = 256;

// For comparing codecs: "none", "lz4" or "zstd", the same on every node.
const std::string_view kCodec =
    std::getenv("BATON_LOG_CODEC") != nullptr ? std::getenv("BATON_LOG_CODEC") : "lz4";

std::string compress(const std::string& log) {
  if (kCodec == "none") {
    return log;
  }
  std::string packed(std::max<std::size_t>(ZSTD_compressBound(log.size()),
                                           LZ4_compressBound(static_cast<int>(log.size()))),
                     '\0');
  if (kCodec == "zstd") {
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(
        ZSTD_createCCtx(), ZSTD_freeCCtx);
    packed.resize(
        ZSTD_compressCCtx(context.get(), packed.data(), packed.size(), log.data(), log.size(), 1));
  } else {
    packed.resize(LZ4_compress_default(log.data(), packed.data(), static_cast<int>(log.size()),
                                       static_cast<int>(packed.size())));
  }
  return packed;
}

std::size_t decompress(std::string_view packed, std::string& log) {
  if (kCodec == "none") {
    return log.assign(packed).size();
  }
  if (kCodec == "zstd") {
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
        ZSTD_createDCtx(), ZSTD_freeDCtx);
    return ZSTD_decompressDCtx(context.get(), log.data(), log.size(), packed.data(), packed.size());
  }
  return LZ4_decompress_safe(packed.data(), log.data(), static_cast<int>(packed.size()),
                             static_cast<int>(log.size()));
}

}  // namespace

void unpack(std::string_view packed, std::size_t bytes, std::string& log) {
  log.resize(std::min(bytes, kMaxBatchBytes));
  if (decompress(packed, log) != bytes) {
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
            .more = *later != kept_.back() || parcel.end - parcel.from == kMaxBatchBytes,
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
