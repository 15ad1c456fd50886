#include "types/registry.h"

#include <absl/container/inlined_vector.h>

#include "runtime/heap.h"
#include "types/functions/builtins.h"

namespace baton::types {

Registry::Registry() {
  add_comparisons(*this);
  add_arithmetic(*this);
  add_math_functions(*this);
  add_string_functions(*this);
  add_like(*this);
  add_loose_text(*this);
  add_byte_functions(*this);
  add_bit_strings(*this);
  add_network_functions(*this);
  add_ranges(*this);
  add_datetime_operators(*this);
  add_array_functions(*this);
  add_series(*this);
  add_aggregates(*this);
  add_regex_functions(*this);
  add_sql_text_functions(*this);
  add_number_patterns(*this);
  add_datetime_functions(*this);
  add_datetime_patterns(*this);
  add_extract(*this);
  add_json_access(*this);
  add_json_building(*this);
  add_json_populating(*this);
  add_id_snapshot_functions(*this);
  add_statistics(*this);
  add_collecting_aggregates(*this);
  has_own_functions_ = true;
}

Function& Registry::add(FunctionKind kind, std::string_view name, std::span<const TypeId> params,
                        TypeId result, Kernel kernel) {
  Function& function = functions_.emplace_back();
  function.name = name;
  function.kind = kind;
  function.params.assign(params.begin(), params.end());
  function.result = result;
  function.kernel = kernel;
  function.needs_session = has_own_functions_;
  by_name_[function.name].push_back(&function);
  return function;
}

Function& Registry::aggregate(std::string_view name, Params params, TypeId result,
                              Aggregate aggregate) {
  Function& function = add(FunctionKind::kAggregate, name, params, result, nullptr);
  function.aggregate = aggregate;
  function.strict = false;
  return function;
}

Function& Registry::set_function(std::string_view name, Params params, TypeId result,
                                 RowSourceOpener open) {
  Function& function = add(FunctionKind::kSetReturning, name, params, result, nullptr);
  function.open = open;
  return function;
}

std::span<const Function* const> Registry::overloads(std::string_view name) const {
  const auto found = by_name_.find(std::string(name));
  return found == by_name_.end() ? std::span<const Function* const>() : found->second;
}

Value call_function(const Function& function, Context& context, std::span<const Value> args,
                    std::span<const Type> arg_types, Type result_type) {
  absl::InlinedVector<Argument, 4> arguments;
  for (std::size_t i = 0; i < args.size(); ++i) {
    arguments.push_back(Argument::constant(&args[i], arg_types[i]));
  }
  Value result;
  const runtime::heap::Refusable refusable(!function.needs_session);
  function.kernel({context, arguments, result_type}, &result);
  return result;
}

}  // namespace baton::types
