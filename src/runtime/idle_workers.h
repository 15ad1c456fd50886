// Lets a fiber spread its work over the workers that have none.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>

#include "runtime/task.h"

namespace baton::runtime {

// Of the calling fiber's scheduler. A plain thread counts as the only worker, number zero.
unsigned worker_count();
unsigned worker_number();

// Whether the caller is a fiber.
bool is_on_worker();

// From a fiber that expects a message very soon: for so long its worker polls in place of sleeping.
// Waking a core takes longer than a round trip to a near peer does. With few cores it does nothing.
void stay_awake(Duration duration);

// From a fiber. Whether that worker is asleep at this moment.
bool is_idle(unsigned worker);

// From a fiber. Starts long work on that worker, as Scheduler::spawn does. While the scheduler is
// stopping, the body may never run.
std::shared_ptr<Task> spawn_on(unsigned worker, absl::AnyInvocable<void()> body);

// From a fiber. How long its worker has spent running other fibers than this one, from some start.
Duration time_given_to_others();

}  // namespace baton::runtime
