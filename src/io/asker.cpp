#include "io/asker.h"

#include "runtime/fiber.h"

namespace baton::io {
namespace {

thread_local constinit Asker asker_of_plain_thread = Asker::kShortWork;

}  // namespace

Asker asker_of_caller() {
  const runtime::Fiber* fiber = runtime::Fiber::running();
  if (fiber == nullptr) {
    return asker_of_plain_thread;
  }
  const runtime::Work work = fiber->kind();
  return work == runtime::Work::kBulk    ? Asker::kBulkWork
         : work == runtime::Work::kFresh ? Asker::kShortWork
                                         : Asker::kLongWork;
}

Asker asker_of_loan(Sought sought) {
  const Asker asker = asker_of_caller();
  if (asker == Asker::kBulkWork) {
    return asker;
  }
  if (sought == Sought::kRun) {
    return Asker::kLongWork;
  }
  const runtime::Fiber* fiber = runtime::Fiber::running();
  return fiber != nullptr && (fiber->kind() == runtime::Work::kMiddle || fiber->holds_locks)
             ? Asker::kShortWork
             : asker;
}

void read_as(Asker asker) {
  if (runtime::Fiber* fiber = runtime::Fiber::running()) {
    fiber->worked = asker == Asker::kBulkWork   ? runtime::kBulkWork
                    : asker == Asker::kLongWork ? runtime::kLongWork
                                                : Duration::zero();
  } else {
    asker_of_plain_thread = asker;
  }
}

}  // namespace baton::io
