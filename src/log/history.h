// Which primary wrote each stretch of a log. An epoch has one primary, which only appends, so two
// logs hold the same bytes for as long as their histories agree.
//
// A cluster whose disks and etcd have all gone back gives an epoch's number out again, even at the
// same position. So each start of a primary also draws a nonce, and only that tells it from others.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace baton::log {

// Where a new cluster's log begins.
inline constexpr Lsn kLogStart{4096};
// In place of the position at which another history has left this one.
inline constexpr Lsn kNeverParted{UINT64_MAX};

// Random. Zero in an epoch that release 0.2.0 or an earlier one began, and in a loss.
enum class Nonce : std::uint64_t {};

struct EpochStart {
  Epoch epoch;
  Lsn start;  // The first byte of the epoch's first record.
  Nonce nonce{};

  bool operator==(const EpochStart&) const = default;
};

// Of an epoch's first record: its number, a byte that has the cluster version and whether it
// follows a loss, where that may begin, and its nonce. One without a nonce has only the first of
// those, or the first two or three after a loss.
inline constexpr std::size_t kEpochPayloadBytes = sizeof(Epoch) + 1 + sizeof(Lsn) + sizeof(Nonce);

struct History {
  std::vector<EpochStart> epochs;  // Every epoch since the log began, oldest first.
  Lsn end = kLogStart;
  // The epochs at whose start saved log may have been given up. If the lost log may have parted
  // from this one earlier, the epoch comes twice, first with that position.
  std::vector<EpochStart> losses;

  Epoch last_epoch() const { return epochs.empty() ? Epoch{} : epochs.back().epoch; }
  // Of the record that ends there.
  Epoch epoch_at(Lsn position) const { return writer_of(position).epoch; }
  EpochStart writer_of(Lsn position) const;
  // That of a log which ends there.
  History before(Lsn position) const;
  // Whether the log has never had any other record.
  bool has_only_epochs() const;
};

// The end of the longest prefix that two logs of one cluster share.
Lsn shared_prefix(const History& one, const History& other);

void write_epochs(ByteWriter& out, const std::vector<EpochStart>& epochs);
std::vector<EpochStart> read_epochs(ByteReader& in);

}  // namespace baton::log
