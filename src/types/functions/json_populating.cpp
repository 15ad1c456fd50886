// json_populate_record and its kin, which make values of a composite type from JSON.
#include "runtime/pace.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/io.h"
#include "types/json/json.h"
#include "types/record.h"
#include "types/row_list.h"

namespace baton::types {
namespace {

class Populator {
 public:
  explicit Populator(Context& context) : context_(context) {}

  // A field that the object lacks is taken from `base`.
  Value record(json::Node& node, TypeId type, Value base) {
    if (!is_row_type(type)) {
      throw unsupported("populating anything but a named composite type");
    }
    if (node.kind != json::Kind::kObject) {
      throw SqlError(sqlstate::kInvalidParameterValue, "cannot populate a record from a JSON {}",
                     json::kind_name(node.kind));
    }
    const RowShape shape = find_row_shape(type, context_);
    const std::vector<Field> old = base.is_null() ? std::vector<Field>() : record_fields(base);
    if (!base.is_null() && !has_shape(old, shape)) {
      throw outdated_record();
    }
    std::vector<Value> values;
    for (const RowField& field : shape) {
      const Value kept = base.is_null() ? Value::null() : old[values.size()].value;
      json::Node* member = node.member(field.name);
      values.push_back(member != nullptr ? fit_domain(value(*member, field.type.base(), kept),
                                                      field.type, context_)
                       : base.is_null()  ? fit_domain(kept, field.type, context_)
                                         : kept);
    }
    return make_record(shape, values, *context_.arena);
  }

 private:
  Value value(json::Node& node, Type type, Value base) {
    pace_.step(node.source.size());
    if (node.kind == json::Kind::kNull) {
      return Value::null();
    }
    std::string text;
    if (node.kind == json::Kind::kString) {
      type.id == TypeId::kJson || type.id == TypeId::kJsonb ? json::append_string(node.text, text)
                                                            : void(text = node.text);
    } else if (is_record(type.id)) {
      return record(node, type.id, base);
    } else if (is_array(type.id)) {
      return array(node, type);
    } else {
      text = node.source;
    }
    return from_text(context_.arena->copy(text), type, context_);
  }

  Value array(json::Node& node, Type type) {
    if (node.kind != json::Kind::kArray) {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "expected JSON array");
    }
    const bool is_nested = !node.children.empty() && node.children[0].kind == json::Kind::kArray;
    const Type element{element_of(type.id), type.typmod};
    std::vector<Value> items;
    items.reserve(node.children.size());
    for (json::Node& child : node.children) {
      items.push_back(is_nested ? array(child, type) : value(child, element, {}));
    }
    return is_nested ? stack_arrays(element.id, items, *context_.arena)
                     : make_array(element.id, items, *context_.arena);
  }

  Context& context_;
  runtime::Pace pace_;
};

void populate_records(const Call& call, Value* out) {
  for (std::size_t row = 0; row < call.rows; ++row) {
    out[row] = call.args[0][row];
    if (const Value text = call.args[1][row]; !text.is_null()) {
      json::Node object = json::parse(text.as_bytes());
      out[row] = fit_domain(Populator(call.context).record(object, call.result_type.id, out[row]),
                            call.args[0].type, call.context);
    }
  }
}

std::unique_ptr<RowSource> populate_set(const Call& call) {
  if (call.args[1][0].is_null()) {
    return nullptr;
  }
  auto rows = std::make_unique<RowList>();
  Populator populator(call.context);
  const json::Kind kind = json::parse_elements(call.args[1][0].as_bytes(), [&](json::Node& object) {
    rows->add(fit_domain(populator.record(object, call.args[0].type.id, call.args[0][0]),
                         call.args[0].type, call.context));
  });
  if (kind != json::Kind::kArray) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "cannot populate a set of records from a JSON {}", json::kind_name(kind));
  }
  return rows;
}

}  // namespace

void add_json_populating(Registry& registry) {
  using enum TypeId;
  for (const TypeId json : {kJson, kJsonb}) {
    const std::string name = json == kJson ? "json_populate_record" : "jsonb_populate_record";
    registry
        .add(FunctionKind::kScalar, name, std::array{kAnyElement, json}, kAnyElement,
             populate_records)
        .stable()
        .strict = false;
    registry.set_function(name + "set", {kAnyElement, json}, kAnyElement, populate_set)
        .stable()
        .strict = false;
  }
}

}  // namespace baton::types
