// What RowAccess does, for an entry of a session's own tree. Nobody else can hold or change one, so
// nothing here waits, and no entry has a newer version than the session knows of.
#pragma once

#include "txn/private_trees.h"

namespace baton::txn {

class PrivateRowAccess {
 public:
  PrivateRowAccess(PrivateTrees& trees, const View& view, TreeId tree, std::string_view key)
      : trees_(trees), view_(view), tree_(tree), key_(key) {}

  bool insert(std::string_view value) {
    const Entry entry{key_, value};
    return insert_run({&entry, 1}) != 0;
  }
  std::optional<bool> try_insert(std::string_view value, std::string& /*unfinished*/) {
    return insert(value);
  }
  bool insert_unused(std::string_view value) { return insert(value); }
  std::size_t insert_run(std::span<const Entry> rising) {
    return trees_.insert_run(view_, tree_, rising);
  }
  Outcome update(std::string_view value, LockMode /*mode*/, Basis basis, std::string& /*newest*/) {
    return trees_.update(view_, tree_, {key_, value}, basis);
  }
  Outcome erase(std::optional<std::string_view> /*moved_to*/, Basis basis,
                std::string& /*newest*/) {
    return trees_.erase(view_, tree_, key_, basis);
  }
  Outcome lock(LockMode /*mode*/, WaitPolicy /*policy*/, Basis basis, std::string& newest) {
    return trees_.lock(view_, tree_, key_, basis, &newest);
  }
  static void await_no_writer() {}
  static std::optional<tree::Stamp> move() { return std::nullopt; }

 private:
  PrivateTrees& trees_;
  const View& view_;
  TreeId tree_;
  std::string_view key_;
};

}  // namespace baton::txn
