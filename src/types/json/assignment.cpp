#include "types/json/assignment.h"

#include <algorithm>

#include "base/error.h"
#include "types/json/json.h"

namespace baton::types::json {
namespace {

// A new one starts as `blank`. In a parent that is itself new, any negative index means the first.
Node& child_to_assign(Node& parent, std::string_view step, bool is_new, Node blank) {
  if (parent.is_scalar()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot replace existing key")
        .with_detail("The path assumes key is a composite object, but it is a scalar value.");
  }
  std::int64_t index = 0;
  if (parent.kind == Kind::kArray && !parse_index(step, &index)) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "path element is not an integer: \"{}\"",
                   step);
  }
  if (Node* existing = parent.step(step)) {
    return *existing;
  }
  if (index < 0 && !is_new) {
    throw SqlError(sqlstate::kInvalidParameterValue, "path element is out of range: {}", index);
  }
  if (parent.kind == Kind::kArray) {
    index = std::max<std::int64_t>(index, 0);
    check_limits(0, index);
    parent.children.resize(index, parse("null"));
  } else {
    blank.key = step;
  }
  return parent.children.emplace_back(std::move(blank));
}

}  // namespace

std::string with_member(Value document, bool starts_with_index, std::span<const Value> path,
                        Value member) {
  const auto container = [](bool is_array) {
    return Node{is_array ? Kind::kArray : Kind::kObject};
  };
  check_limits(path.size(), 0);
  Node root = document.is_null() ? container(starts_with_index) : parse(document.as_bytes());
  Node* node = &root;
  for (std::size_t i = 0; i < path.size(); ++i) {
    std::int64_t index = 0;
    node = &child_to_assign(
        *node, path[i].as_bytes(), i > 0 && node->source.empty(),
        container(i + 1 < path.size() && parse_index(path[i + 1].as_bytes(), &index)));
  }
  Node value = parse(member.is_null() ? "null" : member.as_bytes());
  value.key = std::move(node->key);
  *node = std::move(value);
  return canonical(root);
}

}  // namespace baton::types::json
