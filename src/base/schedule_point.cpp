#include "base/schedule_point.h"

#include <map>
#include <memory>
#include <mutex>

#include "base/check.h"

namespace baton {
namespace {

struct Hooks {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<std::function<void()>>, std::less<>> actions;
};

Hooks& hooks() {
  static Hooks instance;
  return instance;
}

}  // namespace

ScheduleHook::ScheduleHook(std::string point, std::function<void()> action)
    : point_(std::move(point)) {
  const std::scoped_lock lock(hooks().mutex);
  auto shared = std::make_shared<std::function<void()>>(std::move(action));
  CHECK(hooks().actions.emplace(point_, std::move(shared)).second, "{} is hooked twice", point_);
  ++installed_;
}

ScheduleHook::~ScheduleHook() {
  const std::scoped_lock lock(hooks().mutex);
  hooks().actions.erase(point_);
  --installed_;
}

void ScheduleHook::run(std::string_view point) {
  std::unique_lock lock(hooks().mutex);
  const auto found = hooks().actions.find(point);
  if (found != hooks().actions.end()) {
    const auto action = found->second;
    lock.unlock();
    (*action)();
  }
}

}  // namespace baton
