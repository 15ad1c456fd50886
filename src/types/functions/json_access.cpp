// Reading parts of json and jsonb values.
#include "runtime/task.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/json/json.h"
#include "types/numeric.h"
#include "types/row_list.h"

namespace baton::types {
namespace {

using enum TypeId;
using json::Kind;
using json::Node;

// The node as JSON, or as text, in which a string loses its quotes and a null is NULL.
template <bool kAsText>
Value result_of(const Node* node, Arena& arena) {
  if (node == nullptr || (kAsText && node->kind == Kind::kNull)) {
    return Value::null();
  }
  return Value::of_bytes(kAsText && node->kind == Kind::kString ? arena.copy(node->text)
                                                                : node->source);
}

template <bool kAsText>
Value follow(Text document, std::span<const Value> path, Arena& arena) {
  Node root = json::parse(document);
  Node* node = &root;
  for (const Value step : path) {
    node = node == nullptr || step.is_null() ? nullptr : node->step(step.as_bytes());
  }
  return result_of<kAsText>(node, arena);
}

Node parse_as(Kind kind, Text document) {
  Node root = json::parse(document);
  if (root.kind != kind) {
    throw SqlError(sqlstate::kInvalidParameterValue, "expected a JSON {}, not {}",
                   json::kind_name(kind), json::kind_name(root.kind));
  }
  return root;
}

template <bool kAsText>
void add_extractors(Registry& registry, TypeId type) {
  const TypeId result = kAsText ? kText : type;
  const auto named = [&](Text name) {
    return fmt::format("{}_{}{}", type_info(type).name, name, kAsText ? "_text" : "");
  };
  registry.op(kAsText ? "->>" : "->", {type, kText}, result,
              [](const Call& call, Text document, Text key) {
                return result_of<kAsText>(json::parse(document).member(key), call.arena());
              });
  registry.op(kAsText ? "->>" : "->", {type, kInt4}, result,
              [](const Call& call, Text document, Int index) {
                Node root = json::parse(document);
                // To jsonb, a lone scalar is an array of one.
                const bool itself = call.args[0].type.id == kJsonb && root.is_scalar() &&
                                    (index == 0 || index == -1);
                return result_of<kAsText>(itself ? &root : root.element(index), call.arena());
              });
  registry.op(kAsText ? "#>>" : "#>", {type, kTextArray}, result,
              [](const Call& call, Text document, const Array& path) {
                return follow<kAsText>(document, path.elements, call.arena());
              });
  registry
      .function(named("extract_path"), {type, kText}, result,
                [](Row row) {
                  std::vector<Value> path;
                  for (std::size_t i = 1; i < row.size(); ++i) {
                    path.push_back(row[i]);
                  }
                  return row[0].is_null()
                             ? row[0]
                             : follow<kAsText>(row[0].as_bytes(), path, row.call.arena());
                })
      .repeat_last();
  registry
      .set_function(named("array_elements"), {type}, result,
                    list_opener([](Row row, RowList& rows) {
                      for (const Node& child : parse_as(Kind::kArray, row[0].as_bytes()).children) {
                        rows.add(result_of<kAsText>(&child, row.call.arena()));
                      }
                    }))
      .with_columns({{"value", result}});
  registry
      .set_function(
          named("each"), {type}, kRecord, list_opener([](Row row, RowList& rows) {
            for (const Node& child : parse_as(Kind::kObject, row[0].as_bytes()).children) {
              rows.add(Value::of_bytes(child.key));
              rows.add(result_of<kAsText>(&child, row.call.arena()));
            }
          }))
      .with_columns({{"key", kText}, {"value", result}});
}

void add_descriptions(Registry& registry, TypeId type) {
  const std::string prefix(type_info(type).name);
  registry.function(prefix + "_typeof", {type}, kText,
                    [](Text document) { return json::kind_name(json::parse(document).kind); });
  registry.function(prefix + "_array_length", {type}, kInt4,
                    [](Text document) { return parse_as(Kind::kArray, document).children.size(); });
  registry.set_function(
      prefix + "_object_keys", {type}, kText, list_opener([](Row row, RowList& rows) {
        for (const Node& child : parse_as(Kind::kObject, row[0].as_bytes()).children) {
          rows.add(Value::of_bytes(child.key));
        }
      }));
}

bool contains(const Node& whole, const Node& part, Arena& arena) {
  if (whole.kind != part.kind) {
    return false;
  }
  if (whole.kind == Kind::kNumber) {
    return numeric::compare(numeric::parse(whole.source, arena),
                            numeric::parse(part.source, arena)) == 0;
  }
  if (whole.is_scalar()) {
    return whole.source == part.source;
  }
  return std::ranges::all_of(part.children, [&](const Node& wanted) {
    runtime::yield_point();
    return std::ranges::any_of(whole.children, [&](const Node& child) {
      return child.key == wanted.key && contains(child, wanted, arena);
    });
  });
}

// At the top only, an array also contains a lone scalar.
bool document_contains(Text whole_text, Text part_text, Arena& arena) {
  const Node whole = json::parse(whole_text);
  Node part = json::parse(part_text);
  if (whole.kind == Kind::kArray && part.is_scalar()) {
    part = Node{.kind = Kind::kArray, .children = {part}};
  }
  return contains(whole, part, arena);
}

bool has_name(const Node& node, Value name) {
  const auto is_name = [&](const Node& item) {
    return item.kind == Kind::kString && item.text == name.as_bytes();
  };
  return is_name(node) || std::ranges::any_of(node.children, [&](const Node& child) {
           return node.kind == Kind::kObject ? child.key == name.as_bytes() : is_name(child);
         });
}

void add_tests(Registry& registry) {
  registry.op("@>", {kJsonb, kJsonb}, kBool, [](const Call& call, Text a, Text b) {
    return document_contains(a, b, call.arena());
  });
  registry.op("<@", {kJsonb, kJsonb}, kBool, [](const Call& call, Text a, Text b) {
    return document_contains(b, a, call.arena());
  });
  registry.op("?", {kJsonb, kText}, kBool,
              [](Text document, Value name) { return has_name(json::parse(document), name); });
  registry.op("?|", {kJsonb, kTextArray}, kBool, [](Text document, const Array& names) {
    const Node root = json::parse(document);
    return std::ranges::any_of(names.elements,
                               [&](Value name) { return !name.is_null() && has_name(root, name); });
  });
  registry.op("?&", {kJsonb, kTextArray}, kBool, [](Text document, const Array& names) {
    const Node root = json::parse(document);
    return std::ranges::all_of(names.elements,
                               [&](Value name) { return name.is_null() || has_name(root, name); });
  });
}

}  // namespace

void add_json_access(Registry& registry) {
  for (const TypeId type : {kJson, kJsonb}) {
    add_extractors<false>(registry, type);
    add_extractors<true>(registry, type);
    add_descriptions(registry, type);
  }
  add_tests(registry);
}

}  // namespace baton::types
