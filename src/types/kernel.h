// Turns a lambda over one row into a batch kernel.
//
//   strict_kernel([](std::string_view text, std::int64_t count) { ... })
//
// Parameters and the result are bool, std::int64_t, double, std::string_view, Value, or any type
// with a Repr. The first parameter may be `const Call&`. The result may also be a std::string,
// which is copied to the arena, or a std::optional. A NULL argument gives NULL without a call.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include "types/function.h"

namespace baton::types {

// How a C++ type is read from a Value (from) and becomes one (to).
template <typename T>
struct Repr;

template <>
struct Repr<Value> {
  static Value from(Value value) { return value; }
  static Value to(Value value, Arena* /*arena*/) { return value; }
};
template <>
struct Repr<bool> {
  static bool from(Value value) { return value.as_bool(); }
  static Value to(bool value, Arena* /*arena*/) { return Value::of_bool(value); }
};
template <std::integral T>
struct Repr<T> {
  static T from(Value value) { return static_cast<T>(value.as_int()); }
  static Value to(T value, Arena* /*arena*/) {
    return Value::of_int(static_cast<std::int64_t>(value));
  }
};
template <>
struct Repr<double> {
  static double from(Value value) { return value.as_double(); }
  static Value to(double value, Arena* /*arena*/) { return Value::of_double(value); }
};
template <>
struct Repr<std::string_view> {
  static std::string_view from(Value value) { return value.as_bytes(); }
  static Value to(std::string_view value, Arena* /*arena*/) { return Value::of_bytes(value); }
};
template <>
struct Repr<std::string> {
  static Value to(const std::string& value, Arena* arena) {
    check_room(value.size(), *arena);
    return Value::of_bytes(arena->copy(value));
  }
};
template <typename T>
struct Repr<std::optional<T>> {
  static Value to(const std::optional<T>& value, Arena* arena) {
    return value ? Repr<T>::to(*value, arena) : Value::null();
  }
};

template <typename T>
Value to_value(const T& value, Arena* arena) {
  return Repr<T>::to(value, arena);
}

// The arguments of one row, NULLs included.
struct Row {
  Value operator[](std::size_t arg) const { return call.args[arg][index]; }
  Type type(std::size_t arg) const { return call.args[arg].type; }
  std::size_t size() const { return call.args.size(); }
  bool has_null() const {
    return std::ranges::any_of(call.args,
                               [&](const Argument& arg) { return arg[index].is_null(); });
  }

  const Call& call;
  std::size_t index;
};

namespace detail {

// A caller need not give one to a function whose results have no bytes.
inline Arena* result_arena(const Call& call) {
  return call.context.arena != nullptr ? &call.arena() : nullptr;
}

template <typename Lambda, bool kWantsCall, typename... Params>
struct StrictLoop {
  static void run(const Call& call, Value* out) {
    loop(call, out, std::index_sequence_for<Params...>{});
  }

  template <std::size_t... kIndex>
  static void loop(const Call& call, Value* out, std::index_sequence<kIndex...> /*indexes*/) {
    [[maybe_unused]] const auto args = std::make_tuple(call.args[kIndex]...);
    Arena* const arena = result_arena(call);
    for (std::size_t row = 0, rows = call.rows; row < rows; ++row) {
      if ((std::get<kIndex>(args)[row].is_null() || ...)) {
        out[row] = Value::null();
      } else if constexpr (kWantsCall) {
        out[row] =
            to_value(Lambda{}(call, Repr<Params>::from(std::get<kIndex>(args)[row])...), arena);
      } else {
        out[row] = to_value(Lambda{}(Repr<Params>::from(std::get<kIndex>(args)[row])...), arena);
      }
    }
  }
};

template <typename Lambda, typename Signature>
struct Strict;
template <typename Lambda, typename Result, typename... Params>
struct Strict<Lambda, Result (Lambda::*)(Params...) const>
    : StrictLoop<Lambda, false, std::remove_cvref_t<Params>...> {};
template <typename Lambda, typename Result, typename... Params>
struct Strict<Lambda, Result (Lambda::*)(const Call&, Params...) const>
    : StrictLoop<Lambda, true, std::remove_cvref_t<Params>...> {};

}  // namespace detail

template <typename Lambda>
constexpr Kernel strict_kernel(Lambda /*lambda*/) {
  return &detail::Strict<Lambda, decltype(&Lambda::operator())>::run;
}

// For a lambda that takes a Row, and so sees NULLs and any number of arguments.
template <typename Lambda>
constexpr Kernel row_kernel(Lambda /*lambda*/) {
  return [](const Call& call, Value* out) {
    for (std::size_t row = 0; row < call.rows; ++row) {
      out[row] = to_value(Lambda{}(Row{call, row}), detail::result_arena(call));
    }
  };
}

}  // namespace baton::types
