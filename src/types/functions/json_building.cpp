// Making json and jsonb values from SQL values, and changing jsonb ones.
#include <unordered_set>

#include "runtime/pace.h"
#include "types/array.h"
#include "types/functions/accumulator.h"
#include "types/functions/builtins.h"
#include "types/json/json.h"
#include "types/scan.h"

namespace baton::types {
namespace {

using enum TypeId;
using json::Kind;
using json::Node;

// Everything is built as json, and made canonical if the result is jsonb.
std::string as_result(const Call& call, std::string text) {
  return call.result_type.id == kJsonb ? json::canonical(json::parse(text)) : std::move(text);
}

void append_argument(Row row, std::size_t index, std::string& out) {
  json::append_value(row[index], row.type(index).id, row.call.context, out);
}

void append_pair(Row row, std::size_t index, std::string& out) {
  json::append_key(row[index], row.type(index).id, row.call.context, out);
  append_argument(row, index + 1, out += " : ");
}

std::string build_array(Row row) {
  std::string text = "[";
  for (std::size_t i = 0; i < row.size(); ++i) {
    append_argument(row, i, text += i == 0 ? "" : ", ");
  }
  return as_result(row.call, text + "]");
}

std::string build_object(Row row) {
  if (row.size() % 2 != 0) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "argument list must have even number of elements");
  }
  std::string text = "{";
  for (std::size_t i = 0; i < row.size(); i += 2) {
    append_pair(row, i, text += i == 0 ? "" : ", ");
  }
  return as_result(row.call, text + "}");
}

template <bool kObject>
struct Collection {
  void add_row(Row row, const Step& step) {
    std::string text;
    if (!items.view().empty()) {
      const TypeId type = row.type(0).id;
      const bool nested = !kObject && !row[0].is_null() && (is_record(type) || is_array(type));
      text = nested ? ", \n " : ", ";
    }
    (kObject ? append_pair : append_argument)(row, 0, text);
    items.append(text, step.lasting);
  }
  std::optional<std::string> finish(const Call& call) const {
    if (items.view().empty()) {
      return std::nullopt;
    }
    return as_result(call, fmt::format(kObject ? "{{ {} }}" : "[{}]", items.view()));
  }
  GrowingBytes items;
};

void add_builders(Registry& registry) {
  const auto convert = [](const Call& call, Value value) {
    std::string text;
    json::append_value(value, call.args[0].type.id, call.context, text);
    return as_result(call, std::move(text));
  };
  const auto array = [](Row row) { return build_array(row); };
  const auto object = [](Row row) { return build_object(row); };
  for (const TypeId type : {kJson, kJsonb}) {
    const std::string name(type_info(type).name);
    registry.function("to_" + name, {kAnyElement}, type, convert).stable();
    registry.function(name + "_build_array", {}, type, array);
    registry.function(name + "_build_array", {kAny}, type, array).repeat_last().stable();
    registry.function(name + "_build_object", {}, type, object);
    registry.function(name + "_build_object", {kAny}, type, object).repeat_last().stable();
    registry.aggregate(name + "_agg", {kAnyElement}, type, accumulate<Collection<false>>());
    registry.aggregate(name + "_object_agg", {kAny, kAny}, type, accumulate<Collection<true>>());
  }
  registry.function("row_to_json", {kRecord}, kJson, convert).stable();
  registry.function("array_to_json", {kAnyArray}, kJson, convert).stable();
}

Node parse_container(Text document, Text action) {
  Node root = json::parse(document);
  if (root.is_scalar()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot {} scalar", action);
  }
  return root;
}

std::string concatenate(Text left_text, Text right_text) {
  Node parts[] = {json::parse(left_text), json::parse(right_text)};
  const bool objects = parts[0].kind == Kind::kObject && parts[1].kind == Kind::kObject;
  Node joined{objects ? Kind::kObject : Kind::kArray};
  for (Node& part : parts) {
    if (part.kind == joined.kind) {
      std::ranges::move(part.children, std::back_inserter(joined.children));
    } else {
      joined.children.push_back(std::move(part));
    }
  }
  return json::canonical(joined);
}

std::string without_names(Text document, std::span<const Value> names) {
  Node root = parse_container(document, "delete from");
  runtime::Pace pace;
  std::unordered_set<Text> unwanted;
  for (const Value name : names) {
    pace.step(16);
    if (!name.is_null()) {
      unwanted.insert(name.as_bytes());
    }
  }
  std::erase_if(root.children, [&](const Node& child) {
    pace.step(16);
    return (root.kind == Kind::kObject || child.kind == Kind::kString) &&
           unwanted.contains(root.kind == Kind::kObject ? child.key : child.text);
  });
  return json::canonical(root);
}

void erase_child(Node& parent, const Node* child) {
  if (child != nullptr) {
    parent.children.erase(parent.children.begin() + (child - parent.children.data()));
  }
}

// Calls `change` with the container that the path's last step applies to, and that step.
template <typename Change>
std::string change_at(Node root, std::span<const Value> path, Change change) {
  Node* node = &root;
  for (std::size_t i = 0; i < path.size() && node != nullptr && !node->is_scalar(); ++i) {
    if (path[i].is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "path element at position {} is null", i + 1);
    }
    const Text step = path[i].as_bytes();
    if (std::int64_t index = 0; node->kind == Kind::kArray && !json::parse_index(step, &index)) {
      throw SqlError(sqlstate::kInvalidTextRepresentation,
                     "path element at position {} is not an integer: \"{}\"", i + 1, step);
    }
    if (i + 1 < path.size()) {
      node = node->step(step);
    } else {
      change(*node, step);
    }
  }
  return json::canonical(root);
}

std::string set_path(Row row) {
  const bool create = row.size() < 4 || row[3].as_bool();
  Node root = parse_container(row[0].as_bytes(), "set path in");
  if (root.children.empty() && !create) {
    return json::canonical(root);
  }
  return change_at(std::move(root), Array::unpack(row[1]).elements, [&](Node& parent, Text step) {
    Node value = json::parse(row[2].as_bytes());
    value.key = parent.kind == Kind::kObject ? step : "";
    if (Node* existing = parent.step(step)) {
      *existing = std::move(value);
    } else if (create) {
      parent.children.insert(
          step.starts_with('-') ? parent.children.begin() : parent.children.end(),
          std::move(value));
    }
  });
}

std::string insert_at_path(Row row) {
  const bool after = row.size() > 3 && row[3].as_bool();
  return change_at(
      parse_container(row[0].as_bytes(), "set path in"), Array::unpack(row[1]).elements,
      [&](Node& parent, Text step) {
        const Node* existing = parent.step(step);
        if (existing != nullptr && parent.kind == Kind::kObject) {
          throw SqlError(sqlstate::kInvalidParameterValue, "cannot replace existing key");
        }
        const auto outside = step.starts_with('-') ? 0 : std::ssize(parent.children);
        const auto index =
            existing != nullptr ? existing - parent.children.data() + (after ? 1 : 0) : outside;
        Node value = json::parse(row[2].as_bytes());
        value.key = parent.kind == Kind::kObject ? step : "";
        parent.children.insert(parent.children.begin() + index, std::move(value));
      });
}

void strip_nulls(Node& node) {
  if (node.kind == Kind::kObject) {
    std::erase_if(node.children, [](const Node& child) { return child.kind == Kind::kNull; });
  }
  std::ranges::for_each(node.children, strip_nulls);
}

// Without spaces, and otherwise as it was written.
void append_compact(const Node& node, std::string& out) {
  if (node.is_scalar()) {
    return node.kind == Kind::kString ? json::append_string(node.text, out)
                                      : void(out += node.source);
  }
  out += node.kind == Kind::kObject ? '{' : '[';
  for (const Node& child : node.children) {
    out += &child != node.children.data() ? "," : "";
    if (node.kind == Kind::kObject) {
      json::append_string(child.key, out);
      out += ':';
    }
    append_compact(child, out);
  }
  out += node.kind == Kind::kObject ? '}' : ']';
}

void add_changes(Registry& registry) {
  registry.function("json_strip_nulls", {kJson}, kJson, [](Text document) {
    Node root = json::parse(document);
    strip_nulls(root);
    std::string text;
    append_compact(root, text);
    return text;
  });
  registry.function("jsonb_concat", {kJsonb, kJsonb}, kJsonb,
                    [](Text a, Text b) { return concatenate(a, b); });
  registry.op("||", {kJsonb, kJsonb}, kJsonb, [](Text a, Text b) { return concatenate(a, b); });
  registry.op("-", {kJsonb, kText}, kJsonb,
              [](Text document, Value name) { return without_names(document, {&name, 1}); });
  registry.op("-", {kJsonb, kTextArray}, kJsonb, [](Text document, const Array& names) {
    return without_names(document, names.elements);
  });
  registry.op("-", {kJsonb, kInt4}, kJsonb, [](Text document, Int index) {
    Node root = parse_container(document, "delete from");
    if (root.kind == Kind::kObject) {
      throw SqlError(sqlstate::kInvalidParameterValue,
                     "cannot delete from object using integer index");
    }
    erase_child(root, root.element(index));
    return json::canonical(root);
  });
  registry.op("#-", {kJsonb, kTextArray}, kJsonb, [](Text document, const Array& path) {
    Node root = parse_container(document, "delete path in");
    if (root.children.empty()) {
      return json::canonical(root);
    }
    return change_at(std::move(root), path.elements,
                     [](Node& parent, Text step) { erase_child(parent, parent.step(step)); });
  });
  add_with_optional(registry, "jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, 3, kJsonb,
                    [](Row row) { return set_path(row); });
  add_with_optional(registry, "jsonb_insert", {kJsonb, kTextArray, kJsonb, kBool}, 3, kJsonb,
                    [](Row row) { return insert_at_path(row); });
  registry.function("jsonb_strip_nulls", {kJsonb}, kJsonb, [](Text document) {
    Node root = json::parse(document);
    strip_nulls(root);
    return json::canonical(root);
  });
  registry.function("jsonb_pretty", {kJsonb}, kText,
                    [](Text document) { return json::pretty(json::parse(document)); });
}

}  // namespace

void add_json_building(Registry& registry) {
  add_builders(registry);
  add_changes(registry);
}

}  // namespace baton::types
