// The record of one versioned change: a version for the version store, and the leaf's new entry.
// Each of the two pages can be redone without the other.
#pragma once

#include <string>
#include <string_view>

#include "log/record.h"
#include "tree/chain.h"
#include "tree/forest.h"
#include "tree/leaf_change.h"
#include "tree/version.h"

namespace baton::tree {

struct WriteRecord {
  PageId leaf;
  int slot = 0;
  VersionAddress address;
  // Its base is set only if this version is that base. The log does not repeat an earlier one.
  Stamp stamp;
  Version version;
  std::string_view encoded_version;
  // The value of a new key. Otherwise the delta to the new value, or empty if the version's own
  // delta leads there too.
  std::string_view change;
  TxnId settles_below{};  // As in LeafChange.

  void encode(std::string& out) const;
  static bool is_in(const log::Record& record) {
    return record.type == log::RecordType::kShortWrite || record.type == log::RecordType::kWrite;
  }
  // The result points into the record or the buffer.
  static WriteRecord decode(const log::Record& logged, std::string& buffer);

  // Gives the version its address, completes the stamp, logs the record and stores the version.
  Lsn append(Forest& forest, WriteContext& context,
             absl::FunctionRef<void(VersionStore::Shelf, VersionAddress)> on_address);
  void apply_to_leaf(Forest& forest, Lsn position, pages::WriteGuard& page) const;

  // The version is in place before the leaf that points to it.
  void replay(Forest& forest, const log::Record& record) const;
  // The part for one of its two pages.
  void replay_on(Forest& forest, Lsn position, pages::WriteGuard& page) const;

  LeafChange leaf_change() const;
  // Of dead ranges and cached rows, whatever this change makes wrong.
  void forget_outdated(Forest& forest) const;
};

}  // namespace baton::tree
