#include "txn/undo_batch.h"

#include <utility>

#include "base/schedule_point.h"
#include "tree/delta.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"

namespace baton::txn {

using tree::Stamp;

// Edits one leaf in rising key order, and removes neighbouring entries together.
class UndoBatch::LeafEditor {
 public:
  LeafEditor(tree::Forest& forest, tree::LatchedEntry entry)
      : change_(forest), page_(std::move(entry).add_leaf_to(change_)) {}

  tree::NodeView leaf() const { return change_.node(page_); }
  bool has_removed() const { return has_removed_; }
  // Bounds the record, since one entry may have had any number of changes.
  bool has_done_enough() const { return replaced_bytes_ > pages::kPageBytes; }

  std::optional<int> find(std::string_view key) {
    if (leaf().holds(doomed_end_, key)) {
      return doomed_end_;
    }
    remove_doomed();
    const int slot = leaf().lower_bound(key);
    return leaf().holds(slot, key) ? std::optional(slot) : std::nullopt;
  }
  void remove(int slot) {
    first_doomed_ = first_doomed_ == doomed_end_ ? slot : first_doomed_;
    doomed_end_ = slot + 1;
    has_removed_ = true;
  }
  // Returns false if there is no room.
  bool replace(int slot, std::string_view payload) {
    if (payload.size() > leaf().payload(slot).size() + leaf().free_bytes()) {
      return false;
    }
    change_.patch(page_, slot, payload);
    replaced_bytes_ += payload.size();
    return true;
  }
  void commit() {
    remove_doomed();
    if (has_removed_ || replaced_bytes_ > 0) {
      change_.commit();
    }
  }

 private:
  void remove_doomed() {
    if (first_doomed_ < doomed_end_) {
      change_.remove(page_, first_doomed_, doomed_end_ - first_doomed_);
    }
    doomed_end_ = first_doomed_;
  }

  tree::PageChange change_;
  const tree::PageChange::Page page_;
  int first_doomed_ = 0;
  int doomed_end_ = 0;
  bool has_removed_ = false;
  std::size_t replaced_bytes_ = 0;
};

void UndoBatch::add(std::string_view version, tree::VersionAddress address) {
  const tree::Version decoded = tree::Version::decode(version);
  const Change change = decoded.replaced ? Change{versions_.copy(version), address} : Change{};
  const auto add_key = [&](std::string_view key) { add_change(decoded.tree, key, change); };
  add_key(decoded.key);
  decoded.for_each_other_key(add_key);
}

void UndoBatch::add_change(TreeId tree, std::string_view key, const Change& change) {
  keys_.add(tree, key);
  changes_.push_back(change);
  bytes_ += sizeof(Change) + change.version.size();
}

std::vector<tree::VersionAddress> UndoBatch::undo() {
  while (!keys_.empty()) {
    keys_.visit_some(forest_, [this](TreeId tree, std::span<const KeyBatch::Item> items) {
      const std::size_t undone = undo_in_leaf(tree, items);
      for (std::size_t count = 0; count < undone; ++count) {
        schedule_point("undo.after_change");
      }
      return undone;
    });
  }
  changes_.clear();
  versions_.reset();
  bytes_ = 0;
  return std::exchange(left_, {});
}

std::size_t UndoBatch::undo_in_leaf(TreeId tree, std::span<const KeyBatch::Item> items) {
  forest_.pool.room().await();
  std::optional<tree::LatchedEntry> entry =
      tree::LatchedEntry::find(forest_, tree, items.front().key, std::exchange(room_, {}));
  if (!entry) {
    return items.size();
  }
  const std::size_t in_leaf = entry->count_in_leaf(items, &KeyBatch::Item::key);
  std::size_t done = 0;
  bool may_be_thin = false;
  {
    LeafEditor editor(forest_, std::move(*entry));
    for (; done < in_leaf && !editor.has_done_enough(); ++done) {
      const std::optional<Stamp> stamp = undo_change(editor, items[done]);
      if (!stamp) {
        break;
      }
      if (stamp->writer == writer_ && stamp->previous != tree::VersionAddress{} &&
          (done + 1 == in_leaf || items[done + 1].key != items[done].key)) {
        left_.push_back(stamp->previous);
      }
    }
    may_be_thin = editor.has_removed();
    editor.commit();
  }
  if (may_be_thin) {
    tree::merge_if_thin(forest_, tree, items.front().key);
  }
  return done;
}

// Returns the stamp that the entry is left with, or none if the leaf must be split first.
std::optional<Stamp> UndoBatch::undo_change(LeafEditor& editor, const KeyBatch::Item& item) {
  const std::optional<int> slot = editor.find(item.key);
  const Stamp stamp = slot ? Stamp::of(editor.leaf().payload(*slot)) : Stamp{};
  const Change& change = changes_[item.number];
  if (!slot || stamp.writer != writer_ || stamp.previous != change.address ||
      (may_undo_ && !may_undo_(stamp))) {
    return stamp;
  }
  if (change.version.empty()) {
    editor.remove(*slot);
    return Stamp{};
  }
  const tree::Version version = tree::Version::decode(change.version);
  value_ = tree::value_of(editor.leaf().payload(*slot));
  tree::apply_delta(version.delta, value_);
  Stamp restored = *version.replaced;
  restored.base = version.is_base ? restored.base : stamp.base;
  tree::make_payload(restored, value_, payload_);
  if (!editor.replace(*slot, payload_)) {
    room_ = value_.size();
    return std::nullopt;
  }
  return restored;
}

}  // namespace baton::txn
