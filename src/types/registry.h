// The functions, operators and aggregates that SQL can name, and PostgreSQL's rules for choosing
// among those of one name. Fill a registry first; after that any thread may read it.
//
//   registry.function("nextval", {kRegClass}, kInt8, [](const Call& call, Oid sequence) {
//     return call.context.host_as<SequenceHost>().next(sequence);
//   }).varying();
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "types/function.h"
#include "types/kernel.h"

namespace baton::types {

struct Resolution {
  const Function* function = nullptr;
  std::vector<TypeId> args;  // What each argument must be cast to, implicitly. Not polymorphic.
  TypeId result = TypeId::kInvalid;
  std::vector<OutputColumn> columns;  // The function's, with their types resolved.
};

// Chooses among functions that no registry holds, as Registry::resolve_function() does.
Resolution resolve_among(std::span<const Function* const> functions, std::string_view name,
                         std::span<const TypeId> args);

class Registry {
 public:
  // Holds everything that this layer defines.
  Registry();
  Registry(const Registry&) = delete;
  Registry& operator=(const Registry&) = delete;

  // The result stays at its address, for further settings.
  Function& add(FunctionKind kind, std::string_view name, std::span<const TypeId> params,
                TypeId result, Kernel kernel);

  using Params = std::initializer_list<TypeId>;

  // `body` is a lambda as kernel.h describes: strict, unless it takes a Row.
  template <typename Lambda>
  Function& function(std::string_view name, Params params, TypeId result, Lambda body) {
    return add_lambda(FunctionKind::kScalar, name, params, result, body);
  }
  // With one parameter, a prefix operator.
  template <typename Lambda>
  Function& op(std::string_view name, Params params, TypeId result, Lambda body) {
    return add_lambda(FunctionKind::kOperator, name, params, result, body);
  }
  Function& aggregate(std::string_view name, Params params, TypeId result, Aggregate aggregate);
  Function& set_function(std::string_view name, Params params, TypeId result, RowSourceOpener open);

  // Arguments may be kUnknown. Both throw 42883 if nothing fits and 42725 if several do.
  // Functions include aggregates and set-returning ones; count(*) is count with no arguments.
  Resolution resolve_function(std::string_view name, std::span<const TypeId> args) const;
  Resolution resolve_operator(std::string_view name, std::span<const TypeId> args) const;

  std::span<const Function* const> overloads(std::string_view name) const;
  const std::deque<Function>& all() const { return functions_; }

 private:
  template <typename Lambda>
  Function& add_lambda(FunctionKind kind, std::string_view name, Params params, TypeId result,
                       Lambda body) {
    if constexpr (std::is_invocable_v<Lambda, Row>) {
      Function& added = add(kind, name, params, result, row_kernel(body));
      added.strict = false;
      return added;
    } else {
      return add(kind, name, params, result, strict_kernel(body));
    }
  }

  bool has_own_functions_ = false;
  std::deque<Function> functions_;
  absl::flat_hash_map<std::string, std::vector<const Function*>> by_name_;
};

}  // namespace baton::types
