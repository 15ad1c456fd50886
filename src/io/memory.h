// Memory for direct I/O and for optimistic readers.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "io/target.h"

#ifdef __SANITIZE_THREAD__
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace baton::io {

// Zeroed, block-aligned memory that costs nothing until it is touched.
class Mapping {
 public:
  enum class HugePages : bool { kNo, kYes };
  explicit Mapping(std::size_t bytes, HugePages huge = HugePages::kNo);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  char* data() const { return data_; }
  std::size_t size() const { return size_; }
  std::span<char> first(std::size_t bytes) const { return {data_, bytes}; }

  // Has the kernel back these bytes now instead of at their first touch. Changes none of them.
  void populate(std::size_t offset, std::size_t bytes) const;

 private:
  char* data_;
  std::size_t size_;
};

// Brackets optimistic reads, which race by design, so that ThreadSanitizer passes over them.
// Nothing may wait or switch fibers inside one.
class [[maybe_unused]] RacyReads {
#ifdef __SANITIZE_THREAD__
 public:
  RacyReads() { AnnotateIgnoreReadsBegin(__FILE__, __LINE__); }
  ~RacyReads() { AnnotateIgnoreReadsEnd(__FILE__, __LINE__); }
#endif
};

// An optimistic reader puts an acquire fence between its copy and its check. The writer puts a
// release fence between its announcement and its changes. ThreadSanitizer refuses real fences.
inline void optimistic_fence(std::memory_order order) {
#ifdef __SANITIZE_THREAD__
  std::atomic_signal_fence(order);
#else
  std::atomic_thread_fence(order);
#endif
}

}  // namespace baton::io
