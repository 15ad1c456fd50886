// Temporary storage for what does not fit in memory.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "sql/exec/columns.h"
#include "sql/exec/spill_file.h"

namespace baton::sql::exec {

// Records that are written once and then read in order. Many streams can share a file.
class SpillStream {
 public:
  static constexpr std::size_t kBlockBytes = 56 << 10;  // Just under a size that a string grows to.

  explicit SpillStream(std::shared_ptr<SpillFile> file, std::size_t block_bytes = kBlockBytes)
      : file_(std::move(file)), block_bytes_(block_bytes) {}

  // Lets so many blocks gather in memory for each write, which has to wait for another thread.
  void write_in_batches_of(std::size_t blocks) { blocks_in_write_ = blocks; }

  // Append a record's bytes to this, then call end_record().
  std::string& out() { return block_; }
  void end_record() {
    if (block_.size() >= block_bytes_) {
      end_block();
    }
  }
  void end_writing();
  bool empty() const { return blocks_.empty(); }

  // Whether a record is left. If the current block is used up, this replaces it, and with it the
  // bytes of earlier records.
  bool advance();
  ByteReader& in() { return in_; }
  void rewind() {
    blocks_read_ = 0;
    in_ = ByteReader({});
  }

 private:
  void end_block();
  void flush();

  std::shared_ptr<SpillFile> file_;
  std::size_t block_bytes_;
  std::size_t blocks_in_write_ = 1;
  std::vector<std::string> unwritten_;
  std::vector<Extent> blocks_;
  std::size_t blocks_read_ = 0;
  std::string block_;
  ByteReader in_{{}};
};

class SpilledRows final : public RowSource {
 public:
  SpilledRows(std::shared_ptr<SpillFile> file, std::size_t width,
              std::size_t block_bytes = SpillStream::kBlockBytes)
      : stream_(std::move(file), block_bytes), columns_(width) {}

  void add(const Batch& batch, std::size_t row);
  void end_writing() { stream_.end_writing(); }
  bool empty() const { return stream_.empty(); }
  Batch next(std::size_t limit) override;
  void rewind() { stream_.rewind(); }

 private:
  SpillStream stream_;
  Columns columns_;
};

// Splits rows by their keys' hash, differently at each depth.
class Partitions {
 public:
  static constexpr std::size_t kCount = 16;

  Partitions(Workspace& workspace, std::size_t width, int depth);

  void add(const Batch& batch, std::size_t row, std::uint64_t hash);
  std::vector<std::unique_ptr<SpilledRows>> finish();

 private:
  int depth_;
  std::vector<std::unique_ptr<SpilledRows>> parts_;
};

}  // namespace baton::sql::exec
