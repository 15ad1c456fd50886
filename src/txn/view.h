// The only way to read data. A view holds a pin, so cleanup keeps whatever it can see. If the pin
// is revoked, reads throw 40001. A view must not outlive its transaction.
//
// Several tasks may read through one view at once, while its transaction does nothing else.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "tree/stamp.h"
#include "txn/dependencies.h"
#include "txn/pins.h"
#include "txn/tree_view.h"
#include "txn/types.h"

namespace baton::tree {
class VersionLoans;
}  // namespace baton::tree

namespace baton::txn {

struct Core;
class PrivateTrees;
class Validator;
struct PrivateState;
using PrivateStatePtr = std::shared_ptr<const PrivateState>;

class [[nodiscard]] View {
 public:
  View(View&&) noexcept = default;

  const Snapshot& snapshot() const { return appended_ ? *appended_ : pin().snapshot(); }
  Lsn position() const { return snapshot().position; }

  // The position of the last commit in this view that wrote to kCatalogTree. Views with the same
  // schema version see the same catalog, apart from their own transaction's changes.
  Lsn schema_version() const { return snapshot().schema_version; }

  TreeView of(TreeId tree) const { return {*this, tree, use_}; }
  // The same view, for a check whose conclusion the transaction's locks keep true.
  View for_checks() && {
    use_ = ReadUse::kUnderLock;
    return std::move(*this);
  }

 private:
  friend class Scan;
  friend class Stripes;
  friend class Transaction;
  friend class RowAccess;
  friend class TreeView;
  friend class SeenStoredTree;
  friend class SeenPrivateTree;
  friend class PrivateTrees;

  View(Core& core, const TxnId& own_id, Dependencies& dependencies, std::uint32_t statement)
      : core_(&core), own_id_(&own_id), dependencies_(&dependencies), statement_(statement) {}

  // The pinned snapshot is always a saved one. It also protects `appended_`, which is later.
  const Pin& pin() const { return own_pin_ ? *own_pin_ : *transaction_pin_; }
  // Whether it sees exactly a snapshot, with no writes of its own, and others may share that.
  bool is_lasting_snapshot() const { return !own_pin_ && !appended_ && *own_id_ == TxnId{}; }
  bool is_own(const tree::Stamp& stamp) const {
    return stamp.writer == *own_id_ && stamp.writer != TxnId{};
  }
  bool is_last_statement() const {
    return last_statement_ != nullptr && *last_statement_ == statement_;
  }
  // Also notes what the reply now depends on.
  bool sees(const tree::Stamp& stamp) const;

  // Walks back from a leaf's entry to the version that this view sees. Returns false if none.
  bool resolve(tree::Stamp stamp, std::string& value) const;
  // Whether the stamp's base is worth a look, and where a step that may skip reads first.
  bool may_use_base(const tree::Stamp& stamp) const;
  tree::VersionAddress first_read(const tree::Stamp& stamp) const {
    return may_use_base(stamp) ? stamp.base.address : stamp.previous;
  }
  // One step of such a walk. The stamp must have a previous version.
  void step_back(tree::Stamp& stamp, std::string& value, bool may_skip) const;
  // Takes that step for the stamp alone, and returns the delta that takes it for the value. That
  // points into `buffer` or `loans`. Empty, with nothing changed, if `loans` must fetch first.
  // `copy`, unless empty, has the version at first_read(), and the delta may point into it.
  std::string_view step_stamp_back(tree::Stamp& stamp, std::string& buffer, bool may_skip,
                                   tree::VersionLoans* loans, std::string_view copy) const;

  Core* core_;
  const TxnId* own_id_;  // The transaction may get its ID after the view is made.
  Dependencies* dependencies_;
  std::uint32_t statement_;
  const std::uint32_t* last_statement_ = nullptr;  // The transaction's, if it is one of those.
  std::optional<Pin> own_pin_;
  const Pin* transaction_pin_ = nullptr;
  std::optional<Snapshot> appended_;
  Validator* validator_ = nullptr;            // Is told of its reads, for a serializable writer.
  std::shared_ptr<const void> snapshot_use_;  // Keeps that one's snapshot from being moved.
  // The first is the transaction's, which may get them after the view is made.
  const std::unique_ptr<PrivateTrees>* private_trees_ = nullptr;
  PrivateStatePtr private_state_;
  mutable std::shared_ptr<const void> sign_of_life_;  // For private trees that it has erased from.
  // A read may have passed over a stamp that it does not see. That need not be a user's commit.
  mutable bool met_newer_version_ = false;
  ReadUse use_ = ReadUse::kResult;
};

}  // namespace baton::txn
