// Chooses among functions or operators of one name, by the rules in the "Type Conversion" chapter
// of PostgreSQL's manual.
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "types/absent.h"
#include "types/cast.h"
#include "types/range.h"
#include "types/registry.h"

namespace baton::types {
namespace {

using enum TypeId;
using Args = std::span<const TypeId>;
using Candidates = std::vector<const Function*>;

TypeId param_at(const Function& function, std::size_t index) {
  return function.params[std::min(index, function.params.size() - 1)];
}

bool takes(const Function& function, std::size_t count) {
  return function.variadic ? count >= function.params.size() : count == function.params.size();
}

// What a call's polymorphic parameters stand for.
struct Binding {
  TypeId element = kUnknown;     // anyelement, anyenum and anynonarray.
  TypeId array = kUnknown;       // anyarray.
  TypeId compatible = kUnknown;  // anycompatible.

  TypeId resolve(TypeId param) const {
    if (param == kAnyCompatible || param == kAnyCompatibleArray) {
      return param == kAnyCompatible ? compatible : array_of(compatible);
    }
    if (!is_polymorphic(param)) {
      return param;
    }
    if (element == kUnknown) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "could not determine polymorphic type because input has type unknown");
    }
    return param != kAnyArray ? element : (array != kUnknown ? array : array_of(element));
  }
};

bool unify(TypeId& bound, TypeId type) {
  return bound == kUnknown ? (bound = type, true) : bound == type;
}

std::optional<TypeId> compatible_type(Args types) {
  const auto other_category = [&](TypeId type) {
    return type_info(type).category != type_info(types[0]).category;
  };
  if (std::ranges::any_of(types, other_category)) {
    return std::nullopt;
  }
  const TypeId common = common_type(types, "argument");
  const auto converts = [&](TypeId type) { return can_cast(type, common, CastContext::kImplicit); };
  return std::ranges::all_of(types, converts) ? std::optional(common) : std::nullopt;
}

// Nothing if some argument cannot be passed.
std::optional<Binding> bind_types(const Function& function, Args args) {
  Binding binding;
  std::vector<TypeId> compatibles;
  for (std::size_t i = 0; i < args.size(); ++i) {
    const TypeId param = param_at(function, i);
    const TypeId arg = args[i];
    bool fits = true;
    if (arg == kUnknown || param == kAny) {
      continue;
    }
    if (param == kAnyArray) {
      fits = is_array(arg) && unify(binding.array, arg) && unify(binding.element, element_of(arg));
    } else if (param == kAnyEnum) {
      fits = is_enum(arg) && unify(binding.element, arg);
    } else if (param == kAnyElement || param == kAnyNonArray) {
      fits = unify(binding.element, arg) && (param == kAnyElement || !is_array(arg));
    } else if (param == kAnyCompatible || param == kAnyCompatibleArray) {
      compatibles.push_back(param == kAnyCompatible ? arg : element_of(arg));
      fits = compatibles.back() != kInvalid;
    } else {
      fits = can_cast(arg, param, CastContext::kImplicit);
    }
    if (!fits) {
      return std::nullopt;
    }
  }
  const auto compatible = compatible_type(compatibles);
  if (!compatible) {
    return std::nullopt;
  }
  binding.compatible = *compatible;
  return binding;
}

// Keeps the candidates with the most arguments for which `counts(param, arg)` holds.
template <typename Counts>
void keep_best(Candidates& candidates, Args args, Counts counts) {
  const auto score = [&](const Function* function) {
    int total = 0;
    for (std::size_t i = 0; i < args.size(); ++i) {
      total += args[i] != kUnknown && counts(param_at(*function, i), args[i]) ? 1 : 0;
    }
    return total;
  };
  const int best = score(std::ranges::max(candidates, {}, score));
  std::erase_if(candidates, [&](const Function* function) { return score(function) < best; });
}

// An unknown literal is a string if any candidate wants one, or else the one category that all
// want. Within that category it prefers the preferred type.
void keep_for_unknowns(Candidates& candidates, Args args) {
  Candidates kept = candidates;
  for (std::size_t i = 0; i < args.size(); ++i) {
    if (args[i] != kUnknown) {
      continue;
    }
    const auto info = [&](const Function* function) { return type_info(param_at(*function, i)); };
    const auto count = [&](Category category, bool preferred_only) {
      return std::ranges::count_if(candidates, [&](const Function* function) {
        return info(function).category == category && (info(function).preferred || !preferred_only);
      });
    };
    const bool string = count(Category::kString, false) > 0;
    const Category category = string ? Category::kString : info(candidates[0]).category;
    if (!string && count(category, false) != std::ssize(candidates)) {
      return;
    }
    const bool preferred = count(category, true) > 0;
    std::erase_if(kept, [&](const Function* function) {
      return info(function).category != category || (preferred && !info(function).preferred);
    });
  }
  if (!kept.empty()) {
    candidates = kept;
  }
}

// The arguments with each unknown one given the type of all the others, if they have just one.
std::optional<std::vector<TypeId>> assume_same_type(Args args) {
  TypeId known = kUnknown;
  for (const TypeId arg : args) {
    if (arg != kUnknown && !unify(known, arg)) {
      return std::nullopt;
    }
  }
  return std::vector(args.size(), known);
}

// The best of `candidates`: none, one, or several that tie.
Candidates choose(Candidates candidates, Args args, bool is_operator) {
  const auto same = assume_same_type(args);
  const Args exact = is_operator && same ? Args(*same) : args;
  for (const Function* function : candidates) {
    if (!function->variadic && std::ranges::equal(function->params, exact)) {
      return {function};
    }
  }
  std::erase_if(candidates, [&](const Function* function) { return !bind_types(*function, args); });
  if (candidates.size() <= 1) {
    return candidates;
  }
  keep_best(candidates, args, std::equal_to{});
  keep_best(candidates, args, [](TypeId param, TypeId arg) {
    const TypeInfo& info = type_info(param);
    return param == arg || (param == kRecord && is_row_type(arg)) ||
           (info.preferred && info.category == type_info(arg).category);
  });
  keep_for_unknowns(candidates, args);
  if (candidates.size() > 1 && same) {
    Candidates kept = candidates;
    std::erase_if(kept, [&](const Function* function) { return !bind_types(*function, *same); });
    return kept.size() == 1 ? kept : candidates;
  }
  return candidates;
}

std::string describe_call(std::string_view name, Args args, bool is_operator) {
  std::vector<std::string> names;
  for (const TypeId arg : args) {
    names.push_back(format_type(arg));
  }
  if (!is_operator) {
    return fmt::format("{}({})", name, fmt::join(names, ", "));
  }
  names.insert(names.end() - (names.empty() ? 0 : 1), std::string(name));
  return fmt::format("{}", fmt::join(names, " "));
}

bool is_candidate(const Function& function, Args args, bool is_operator) {
  return (function.kind == FunctionKind::kOperator) == is_operator && takes(function, args.size());
}

bool has_absent_overload(std::string_view name, Args args, bool is_operator) {
  return std::ranges::any_of(args, lacks_some_functions) ||
         std::ranges::any_of(absent_overloads(), [&](const Function& function) {
           return function.name == name && is_candidate(function, args, is_operator) &&
                  bind_types(function, args);
         });
}

// In PostgreSQL several kinds of range can have one type of bound, so a bound does not imply one.
bool guesses_range(const Function& op, Args args) {
  return args.size() == 2 && is_range(op.params[0]) != is_range(op.params[1]) &&
         args[is_range(op.params[0]) ? 0 : 1] == kUnknown;
}

[[noreturn]] void throw_unresolved(std::string_view name, Args args, bool is_operator,
                                   bool ambiguous) {
  const std::string_view kind = is_operator ? "operator" : "function";
  const std::string_view problem = ambiguous ? "is not unique" : "does not exist";
  const std::string call = describe_call(name, args, is_operator);
  const std::string hint =
      ambiguous ? fmt::format("Could not choose a best candidate {}.", kind)
                : fmt::format("No {} matches the given name and argument types.", kind);
  throw SqlError(
      ambiguous ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction, "{} {}", kind,
      is_operator ? fmt::format("{}: {}", problem, call) : fmt::format("{} {}", call, problem))
      .with_hint(hint + " You might need to add explicit type casts.");
}

Resolution resolve(std::span<const Function* const> overloads, std::string_view name, Args args,
                   bool is_operator) {
  const std::string_view kind = is_operator ? "operator" : "function";
  if (overloads.empty() && is_absent_name(name)) {
    throw unsupported(fmt::format("{} {}", kind, name));
  }
  if (is_operator && std::ranges::count(args, kUnknown) == 2 && is_ambiguous_without_types(name)) {
    throw_unresolved(name, args, is_operator, true);
  }
  Candidates candidates;
  std::ranges::copy_if(overloads, std::back_inserter(candidates), [&](const Function* function) {
    return is_candidate(*function, args, is_operator);
  });
  candidates = choose(std::move(candidates), args, is_operator);
  if (candidates.empty() && has_absent_overload(name, args, is_operator)) {
    throw unsupported(fmt::format("{} {}", kind, describe_call(name, args, is_operator)));
  }
  if (candidates.size() != 1 || (is_operator && guesses_range(*candidates[0], args))) {
    throw_unresolved(name, args, is_operator, !candidates.empty());
  }
  const Function& function = *candidates[0];
  const Binding binding = *bind_types(function, args);
  Resolution resolution{&function, {}, binding.resolve(function.result), function.columns};
  for (std::size_t i = 0; i < args.size(); ++i) {
    const TypeId param = param_at(function, i);
    resolution.args.push_back(param != kAny ? binding.resolve(param)
                                            : (args[i] == kUnknown ? kText : args[i]));
  }
  for (OutputColumn& column : resolution.columns) {
    column.type = binding.resolve(column.type);
  }
  return resolution;
}

}  // namespace

Resolution resolve_among(std::span<const Function* const> functions, std::string_view name,
                         Args args) {
  return resolve(functions, name, args, false);
}

Resolution Registry::resolve_function(std::string_view name, Args args) const {
  return resolve(overloads(name), name, args, false);
}

Resolution Registry::resolve_operator(std::string_view name, Args args) const {
  return resolve(overloads(name), name, args, true);
}

}  // namespace baton::types
