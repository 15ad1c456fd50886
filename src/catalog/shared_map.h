// An ordered map whose copies share all that they have in common. A copy costs a pointer, and a
// change the nodes on one path of a B+-tree.
//
// Invariant: a node that another map can reach never changes. So any thread may read a map while a
// copy of it is changed, provided that the map itself is kept for that long.
#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

namespace baton::catalog {

template <typename Key, typename Value>
class SharedMap {
  // An inner node's key is no greater than any under that child. The first is never compared.
  struct Node {
    std::size_t child_for(const Key& key) const {
      return std::upper_bound(keys.begin() + 1, keys.end(), key) - keys.begin() - 1;
    }
    std::size_t slot_for(const Key& key) const {
      return std::lower_bound(keys.begin(), keys.end(), key) - keys.begin();
    }
    bool is_leaf() const { return children.empty(); }

    std::vector<Key> keys;
    std::vector<Value> values;
    std::vector<std::shared_ptr<Node>> children;
  };
  using NodePtr = std::shared_ptr<Node>;

 public:
  // Gives the values. Any change to the map ends its life.
  class Iterator {
   public:
    using value_type = Value;
    using difference_type = std::ptrdiff_t;

    const Key& key() const { return leaf_->keys[slot_]; }
    const Value& operator*() const { return leaf_->values[slot_]; }
    Iterator& operator++() {
      if (++slot_ == leaf_->keys.size()) {
        *this = seek(root_, root_, leaf_->keys.back(), 1);
      }
      return *this;
    }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator& other) const {
      return leaf_ == other.leaf_ && slot_ == other.slot_;
    }

   private:
    friend class SharedMap;
    const Node* root_ = nullptr;
    const Node* leaf_ = nullptr;
    std::size_t slot_ = 0;
  };

  std::size_t size() const { return size_; }
  Iterator begin() const { return from(Key{}); }  // So no key may be less than that.
  Iterator end() const { return {}; }
  Iterator from(const Key& key) const { return seek(root_.get(), root_.get(), key, 0); }
  auto between(const Key& first, const Key& beyond) const {
    return std::ranges::subrange(from(first), from(beyond));
  }

  const Value* find(const Key& key) const {
    const Node* node = root_.get();
    while (node != nullptr && !node->is_leaf()) {
      node = node->children[node->child_for(key)].get();
    }
    const std::size_t slot = node != nullptr ? node->slot_for(key) : 0;
    return node != nullptr && slot < node->keys.size() && node->keys[slot] == key
               ? &node->values[slot]
               : nullptr;
  }

  void set(const Key& key, Value value) {
    if (NodePtr right = set_under(root_, key, std::move(value))) {
      root_ = std::make_shared<Node>(Node{{Key{}, right->keys.front()}, {}, {root_, right}});
    }
  }

  void erase(const Key& key) {
    if (find(key) != nullptr) {
      erase_under(root_, key);
      --size_;
    }
  }

 private:
  static constexpr std::size_t kMostKeys = 32;

  // `skipped` is 1 to pass over an entry that has the key.
  static Iterator seek(const Node* root, const Node* node, const Key& key, std::size_t skipped) {
    Iterator found;
    if (node != nullptr && node->is_leaf()) {
      std::size_t slot = node->slot_for(key);
      slot += slot < node->keys.size() && node->keys[slot] == key ? skipped : 0;
      if (slot < node->keys.size()) {
        found.root_ = root;
        found.leaf_ = node;
        found.slot_ = slot;
      }
    } else if (node != nullptr) {
      for (std::size_t i = node->child_for(key); !found.leaf_ && i < node->keys.size(); ++i) {
        found = seek(root, node->children[i].get(), key, skipped);
      }
    }
    return found;
  }

  static Node& own(NodePtr& node) {
    if (node.use_count() != 1) {
      node = node ? std::make_shared<Node>(*node) : std::make_shared<Node>();
    }
    return *node;
  }

  template <typename T>
  static std::vector<T> take_from(std::vector<T>& items, std::size_t first) {
    const auto middle = items.begin() + std::min(first, items.size());
    std::vector<T> taken(std::make_move_iterator(middle), std::make_move_iterator(items.end()));
    items.erase(middle, items.end());
    items.shrink_to_fit();
    return taken;
  }

  // Returns the node's new neighbour, if it had to split.
  NodePtr set_under(NodePtr& place, const Key& key, Value value) {
    Node& node = own(place);
    if (node.is_leaf()) {
      const std::size_t slot = node.slot_for(key);
      if (slot < node.keys.size() && node.keys[slot] == key) {
        node.values[slot] = std::move(value);
        return nullptr;
      }
      node.keys.insert(node.keys.begin() + slot, key);
      node.values.insert(node.values.begin() + slot, std::move(value));
      ++size_;
    } else if (const std::size_t child = node.child_for(key);
               NodePtr right = set_under(node.children[child], key, std::move(value))) {
      node.keys.insert(node.keys.begin() + child + 1, right->keys.front());
      node.children.insert(node.children.begin() + child + 1, std::move(right));
    }
    if (node.keys.size() <= kMostKeys) {
      return nullptr;
    }
    constexpr std::size_t kKept = kMostKeys / 2;
    return std::make_shared<Node>(Node{take_from(node.keys, kKept), take_from(node.values, kKept),
                                       take_from(node.children, kKept)});
  }

  // Thin nodes are not merged. An empty one goes.
  static void erase_under(NodePtr& place, const Key& key) {
    Node& node = own(place);
    if (node.is_leaf()) {
      const std::size_t slot = node.slot_for(key);
      node.keys.erase(node.keys.begin() + slot);
      node.values.erase(node.values.begin() + slot);
    } else {
      const std::size_t child = node.child_for(key);
      erase_under(node.children[child], key);
      if (!node.children[child]) {
        node.keys.erase(node.keys.begin() + child);
        node.children.erase(node.children.begin() + child);
      }
    }
    if (node.keys.empty()) {
      place = nullptr;
    }
  }

  NodePtr root_;
  std::size_t size_ = 0;
};

// The objects that a map's values point to.
template <typename Pointers>
auto pointees(Pointers pointers) {
  return std::move(pointers) |
         std::views::transform([](const auto& pointer) -> const auto& { return *pointer; });
}

template <typename Key, typename Value>
auto values_of(const SharedMap<Key, Value>& map) {
  return std::ranges::subrange(map.begin(), map.end(), map.size());
}

}  // namespace baton::catalog
