// Copies a live node's data folder to another node, as a sequence of opaque, checksummed chunks:
// a checkpoint, the stored pages, then the saved log from the checkpoint's redo position with its
// epoch history. Both ends block on the disk, so use them from plain threads.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

#include "pages/storage.h"

namespace baton::pages {

inline constexpr std::size_t kMaxCopyChunkBytes = 2 << 20;

// Holds the log that the copy needs, and the log after it, for as long as it lives.
class FolderSource {
 public:
  explicit FolderSource(Storage& storage);
  ~FolderSource();

  // Replaces `chunk` with the next one. Returns false when there are no more.
  bool next(std::string& chunk);
};

// Replaces whatever log and pages the folder had; other files stay. No Storage may be open on it.
// Until the last chunk is in, the folder is FolderState::kPartialCopy, across a crash too.
class FolderSink {
 public:
  explicit FolderSink(const StorageOptions& options);
  ~FolderSink();

  // Returns true after the last chunk: destroy the sink, and open the folder. Throws SqlError
  // (XX001) if a chunk is damaged or out of order.
  bool accept(std::string_view chunk);
};

}  // namespace baton::pages
