// Replaces the program's operator new and delete, to measure the heap (runtime/heap.h).
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef BATON_MIMALLOC
#include <mimalloc.h>
#endif

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <new>

#include "cli/small_blocks.h"
#include "runtime/foreign_buffer.h"
#include "runtime/heap.h"
#include "runtime/residence.h"

namespace {

namespace heap = baton::runtime::heap;

using baton::cli::SmallBlocks;
thread_local constinit SmallBlocks small_blocks;
// Each block that is kept may keep a page of the allocator's from being returned.
thread_local constinit bool keeps_small_blocks = false;

#ifdef BATON_MIMALLOC
// Or its wholly free segments of 32 MB stay resident until it next wants one.
[[gnu::constructor]] void return_free_segments() {
  mi_option_set(mi_option_segment_decommit_delay, 0);
}

// Returning every free page at once would slow ordinary work down. But with any delay, a thread
// that is busy or asleep may never return them, however little of the heap is in use.
void follow_pressure() {
  static const long usual_delay = mi_option_get(mi_option_decommit_delay);
  const bool is_pressed = heap::is_tight() || baton::runtime::residence::is_above_ordinary();
  keeps_small_blocks = !is_pressed;
  if (is_pressed) {
    small_blocks.clear();
  }
  const long delay = is_pressed ? 0 : usual_delay;
  if (mi_option_get(mi_option_decommit_delay) != delay) {
    mi_option_set(mi_option_decommit_delay, delay);
  }
}
#else
void follow_pressure() {}
#endif

// The allocator keeps what a thread frees for that thread, even if it never needs as much again.
// Beyond a share for each thread, the pages of a big block go back to the kernel instead. So
// do all while the heap is tight, since no limit counts what is kept.
constexpr std::size_t kBigBytes = 32 << 10;
thread_local constinit std::size_t kept_bytes = 0;

[[gnu::noinline]] void keep_or_return(void* block, std::size_t bytes) {
  if (!heap::is_tight() && kept_bytes + bytes <= heap::most_kept_by_a_thread()) {
    kept_bytes += bytes;
    return;
  }
  static const std::size_t page = getpagesize();
  const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(block) % page;
  if (bytes > skipped) {
    madvise(static_cast<char*>(block) + skipped, (bytes - skipped) / page * page, MADV_DONTNEED);
  }
}

// A thread that ended with part of its tally untold would leave the total wrong for good. A key's
// destructor runs after those of thread-local objects, and again if the key is set again.
thread_local constinit bool tells_at_exit = false;

[[gnu::noinline]] void tell_at_exit() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    pthread_key_create(&made, [](void*) {
      tells_at_exit = false;
      small_blocks.clear();
      heap::detail::tell();
    });
    return made;
  }();
  tells_at_exit = true;
  pthread_setspecific(key, &key);
  heap::detail::tell();  // The first call makes a thread-local object, too late from a key.
}

void count(std::int64_t bytes) {
  if (!tells_at_exit) [[unlikely]] {
    tell_at_exit();
  }
  heap::count(bytes);
}

void* try_allocate(std::size_t bytes, std::align_val_t alignment) noexcept {
  const auto unit = static_cast<std::size_t>(alignment);
  if (keeps_small_blocks && unit == 0 && bytes <= SmallBlocks::kLargestBytes) [[likely]] {
    bytes = SmallBlocks::round_up(bytes);
    if (void* block = small_blocks.take(bytes)) {
      count(static_cast<std::int64_t>(bytes));
      return block;
    }
  }
  void* block = unit == 0 ? std::malloc(bytes) : memalign(unit, bytes);
  bytes = malloc_usable_size(block);
  count(static_cast<std::int64_t>(bytes));
  if (bytes >= kBigBytes) [[unlikely]] {
    kept_bytes -= bytes <= kept_bytes ? bytes : 0;
  }
  return block;
}

void* allocate(std::size_t bytes, std::align_val_t alignment) {
  if (bytes >= heap::kLargeBytes) [[unlikely]] {
    heap::make_room_if_refusable(bytes);
  }
  void* block = try_allocate(bytes, alignment);
  if (block == nullptr) [[unlikely]] {
    throw std::bad_alloc();
  }
  return block;
}

constexpr std::size_t kFreedBetweenLooks = 64 << 10;
thread_local constinit std::size_t freed_since_look = 0;

void release(void* block) noexcept {
  const std::size_t bytes = malloc_usable_size(block);
  count(-static_cast<std::int64_t>(bytes));
  freed_since_look += bytes;
  if (freed_since_look >= kFreedBetweenLooks) [[unlikely]] {
    freed_since_look = 0;
    follow_pressure();
  }
  if (bytes >= kBigBytes) [[unlikely]] {
    keep_or_return(block, bytes);
  }
  if (!keeps_small_blocks || !small_blocks.keep(block, bytes)) {
    std::free(block);
  }
}

}  // namespace

#ifdef BATON_MIMALLOC
extern "C" void* realloc(void* ptr, std::size_t size) noexcept {
  heap::largest_reallocation = std::max(heap::largest_reallocation, size);
  return mi_realloc(ptr, size);
}
#endif

// The allocator's own library defines every form, so every form must be replaced.
#define REPLACE(new_form, delete_form)                                                            \
  void* operator new_form(std::size_t bytes) { return allocate(bytes, {}); }                      \
  void* operator new_form(std::size_t bytes, std::align_val_t to) { return allocate(bytes, to); } \
  void* operator new_form(std::size_t bytes, const std::nothrow_t&) noexcept {                    \
    return try_allocate(bytes, {});                                                               \
  }                                                                                               \
  void* operator new_form(std::size_t bytes, std::align_val_t to,                                 \
                          const std::nothrow_t&) noexcept {                                       \
    return try_allocate(bytes, to);                                                               \
  }                                                                                               \
  void operator delete_form(void* block) noexcept { release(block); }                             \
  void operator delete_form(void* block, std::size_t) noexcept { release(block); }                \
  void operator delete_form(void* block, std::align_val_t) noexcept { release(block); }           \
  void operator delete_form(void* block, std::size_t, std::align_val_t) noexcept {                \
    release(block);                                                                               \
  }                                                                                               \
  void operator delete_form(void* block, const std::nothrow_t&) noexcept { release(block); }      \
  void operator delete_form(void* block, std::align_val_t, const std::nothrow_t&) noexcept {      \
    release(block);                                                                               \
  }

REPLACE(new, delete)
REPLACE(new[], delete[])
