// What a page that cannot be read has missed, once that is too much for its queue. Thread-safe.
//
// The queue is moved to the next file of a chain, and begins again with two items that stand for
// the whole chain: one at position zero that names it, and an empty one at its last position. So a
// checkpoint's journal says which files count, and writing the page lets them all go.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "io/disk.h"
#include "pages/page_format.h"

namespace baton::pages {

class QueueFiles {
 public:
  struct Chain {
    PageId page;
    std::uint64_t number;  // Random, so that no chain takes the place of a checkpoint's.

    auto operator<=>(const Chain&) const = default;
  };
  // More than those two items take.
  static constexpr std::size_t kHeadBytes = 64;

  QueueFiles(io::Disk& disk, std::filesystem::path dir) : disk_(disk), dir_(std::move(dir)) {}

  // The chain that a page's queue begins with, if any.
  static std::optional<Chain> chain_of(PageId page, std::string_view queue);

  // The rest block on the disk. This one is durable, and returns the queue that stands for `queue`.
  std::string store(PageId page, std::string_view queue) const;
  // Makes the changes in the chain that `queue` begins with. Throws SqlError if a file is damaged.
  void apply(const PageFormat* format, PageId page, std::string_view queue, char* bytes) const;

  std::set<Chain> list() const;
  void remove(Chain chain) const;

 private:
  std::filesystem::path path_of(Chain chain, std::uint64_t index) const;

  io::Disk& disk_;
  const std::filesystem::path dir_;
};

}  // namespace baton::pages
