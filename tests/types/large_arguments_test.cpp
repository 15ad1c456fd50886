// No built-in function keeps its worker for long, however large its arguments.
//
// The time is the thread's own, so a loaded machine does not change it. At this size only a loop
// that is worse than linear comes near the limit. BATON_LARGE_ITEMS tries other sizes.
#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>
#include <map>

#include "runtime/scheduler.h"
#include "types/array.h"
#include "types/cast.h"
#include "types/io.h"
#include "types/registry.h"

namespace baton::types {
namespace {

using enum TypeId;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr int kItems = 3000;  // Each takes ten times as long, or more.
#else
constexpr int kItems = 30000;
#endif
constexpr double kLongestHoldSeconds = 1;
constexpr double kSecondsForEachCall = 0.02;  // Then it is cancelled.
constexpr std::size_t kVariants = 3;

double thread_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

class LargeValues {
 public:
  explicit LargeValues(int items) : items_(items) {}

  static TypeId concrete(TypeId declared) {
    if (declared == kAnyArray || declared == kAnyCompatibleArray) {
      return kTextArray;
    }
    return declared == kAny || declared == kAnyElement || declared == kAnyCompatible ||
                   declared == kAnyNonArray
               ? kText
               : declared;
  }

  // Nothing for a type whose values are all small, and that sizes no result.
  std::optional<Value> get(TypeId type, std::size_t variant) {
    const auto [entry, is_new] = made_.try_emplace({type, variant});
    if (const std::string text = is_new ? text_of(type, variant) : ""; !text.empty()) {
      entry->second = from_text(arena_.copy(text), type, context_);
    }
    return entry->second;
  }

 private:
  std::string list(const std::string& format) const {
    std::string text;
    for (int i = 0; i < items_; ++i) {
      text += (i == 0 ? "" : ",") + fmt::format(fmt::runtime(format), i);
    }
    return text;
  }

  std::string text_of(TypeId type, std::size_t variant) const {
    const auto pick = [&](const std::array<std::string, kVariants>& texts) {
      return texts[variant];
    };
    switch (type) {
      case kText:
      case kBpchar:
      case kBytea:
        return pick({std::string(8 * std::size_t(items_), 'a'), list("é {}"), "9"});
      case kInt4:
      case kInt8:
        return pick({"1", std::to_string(items_), "2"});
      case kNumeric:
        return pick({std::string(100000, '7'), "1." + std::string(16000, '3'), "2"});
      case kJson:
      case kJsonb:
        return pick({"{" + list("\"k{0}\":{0}") + "}", "[" + list("\"k{}\"") + "]",
                     "[" + list("[{}]") + "]"});
      case kTextArray:
        return pick({"{" + list("k{}") + "}", "{" + list("x{}") + "}", "{" + list("0") + "}"});
      case kInt4Array:
        return pick({"{" + list("{}") + "}", fmt::format("{{{}}}", items_), "{1}"});
      case kBool:
        return "t";
      case kDate:
      case kTimestamp:
      case kTimestampTz:
        return "2026-01-01";
      case kInterval:
      case kFloat8:
      case kName:
        return "1";
      default:
        return "";
    }
  }

  const int items_;
  Arena arena_;
  Context context_{.arena = &arena_};
  std::map<std::pair<TypeId, std::size_t>, std::optional<Value>> made_;
};

// Runs the call beside a task that waits for its turns, and returns the longest wait.
double longest_hold(runtime::Scheduler& scheduler, double allowed,
                    const std::function<void()>& call) {
  double longest = 0;
  std::atomic<bool> ended = false;
  std::atomic<bool> watched = false;
  const auto waiter = runtime::Task::current().shared_from_this();
  scheduler.spawn([&, waiter] {
    const auto caller = scheduler.spawn([&] {
      try {
        call();
      } catch (const SqlError& error) {  // Most of the arguments make no sense.
        EXPECT_NE(error.state, sqlstate::kInternalError) << error.message;
      }
      ended = true;
    });
    for (double began = thread_seconds(), last = began; !ended;) {
      runtime::sleep_for(std::chrono::microseconds(200));
      const double now = thread_seconds();
      longest = std::max(longest, now - std::exchange(last, now));
      if (now - began > allowed) {
        caller->interrupt(SqlError(sqlstate::kQueryCanceled, "enough"));
      }
    }
    watched = true;
    waiter->unpark();
  });
  while (!watched) {
    waiter->park_until(kNever);
  }
  return longest;
}

void run_once(const Function& function, std::span<const Argument> args, TypeId result) {
  Arena arena;
  Context context{.arena = &arena};
  const Call call{context, args, result};
  if (function.kernel != nullptr) {
    Value out;
    function.kernel(call, &out);
  } else if (function.open != nullptr) {
    function.open(call);
  } else {
    char* const state = arena.allocate(function.aggregate.state_size + 8);
    std::fill_n(state, function.aggregate.state_size, 0);
    function.aggregate.update(call, States::single(&state, 0, arena));
    function.aggregate.finish(call, state);
  }
}

TEST(LargeArguments, NoFunctionHoldsItsWorker) {
  const char* items = std::getenv("BATON_LARGE_ITEMS");
  LargeValues large(items != nullptr ? std::stoi(items) : kItems);
  runtime::Scheduler scheduler(1);
  int calls = 0;
  const Registry registry;
  for (const Function& function : registry.all()) {
    for (std::size_t choice = 0;
         choice < kVariants * (function.params.size() > 1 ? kVariants : 1) && !function.ordered_set;
         ++choice) {
      std::vector<Value> values;
      std::vector<Argument> args;
      values.reserve(function.params.size());
      for (const TypeId declared : function.params) {
        const TypeId type = LargeValues::concrete(declared);
        if (const auto value =
                large.get(type, args.empty() ? choice % kVariants : choice / kVariants)) {
          args.push_back(Argument::constant(&values.emplace_back(*value), type));
        }
      }
      if (args.size() == function.params.size() && std::ranges::any_of(values, &Value::has_bytes)) {
        ++calls;
        const double held =
            longest_hold(scheduler, items != nullptr ? 2 : kSecondsForEachCall,
                         [&] { run_once(function, args, LargeValues::concrete(function.result)); });
        EXPECT_LT(held, items != nullptr ? 0.2 : kLongestHoldSeconds)
            << function.name << " of " << format_type(function.params[0]) << ", choice " << choice;
      }
    }
  }
  EXPECT_GT(calls, 1000);
}

}  // namespace
}  // namespace baton::types
