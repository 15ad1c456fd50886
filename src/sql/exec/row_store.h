// Rows that are appended and then read by number, any number of times, even while more are added.
// They stay in memory while the workspace allows, and later ones go to disk.
#pragma once

#include <memory>
#include <vector>

#include "sql/exec/spill.h"

namespace baton::sql::exec {

class RowStore {
  struct Chunk;

 public:
  RowStore(Workspace& workspace, std::size_t width)
      : workspace_(workspace), width_(width), memory_(workspace) {}

  // Copies the values' bytes too.
  void append(const Batch& batch);
  std::size_t size() const { return size_; }
  void clear();

  // For one store. Keeps what it last read in memory, whatever happens to the store.
  class Reader {
   public:
    // From 1 to `limit` rows, starting with `first`, which must exist.
    Batch read(RowStore& store, std::size_t first, std::size_t limit);
    Value value(RowStore& store, std::size_t row, std::size_t column);
    void release() { chunk_.reset(); }

   private:
    const Chunk& chunk_of(RowStore& store, std::size_t row);

    std::shared_ptr<Chunk> chunk_;
    std::uint64_t generation_ = 0;
    std::vector<const Value*> columns_;
  };

 private:
  struct Slot {
    std::size_t first;
    std::shared_ptr<Chunk> resident;
    Extent on_disk;
    std::weak_ptr<Chunk> loaded;
  };

  void seal_last();
  std::shared_ptr<Chunk> load(Slot& slot) const;

  Workspace& workspace_;
  const std::size_t width_;
  Reservation memory_;
  std::size_t resident_bytes_ = 0;
  std::vector<Slot> slots_;
  std::uint64_t generation_ = 0;  // Counts clear().
  std::size_t size_ = 0;
  std::unique_ptr<SpillFile> file_;
};

}  // namespace baton::sql::exec
