// The form of a bound call of a user's function. The session adds the four functions that run one.
//
// args[0] is a constant with the routine's OID. args[1] is a constant too: for a function that
// returns any record, one of NULLs with the fields that its caller expects. The rest are its own.
#pragma once

#include <string>

#include "catalog/shape.h"
#include "sql/bound/expr.h"

namespace baton::sql::bound {

inline constexpr std::size_t kHiddenRoutineArguments = 2;

// Added to the OID in a call of a set-returning function outside FROM. Each of its rows is then one
// value, and a body in SQL makes only those that are asked for.
inline constexpr std::int64_t kCallIsInSelectList = std::int64_t{1} << 33;

// Added to it if the rows in the result may have other columns than the statement knows of. See
// whole_results.h.
inline constexpr std::int64_t kResultStaysWhole = std::int64_t{1} << 34;

// The type modifier of a literal argument whose domain the body checks wherever it uses the value.
inline constexpr std::int32_t kCheckedOnUse = -3;

// No query can spell it.
inline std::string routine_runner_name() {
  return catalog::kHiddenNamePrefix + std::string("call");
}

// The aggregate that runs a user's. Its first argument's type modifier is that one's OID, since an
// aggregate is finished with only the types. No query can spell it.
inline constexpr std::string_view kAggregateRunner =
    "an aggregate of a user's, whose name here is too long for any query";

// Zero unless it is such a call.
inline catalog::Oid called_routine(const Expr& expr) {
  const auto* call = expr.as<Call>();
  return call != nullptr && call->function->name.starts_with(catalog::kHiddenNamePrefix)
             ? static_cast<catalog::Oid>(expr.args[0]->as<Constant>()->value.as_int())
             : catalog::kNoOid;
}

inline bool result_stays_whole(const Expr& expr) {
  return called_routine(expr) != catalog::kNoOid &&
         (expr.args[0]->as<Constant>()->value.as_int() & kResultStaysWhole) != 0;
}

}  // namespace baton::sql::bound
