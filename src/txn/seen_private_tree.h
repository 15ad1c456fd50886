// What a TreeView does for a session's own tree. Its methods are as TreeView's. They throw 55006 if
// the tree has been dropped.
#pragma once

#include "txn/private_trees.h"

namespace baton::txn {

class SeenPrivateTree {
 public:
  explicit SeenPrivateTree(const TreeView& tree)
      : view_(tree.view()), trees_(**view_.private_trees_), id_(tree.id()) {}

  // What the view sees. It is valid until the session's next change.
  const PrivateTree& entries() const { return trees_.seen_by(view_, id_); }

  bool read(std::string_view key, std::string& value) const {
    return entries().find(key, &value).has_value();
  }
  void read_many(std::span<const std::string_view> keys, Arena& arena,
                 std::span<std::optional<std::string_view>> values) const;
  bool has_changed(std::string_view key) const { return trees_.has_changed(view_, id_, key); }
  bool has_later_change(std::string_view key) const {
    return trees_.has_later_change(view_, id_, key);
  }
  bool has_written(std::string_view key) const { return trees_.has_written(id_, key); }
  bool misses_key_change(std::string_view key) const { return has_changed(key); }
  double estimate_entries(const KeyRange& range) const;
  std::string key_near(double fraction) const;
  static void fetch_near(std::span<const double> /*fractions*/) {}
  std::vector<std::string> cut_range(const KeyRange& range, std::size_t pieces) const {
    return entries().cut_range(range, pieces);
  }

 private:
  const View& view_;
  const PrivateTrees& trees_;
  TreeId id_;
};

}  // namespace baton::txn
