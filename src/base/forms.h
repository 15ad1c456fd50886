// Which cluster version each stored or sent form needs (see release.h).
//
// Invariant: no node writes or sends a form before `admits` says so. An earlier release may still
// lead or replay until then, and would misread it.
#pragma once

#include <cstdint>

#include "base/release.h"

namespace baton {

// Each has the value of its version.
enum class NewForm : std::uint8_t {
  kBorrowingReplicas = 6,
  kBundles = 6,
  kClockSteps = 6,
  kDatabaseSettings = 6,  // Before, a role has only `settings.anywhere`.
  kFingerprints = 6,
  kFreshReads = 6,
  kHotPages = 6,
  kIdMark = 6,
  kIncludedColumns = 6,
  kInheritedMarks = 6,
  kKeptSnapshots = 6,
  kRegions = 6,
  kRowOrders = 6,
  kShapeFormat6 = 6,
  kSideEntries = 6,  // An earlier release would take the cell for a pointer.
  kSnapshotRoles = 6,
  kSourceChanges = 6,
  kStrayRows = 6,
  kTightLeaves = 6,  // NodeView::settled_below() may be set.
  kTokenOrigins = 7,
  kUnprovenStarts = 6,
  kUpgradeMarks = 6,
  kPartnerIds = 7,  // And what a record has of offers and of forced promotions' losses.

  kSubscriptionStanding = 7,  // Also replacements, and a fingerprint's later fields.
};

constexpr ClusterVersion version_of(NewForm form) { return static_cast<ClusterVersion>(form); }
constexpr bool admits(ClusterVersion version, NewForm form) { return version >= version_of(form); }

}  // namespace baton
