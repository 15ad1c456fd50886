// Reading parts of json and jsonb values.
#include "runtime/task.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/json/stored.h"
#include "types/numeric.h"
#include "types/row_list.h"

namespace baton::types {
namespace {

using enum TypeId;
using json::Kind;
using json::Node;
using json::Stored;

constexpr std::size_t kLongDocumentBytes = 1024;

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
Value result_of(const std::optional<Stored>& part, Arena& arena) {
  if (!part || (kAsText && part->kind() == Kind::kNull)) {
    return Value::null();
  }
  if (!kAsText) {
    return part->as_value();
  }
  return Value::of_bytes(part->kind() == Kind::kString ? part->text(arena) : part->source());
}

// Gives what `pick` finds, from the root, in the call's first argument.
template <bool kAsText, typename Pick>
Value extract(const Call& call, Value document, const Pick& pick) {
  if (call.args[0].type.id == kJsonb) {
    return result_of<kAsText>(pick(std::optional(Stored(document))), call.arena());
  }
  Node root = json::parse(document.as_bytes());
  return result_of<kAsText>(pick(&root), call.arena());
}

template <bool kAsText>
Value follow(const Call& call, Value document, std::span<const Value> path) {
  return extract<kAsText>(call, document, [&](auto node) {
    for (const Value step : path) {
      node = !node || step.is_null() ? decltype(node)() : node->step(step.as_bytes());
    }
    return node;
  });
}

void require_kind(Kind wanted, Kind found) {
  if (found != wanted) {
    throw SqlError(sqlstate::kInvalidParameterValue, "expected a JSON {}, not {}",
                   json::kind_name(wanted), json::kind_name(found));
  }
}

Node parse_as(Kind kind, Text document) {
  Node root = json::parse(document);
  require_kind(kind, root.kind);
  return root;
}

void for_each_element(Text array, absl::FunctionRef<void(Node&)> visit) {
  require_kind(Kind::kArray, json::parse_elements(array, visit));
}

template <bool kAsText>
void add_extractors(Registry& registry, TypeId type) {
  const TypeId result = kAsText ? kText : type;
  const auto named = [&](Text name) {
    return fmt::format("{}_{}{}", type_info(type).name, name, kAsText ? "_text" : "");
  };
  registry.op(kAsText ? "->>" : "->", {type, kText}, result,
              [](const Call& call, Value document, Text key) {
                return extract<kAsText>(call, document,
                                        [&](auto root) { return root->member(key); });
              });
  registry.op(kAsText ? "->>" : "->", {type, kInt4}, result,
              [](const Call& call, Value document, Int index) {
                return extract<kAsText>(call, document, [&](auto root) {
                  // To jsonb, a lone scalar is an array of one.
                  const bool itself = call.args[0].type.id == kJsonb && root->is_scalar() &&
                                      (index == 0 || index == -1);
                  return itself ? root : root->element(index);
                });
              });
  registry.op(kAsText ? "#>>" : "#>", {type, kTextArray}, result,
              [](const Call& call, Value document, const Array& path) {
                return follow<kAsText>(call, document, path.elements);
              });
  registry
      .function(named("extract_path"), {type, kText}, result,
                [](Row row) {
                  std::vector<Value> path;
                  for (std::size_t i = 1; i < row.size(); ++i) {
                    path.push_back(row[i]);
                  }
                  return row[0].is_null() ? row[0] : follow<kAsText>(row.call, row[0], path);
                })
      .repeat_last();
  registry
      .set_function(named("array_elements"), {type}, result,
                    list_opener([](Row row, RowList& rows) {
                      for_each_element(row[0].as_bytes(), [&](const Node& child) {
                        rows.add(result_of<kAsText>(&child, row.call.arena()));
                      });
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
  registry.function(prefix + "_typeof", {type}, kText, [](const Call& call, Text document) {
    return json::kind_name(call.args[0].type.id == kJsonb ? Stored(document).kind()
                                                          : json::kind_of(document));
  });
  registry.function(prefix + "_array_length", {type}, kInt4, [](Text document) {
    std::size_t count = 0;
    for_each_element(document, [&](const Node&) { ++count; });
    return count;
  });
  registry.set_function(
      prefix + "_object_keys", {type}, kText, list_opener([](Row row, RowList& rows) {
        for (const Node& child : parse_as(Kind::kObject, row[0].as_bytes()).children) {
          rows.add(Value::of_bytes(child.key));
        }
      }));
}

// `depth` counts the containers around the two. A stored value may be past the limit.
bool contains(Stored whole, Stored part, std::size_t depth, Arena& arena);

bool has_child(Stored whole, Text key, Stored wanted, std::size_t depth, Arena& arena) {
  if (whole.source().size() >= kLongDocumentBytes) {
    runtime::yield_point();
  }
  if (!key.empty()) {  // An array's elements have none.
    const std::optional<Stored> member = whole.member_spelled(key.substr(1, key.size() - 2));
    return member && contains(*member, wanted, depth + 1, arena);
  }
  for (Stored::Children children(whole); children.advance();) {
    if (contains(children.value(), wanted, depth + 1, arena)) {
      return true;
    }
  }
  return false;
}

bool contains(Stored whole, Stored part, std::size_t depth, Arena& arena) {
  json::check_limits(depth, 0);
  if (whole.kind() != part.kind()) {
    return false;
  }
  if (whole.kind() == Kind::kNumber) {
    return numeric::compare(numeric::parse(whole.source(), arena),
                            numeric::parse(part.source(), arena)) == 0;
  }
  for (Stored::Children wanted(part); wanted.advance();) {
    if (!has_child(whole, wanted.key(), wanted.value(), depth, arena)) {
      return false;
    }
  }
  return !whole.is_scalar() || whole.source() == part.source();
}

// At the top only, an array also contains a lone scalar.
bool document_contains(Value document, Text part_text, Arena& arena) {
  const Stored whole(document);
  const Stored part(part_text);
  return whole.kind() == Kind::kArray && part.is_scalar() ? has_child(whole, {}, part, 0, arena)
                                                          : contains(whole, part, 0, arena);
}

bool has_name(Value document, Value name, Arena& arena) {
  if (Stored(document).kind() == Kind::kObject) {
    if (document.as_bytes().size() >= kLongDocumentBytes) {
      runtime::yield_point();
    }
    return Stored(document).member(name.as_bytes()).has_value();
  }
  std::string quoted;
  json::append_string(name.as_bytes(), quoted);
  return document_contains(document, quoted, arena);
}

void add_tests(Registry& registry) {
  // Drivers that take ? for a parameter call these by name.
  const auto add = [&](Text symbol, Text name, TypeId second, auto body) {
    registry.op(symbol, {kJsonb, second}, kBool, body);
    registry.function(name, {kJsonb, second}, kBool, body);
  };
  add("@>", "jsonb_contains", kJsonb,
      [](const Call& call, Value a, Text b) { return document_contains(a, b, call.arena()); });
  add("<@", "jsonb_contained", kJsonb,
      [](const Call& call, Text a, Value b) { return document_contains(b, a, call.arena()); });
  add("?", "jsonb_exists", kText, [](const Call& call, Value document, Value name) {
    return has_name(document, name, call.arena());
  });
  add("?|", "jsonb_exists_any", kTextArray,
      [](const Call& call, Value document, const Array& names) {
        return std::ranges::any_of(names.elements, [&](Value name) {
          return !name.is_null() && has_name(document, name, call.arena());
        });
      });
  add("?&", "jsonb_exists_all", kTextArray,
      [](const Call& call, Value document, const Array& names) {
        return std::ranges::all_of(names.elements, [&](Value name) {
          return name.is_null() || has_name(document, name, call.arena());
        });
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
