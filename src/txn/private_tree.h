// A B+-tree that only one session uses. It has no log, locks or versions: a copy is a snapshot,
// which costs a pointer, and a change first copies whichever nodes on its way are shared.
//
// Any number of tasks may read one. A change that throws leaves the entries as they were.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "txn/private_leaf.h"

namespace baton::txn {

class PrivateTree {
  struct Node;
  struct Child {
    std::string fence;  // No key under it is less. The first child's is never compared.
    std::shared_ptr<Node> node;
  };

 public:
  // Full leaves, made from entries whose keys rise strictly.
  class Run {
   public:
    explicit Run(PrivatePages& pages) : pages_(&pages) {}
    void add(const Entry& entry);

   private:
    friend class PrivateTree;
    PrivatePages* pages_;
    std::vector<Child> leaves_;
    std::shared_ptr<PrivateBuffer> last_;
  };

  // A leaf, and the number among all the entries of its first.
  struct Place {
    std::shared_ptr<const PrivateBuffer> buffer;
    std::size_t first = 0;
  };

  PrivateTree() = default;
  explicit PrivateTree(std::vector<Run> rising);

  std::size_t size() const;
  // How many entries are less than the key, and which numbers those in the range have.
  std::size_t rank(std::string_view key) const;
  std::pair<std::size_t, std::size_t> ranks(const KeyRange& range) const;
  Place place_of(std::size_t number) const;
  std::string key_at(std::size_t number) const;
  std::vector<std::string> cut_range(const KeyRange& range, std::size_t pieces) const;
  std::optional<PrivateStamp> find(std::string_view key, std::string* value = nullptr) const;

  // As Transaction::insert_run.
  std::size_t insert_run(PrivatePages& pages, std::span<const Entry> rising, PrivateStamp stamp);
  // These two need an entry with the key.
  void replace(PrivatePages& pages, const Entry& entry, PrivateStamp stamp);
  void erase(PrivatePages& pages, std::string_view key);

 private:
  struct Path;

  Place place_for(std::string_view key) const;
  Path own_path_to(PrivatePages& pages, std::string_view key);
  void put_in_full_leaf(PrivatePages& pages, const Path& path, const Entry& entry,
                        PrivateStamp stamp);
  void add_sibling(const Path& path, Child sibling);

  std::shared_ptr<Node> root_;  // Null if it is empty.
};

}  // namespace baton::txn
