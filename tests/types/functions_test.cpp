// Calls every function and cast on edge cases. What they should answer is in tests/sql/cases/types.
#include <gtest/gtest.h>

#include <algorithm>

#include "support/sample_values.h"
#include "types/cast.h"
#include "types/registry.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr std::size_t kRows = 3;

const Registry& registry() {
  static const Registry instance;
  return instance;
}

// A type that has samples and can be passed for `param`.
std::optional<TypeId> sample_type(TypeId param) {
  if (param == kAnyArray || param == kAnyCompatibleArray) {
    return kInt4Array;
  }
  if (param == kAnyEnum) {  // Needs a catalog: see tests/differential/test_enums.py.
    return std::nullopt;
  }
  if (is_polymorphic(param) || param == kAny) {
    return kInt4;
  }
  const auto sampled = test::Samples::all_types();
  const bool known = std::ranges::count(sampled, is_array(param) ? element_of(param) : param) != 0;
  return known ? std::optional(param) : std::nullopt;
}

// Whatever a function returns must be a proper value of its result type.
void expect_readable(Value value, TypeId type, Context& context) {
  if (!value.is_null()) {
    const std::string text = to_text(value, type, context);
    EXPECT_NO_THROW(check_utf8(text));
    EXPECT_NO_THROW(from_text(text, type, context)) << text;
  }
}

std::vector<Value> run(const Function& function, const Call& call) {
  std::vector<Value> results(kRows);
  if (function.kernel != nullptr) {
    function.kernel(call, results.data());
  } else if (function.open == nullptr) {
    char* const state = call.arena().allocate(function.aggregate.state_size);
    std::memset(state, 0, function.aggregate.state_size);
    if (function.aggregate.preview != nullptr) {
      function.aggregate.preview(call, States::single(&state, 0, call.arena()));
    }
    function.aggregate.update(call, States::single(&state, 0, call.arena()));
    results[0] = function.aggregate.finish(call, state);
  } else if (const auto source = function.open(call); source && function.columns.size() <= 1) {
    Value* const column = results.data();
    source->next(call.context, {&column, 1}, kRows);
    for (Value& result : results) {
      result = result.copy_to(call.arena());
    }
  }
  return results;
}

void call_with_samples(const Function& function, const Resolution& resolved,
                       test::Samples& samples) {
  std::vector<Argument> args;
  std::string described = function.name;
  for (const TypeId type : resolved.args) {
    const std::span<Value> values = samples.arena.allocate_array<Value>(kRows);
    for (Value& value : values) {
      value = samples.below(10) == 0 ? Value::null() : samples.value(type);
    }
    args.push_back(Argument::column(values.data(), type));
    described +=
        " " + to_text(make_array(type, values, samples.arena), kTextArray, samples.context);
  }
  SCOPED_TRACE(described);
  try {
    const std::size_t rows = 1 + samples.below(kRows);
    for (const Value result : run(function, {samples.context, args, resolved.result, rows})) {
      expect_readable(result, resolved.result, samples.context);
    }
  } catch (const SqlError& error) {
    EXPECT_FALSE(error.state.code.starts_with("XX")) << error.message;
  }
}

TEST(Functions, ResolveToThemselvesAndSurviveEdgeCases) {
  // Sample integers would have these build values of hundreds of megabytes.
  constexpr std::string_view kGrowing[] = {"repeat", "lpad", "rpad", "array_fill"};
  test::Samples samples(1);
  for (const Function& function : registry().all()) {
    std::vector<TypeId> types;
    types.reserve(function.params.size());
    for (const TypeId param : function.params) {
      types.push_back(sample_type(param).value_or(kInvalid));
    }
    if (std::ranges::count(types, kInvalid) != 0 ||
        std::ranges::count(kGrowing, function.name) != 0) {
      continue;
    }
    const Resolution resolved = function.kind == FunctionKind::kOperator
                                    ? registry().resolve_operator(function.name, types)
                                    : registry().resolve_function(function.name, types);
    ASSERT_EQ(resolved.function, &function) << function.name;
    for (int round = 0; round < 60; ++round) {
      call_with_samples(function, resolved, samples);
      samples.arena.reset();
    }
  }
}

TEST(Casts, GiveProperValuesOrErrors) {
  test::Samples samples(2);
  for (const TypeId from : test::Samples::all_types()) {
    for (const TypeId to : test::Samples::all_types()) {
      for (int round = 0; round < 60 && can_cast(from, to, CastContext::kExplicit); ++round) {
        const Value value = samples.value(from);
        SCOPED_TRACE(to_text(value, from, samples.context) + " as " + format_type(to));
        try {
          expect_readable(cast_value(value, from, to, CastContext::kExplicit, samples.context), to,
                          samples.context);
        } catch (const SqlError& error) {
          EXPECT_TRUE(error.state.code.starts_with("22") || error.state.code == "0A000")
              << error.message;
        }
      }
    }
  }
}

}  // namespace
}  // namespace baton::types
