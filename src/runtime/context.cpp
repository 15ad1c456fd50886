#include "runtime/context.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/cpu.h"
#include "runtime/heap_sizes.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#define WITH_ASAN(statement) statement
#else
#define WITH_ASAN(statement)
#endif

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#define WITH_TSAN(statement) statement
#else
#define WITH_TSAN(statement)
#endif

namespace baton::runtime {
namespace {

namespace fcontext = boost::context::detail;

#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t kStackBytes = 8 << 20;  // Red zones make frames several times larger.
#else
// A statement may use 1 MiB, and nested calls of functions the rest. It is less than a huge page.
constexpr std::size_t kStackBytes = 1920 << 10;
#endif
constexpr std::size_t kGuardBytes = 64 << 10;
constexpr std::size_t kStackPageBytes = 4 << 10;
constexpr std::size_t kKeptStackBytes = 32 << 10;

// Pages take memory only once they are touched.
char* map_stack() {
  void* area = mmap(nullptr, kGuardBytes + kStackBytes, PROT_NONE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (area != MAP_FAILED) {
    char* stack = static_cast<char*>(area) + kGuardBytes;
    if (mprotect(stack, kStackBytes, PROT_READ | PROT_WRITE) == 0) {
      return stack;
    }
    munmap(area, kGuardBytes + kStackBytes);
  }
  throw std::system_error(errno, std::generic_category(), "cannot map a fiber's stack");
}

// Gives back what deep calls have left far below the present frame. A page that they never reached
// reads as zeros and takes no memory, so one look there saves most switches a system call.
[[maybe_unused]] void trim_stack(char* bottom) {
  static constexpr std::array<char, kStackPageBytes> kUntouched{};
  const std::size_t unused = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) -
                             reinterpret_cast<std::uintptr_t>(bottom);
  if (unused < kKeptStackBytes + kStackPageBytes) {
    return;
  }
  const std::size_t spare = (unused - kKeptStackBytes) / kStackPageBytes * kStackPageBytes;
  if (std::memcmp(bottom + spare - kStackPageBytes, kUntouched.data(), kStackPageBytes) != 0) {
    madvise(bottom, spare, MADV_DONTNEED);
  }
}

}  // namespace

Context::Context(Entry entry, void* argument)
    : entry_(entry),
      argument_(argument),
      stack_(map_stack()),
      other_side_(fcontext::make_fcontext(stack_ + kStackBytes, kStackBytes, &Context::start)) {
  WITH_TSAN(race_context_ = __tsan_create_fiber(0));
}

Context::~Context() {
  heap::count_stack(-counted_bytes_);
  WITH_TSAN(__tsan_destroy_fiber(race_context_));
  WITH_ASAN(__asan_unpoison_memory_region(stack_, kStackBytes));
  munmap(stack_ - kGuardBytes, kGuardBytes + kStackBytes);
}

void Context::start(fcontext::transfer_t transfer) {
  auto& self = *static_cast<Context*>(transfer.data);
  WITH_ASAN(
      __sanitizer_finish_switch_fiber(nullptr, &self.thread_stack_, &self.thread_stack_bytes_));
  self.other_side_ = transfer.fctx;
  self.entry_(self.argument_);
  self.finished_ = true;
  self.suspend();
}

void Context::prefetch() const {
  constexpr std::size_t kInnermostFramesBytes = 1 << 10;
  const char* frames = static_cast<const char*>(other_side_);
  prefetch_bytes(frames, kInnermostFramesBytes);
  prefetch_bytes(frames - kKeptStackBytes - kStackPageBytes, 1);  // For trim_stack().
}

void Context::resume() {
  swap_exception_state();
  WITH_ASAN(void* fake_stack = nullptr);
  WITH_ASAN(__sanitizer_start_switch_fiber(&fake_stack, stack_, kStackBytes));
  WITH_TSAN(thread_race_context_ = __tsan_get_current_fiber());
  WITH_TSAN(__tsan_switch_to_fiber(race_context_, 0));
  other_side_ = fcontext::jump_fcontext(other_side_, this).fctx;
  WITH_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
  swap_exception_state();
}

std::int64_t Context::count_depth() {
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  constexpr std::size_t kStepBytes = 32 << 10;
  const std::size_t steps =
      (stack_ + kStackBytes - static_cast<char*>(__builtin_frame_address(0))) / kStepBytes;
  if (const auto bytes =
          static_cast<std::int32_t>(steps == 0 ? 0 : (steps + 1) * kStepBytes + kKeptStackBytes);
      bytes != counted_bytes_) [[unlikely]] {
    heap::count_stack(bytes - std::exchange(counted_bytes_, bytes));
  }
#endif
  return counted_bytes_;
}

void Context::suspend() {
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  trim_stack(stack_);
  count_depth();
#endif
  WITH_ASAN(void* fake_stack = nullptr);
  WITH_ASAN(__sanitizer_start_switch_fiber(finished_ ? nullptr : &fake_stack, thread_stack_,
                                           thread_stack_bytes_));
  WITH_TSAN(__tsan_switch_to_fiber(thread_race_context_, 0));
  other_side_ = fcontext::jump_fcontext(other_side_, nullptr).fctx;
  WITH_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &thread_stack_, &thread_stack_bytes_));
}

void Context::swap_exception_state() {
  std::swap(*reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()), exceptions_);
}

}  // namespace baton::runtime
