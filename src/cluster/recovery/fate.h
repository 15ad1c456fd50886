// What becomes of a node's data when it meets a primary, or a donor in `baton recover`. This is the
// only place that decides it, and it does no I/O.
//
// Invariant: log that may have been saved is erased only if the other's log is proved to have it,
// or an election has passed over it. Equal epochs are no proof: see log/checksums.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>

#include "cluster/recovery/known_past.h"
#include "log/checksums.h"

namespace baton::cluster {

enum class Fate : std::uint8_t {
  kGiveWay,     // It may cut its tail and follow, or erase its data for the copy.
  kKeepLog,     // It takes the copy, but keeps the log that could not be compared.
  kSetAside,    // It takes a copy, and keeps all of its data beside that.
  kAwaitRoom,   // It would do that, but for the room.
  kKeepShards,  // It takes no copy while it may have the only one of some shards.
  kStrand,      // It has saved commits that the other lacks, and takes nothing.
};

// What the checksums of two logs show.
struct Comparison {
  bool differs = false;
  Lsn agrees_to{};
};
// `own` gives this node's checksum at a position.
Comparison compare_marks(std::span<const log::Mark> theirs,
                         absl::FunctionRef<log::Checksum(Lsn)> own);

struct DataFacts {
  KnownPast own;
  log::History other;
  Comparison comparison;
  bool is_disowned = false;  // Its rows differ from the other nodes'.
  bool is_standby = false;   // The other is of the partner, whose epochs are its own.
  bool lacks_room = false;   // For a copy beside its data.

  // Known once the node has been told to copy.
  struct Copy {
    Lsn oldest_log{};              // That this node has.
    bool has_pages = true;         // Otherwise its log is all that it has.
    bool has_only_shards = false;  // Some of them can be seen on no other page server.
  };
  std::optional<Copy> copy;
};

struct Verdict {
  Fate fate = Fate::kGiveWay;
  // It holds what the cluster has given up or never had, and so must answer no queries.
  bool has_parted = false;
  Tip tip{};   // The end of what is kept.
  Lsn from{};  // For kKeepLog, where that starts. For kStrand, the earliest possible parting.

  bool allows_copy() const { return fate <= Fate::kSetAside; }
};

Verdict fate_of(const DataFacts& facts);

}  // namespace baton::cluster
