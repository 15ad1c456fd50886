#include "sql/session/foresight.h"

#include <absl/container/inlined_vector.h>

#include <utility>

#include "catalog/keys.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMostKeys = 64;

// Nothing unless every part of the key is a parameter that is not NULL.
std::optional<std::string> key_of(const plan::TableScan& scan,
                                  std::span<const types::Value> parameters) {
  absl::InlinedVector<types::Value, 4> parts;
  for (const plan::KeyMatch& match : scan.prefix) {
    const auto* parameter = match.is_single() && !match.values.empty()
                                ? match.values[0]->as<bound::Parameter>()
                                : nullptr;
    if (parameter == nullptr || parameters[parameter->index].is_null()) {
      return std::nullopt;
    }
    parts.push_back(parameters[parameter->index]);
  }
  std::string key;
  catalog::append_key(*scan.index, parts, key);
  return key;
}

}  // namespace

void Foresight::add(const plan::Node& node, std::span<const types::Value> parameters) {
  const auto* scan = node.as<plan::TableScan>();
  if (scan != nullptr && scan->is_lookup() && count_ < kMostKeys) {
    if (std::optional<std::string> key = key_of(*scan, parameters)) {
      keys_[scan->tree()].push_back(std::move(*key));
      ++count_;
    }
  }
  for (const plan::NodePtr& input : node.inputs) {
    add(*input, parameters);
  }
}

void Foresight::fetch(txn::Store& store) {
  count_ = 0;
  for (const auto& [tree, keys] : std::exchange(keys_, {})) {
    const absl::InlinedVector<std::string_view, 4> views(keys.begin(), keys.end());
    store.fetch_leaves(tree, views);
  }
}

}  // namespace baton::sql
