// Keeps a batch of leaves on its way from the disk while a scan reads the batch before. Batches
// grow as the scan goes on, so one that stops early has wasted little.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "tree/descent.h"

namespace baton::tree {

class ReadAhead {
 public:
  explicit ReadAhead(pages::BufferPool& pool) : pool_(&pool) {}
  ReadAhead(ReadAhead&& other) noexcept;
  ~ReadAhead() { reset(); }

  void reset();
  // Call before going on from the path's leaf to the one that follows (`step` 1) or precedes (-1)
  // it. `end` is the key that the scan stops at, if it has one. May wait, as a page's read does.
  void advance(const Path& path, int step, std::optional<std::string_view> end);

 private:
  struct Batch {
    std::size_t leaves = 0;
    std::size_t counted = 0;  // Among the pool's pages ahead.
    io::Reads reads;
  };
  static constexpr std::size_t kFirstLeaves = 4;
  static constexpr std::size_t kMostLeaves = 256;

  void ask(const Path& path, int step, std::optional<std::string_view> end);
  void release(Batch& batch);

  pages::BufferPool* pool_;
  Batch arrived_;  // Its leaves are those that the scan has yet to reach.
  Batch coming_;
  std::size_t next_leaves_ = kFirstLeaves;
};

}  // namespace baton::tree
