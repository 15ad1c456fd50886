// Which pages a pool has, for another pool to read ahead of need: a voter's, or this node's after a
// restart. It is only ever a hint, so a page that has gone since does no harm.
//
// A pool is listed one *stretch* of frames at a time, which bounds the memory that this takes.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/release.h"
#include "io/disk.h"
#include "pages/frames.h"

namespace baton::pages {

struct HotPages {
  // Of that stretch, without versions, scratch pages or parts of leaves. Never waits.
  static HotPages list(const Frames& frames, std::size_t stretch, bool has_evicted);

  std::string encode() const;
  // Throws SqlError (XX001) if the bytes are malformed.
  static HotPages decode(std::string_view bytes);

  std::size_t stretches = 0;  // Of the whole pool.
  // Each in rising order. The hot ones have been used again, or all are if nothing was evicted yet.
  std::vector<PageId> hot;
  std::vector<PageId> others;
};

// A data folder's own lists, one small file for each stretch. Both calls block on the disk.
class HotPageFiles {
 public:
  HotPageFiles(io::Disk& disk, const std::filesystem::path& data_dir);

  // Nothing if the file is missing, damaged or of another release.
  std::optional<HotPages> read(std::size_t stretch) const;
  // Does nothing if that is what it last wrote, if room is tight, or if the write fails.
  void write(std::size_t stretch, const HotPages& pages);

 private:
  io::Disk& disk_;
  const std::filesystem::path dir_;
  std::vector<std::size_t> written_;  // A hash for each stretch.
};

}  // namespace baton::pages
