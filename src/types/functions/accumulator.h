// Turns a small struct into an Aggregate, and the pieces that such structs are made of.
//
// The struct starts as zeroed bytes. It has finish(const Call&) const, and either add(Value,
// const Step&), which is not called for NULL, or add_row(Row, const Step&), which sees every row.
// It may have save(std::string&, const Call&) const with merge(ByteReader&, const Step&), a
// constant kRounds, and preview(Row, const Step&).
#pragma once

#include <algorithm>

#include "types/kernel.h"
#include "types/numeric.h"

namespace baton::types {

struct Step {
  const Call& call;
  Arena& lasting;  // For what the state keeps. The call's own arena ends with the batch.
};

template <typename State>
constexpr void add_merging(Aggregate& aggregate) {
  aggregate.save = [](const Call& call, const char* state) {
    thread_local std::string saved;
    saved.clear();
    reinterpret_cast<const State*>(state)->save(saved, call);
    return Value::of_bytes(call.arena().copy(saved));
  };
  aggregate.merge = [](const Call& call, const Value* saved, const States& states) {
    for (std::size_t row = 0; row < call.rows; ++row) {
      ByteReader in(saved[row].as_bytes());
      reinterpret_cast<State*>(states[row])->merge(in, {call, states.arena});
    }
  };
  aggregate.merging_rounds = requires { requires State::kRounds; };
}

template <typename State>
constexpr Aggregate accumulate() {
  static_assert(std::is_trivially_destructible_v<State> && alignof(State) <= 8);
  const auto update = [](const Call& call, const States& states) {
    const Step step{call, states.arena};
    const States places = states;
    const Argument first = call.args.empty() ? Argument{} : call.args[0];
    const auto add_each = [&](const auto state_of) {
      for (std::size_t row = 0, rows = call.rows; row < rows; ++row) {
        State& state = *reinterpret_cast<State*>(state_of(row));
        if constexpr (requires { &State::add_row; }) {
          state.add_row(Row{call, row}, step);
        } else if (const Value value = first[row]; !value.is_null()) {
          state.add(value, step);
        }
      }
    };
    if constexpr (requires(State state) { state.add_run({}); }) {
      if (places.mask == 0 && !first.is_constant()) {
        State& state = *reinterpret_cast<State*>(places[0]);
        for (std::size_t row = 0; row < call.rows; ++row) {
          row += state.add_run({first.values + row, call.rows - row});
          if (row < call.rows && !first[row].is_null()) {
            state.add(first[row], step);
          }
        }
        return;
      }
    }
    if (places.mask == 0) {
      add_each([only = places[0]](std::size_t /*row*/) { return only; });
    } else {
      add_each([places](std::size_t row) { return places.rows[row] + places.offset; });
    }
  };
  Aggregate aggregate{sizeof(State), update, [](const Call& call, const char* state) {
                        return to_value(reinterpret_cast<const State*>(state)->finish(call),
                                        call.context.arena);
                      }};
  if constexpr (requires { &State::merge; }) {
    add_merging<State>(aggregate);
  }
  if constexpr (requires { &State::preview; }) {
    aggregate.preview = [](const Call& call, const States& states) {
      for (std::size_t row = 0; row < call.rows; ++row) {
        reinterpret_cast<State*>(states[row])->preview(Row{call, row}, {call, states.arena});
      }
    };
  }
  return aggregate;
}

// Bytes in an arena. They double as they grow, so at most half of the memory is wasted.
class GrowingBytes {
 public:
  std::string_view view() const { return {data_, size_}; }
  void clear() { size_ = 0; }
  void append(std::string_view bytes, Arena& arena) {
    const std::size_t size = size_ + bytes.size();
    if (size > capacity_ || data_ == nullptr) {
      check_value_size(size);
      capacity_ = static_cast<std::uint32_t>(std::max<std::size_t>(size, 2 * capacity_));
      char* larger = arena.allocate(capacity_);
      view().copy(larger, size_);
      data_ = larger;
    }
    std::char_traits<char>::move(data_ + size_, bytes.data(), bytes.size());
    size_ = static_cast<std::uint32_t>(size);
  }

 private:
  char* data_;
  std::uint32_t size_;
  std::uint32_t capacity_;
};

// One value that is replaced many times without using more memory each time. NULL at first.
class KeptValue {
 public:
  // Valid until the next set().
  Value get() const { return value_; }
  void set(Value value, Arena& arena) {
    value_ = value;
    if (value.has_bytes()) {
      bytes_.clear();
      bytes_.append(value.as_bytes(), arena);
      value_ = Value::of_bytes(bytes_.view());
    }
  }

 private:
  Value value_;
  GrowingBytes bytes_;
};

// An exact sum. It stays inline until that would overflow.
class NumericSum {
 public:
  void add(Value value, const Step& step) {
    std::int64_t sum = 0;
    if (!value.has_bytes() && value.scale() == recent_.scale() &&
        !__builtin_add_overflow(recent_.as_int(), value.as_int(), &sum) && sum != INT64_MIN)
        [[likely]] {
      recent_ = Value::of_decimal(sum, value.scale());
    } else if (recent_.is_null() && !value.has_bytes()) {
      recent_ = value;
    } else {
      add_slowly(value, step);
    }
  }
  // Adds the first of them, for as long as that is simple, and returns how many.
  [[gnu::flatten]] std::size_t add_run(std::span<const Value> values) {
    const std::uint32_t scale = recent_.scale();
    std::int64_t total = recent_.as_int();
    std::size_t done = 0;
    for (std::int64_t sum = 0;
         done < values.size() && !values[done].is_null() && !values[done].has_bytes() &&
         values[done].scale() == scale &&
         !__builtin_add_overflow(total, values[done].as_int(), &sum) && sum != INT64_MIN;
         ++done) {
      total = sum;
    }
    recent_ = done > 0 ? Value::of_decimal(total, scale) : recent_;
    return done;
  }
  void save(std::string& out, const Call& call) const { pack_value(total(call.arena()), out); }
  void merge(ByteReader& in, const Step& step) { add(unpack_value(in), step); }

  Value total(Arena& arena) const {
    return earlier_ == nullptr ? recent()
                               : numeric::add(earlier_->get(), recent(), arena).copy_to(arena);
  }

 private:
  // The NULL that a state starts with reads as zero.
  Value recent() const { return Value::of_decimal(recent_.as_int(), recent_.scale()); }

  [[gnu::noinline]] void add_slowly(Value value, const Step& step) {
    Value sum = numeric::add(recent(), value, step.call.arena());
    if (!sum.has_bytes()) {
      recent_ = sum;
      return;
    }
    if (earlier_ == nullptr) {
      earlier_ = new (step.lasting.allocate(sizeof(KeptValue))) KeptValue{};
    } else {
      sum = numeric::add(earlier_->get(), sum, step.call.arena());
    }
    earlier_->set(sum, step.lasting);
    recent_ = Value::null();
  }

  Value recent_;
  KeptValue* earlier_;  // What no longer fitted, if anything.
};

}  // namespace baton::types
