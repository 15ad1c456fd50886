#include "sql/exec/spill.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <exception>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "types/ordering.h"

namespace baton::sql::exec {
namespace {

[[noreturn]] void throw_file_error(std::string_view action, int code) {
  throw SqlError(code == ENOSPC || code == EDQUOT ? sqlstate::kDiskFull : sqlstate::kIoError,
                 "could not {} temporary file: {}", action, std::generic_category().message(code));
}

// Repeats a positioned read or write until it has moved every byte.
template <typename Transfer>
void transfer_all(std::string_view action, std::size_t bytes, const Transfer& transfer) {
  runtime::run_blocking([&] {
    for (std::size_t done = 0; done < bytes;) {
      const ssize_t moved = transfer(done);
      if (moved > 0) {
        done += moved;
      } else if (moved == 0 || errno != EINTR) {
        throw_file_error(action, moved == 0 ? EIO : errno);
      }
    }
  });
}

}  // namespace

SpillFile::SpillFile(Workspace& workspace) : workspace_(workspace) {
  if (!runtime::has_descriptors_for(runtime::DescriptorUse::kTemporaryFile)) {
    throw SqlError(sqlstate::kInsufficientResources,
                   "could not create temporary file: the node is short of file descriptors");
  }
  std::string path = workspace.options_.directory / "spill.XXXXXX";
  runtime::run_blocking([&] {
    const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor < 0) {
      throw_file_error("create", errno);
    }
    file_ = runtime::Descriptor(descriptor);
    ::unlink(path.c_str());
  });
}

SpillFile::~SpillFile() {
  workspace_.files_used_.fetch_sub(size_, std::memory_order_relaxed);
  // Closing frees the file's pages, which takes a while for a large one.
  if (std::uncaught_exceptions() == 0) {
    runtime::run_blocking([&] { file_ = runtime::Descriptor(); });
  }
}

Extent SpillFile::append(std::string_view block) {
  const Extent extent{size_.fetch_add(block.size()), block.size()};
  const std::uint64_t limit = workspace_.options_.file_bytes;
  if (workspace_.files_used_.fetch_add(block.size(), std::memory_order_relaxed) + block.size() >
      limit) {
    throw SqlError(sqlstate::kConfigurationLimitExceeded,
                   "temporary files exceed this node's limit of {} bytes", limit);
  }
  transfer_all("write to", block.size(), [&](std::size_t done) {
    return ::pwrite(file_.get(), block.data() + done, block.size() - done, extent.offset + done);
  });
  return extent;
}

void SpillFile::read(Extent extent, std::string& block) const {
  block.resize(extent.bytes);
  transfer_all("read from", block.size(), [&](std::size_t done) {
    return ::pread(file_.get(), block.data() + done, block.size() - done, extent.offset + done);
  });
}

void SpillStream::flush() {
  blocks_.push_back(file_->append(block_));
  block_.clear();
  runtime::heap::make_room();
}

void SpillStream::end_writing() {
  if (!block_.empty()) {
    flush();
  }
  block_.shrink_to_fit();
}

bool SpillStream::advance() {
  if (in_.done() && blocks_read_ < blocks_.size()) {
    if (blocks_[blocks_read_].bytes > block_.capacity()) {
      runtime::heap::make_room(blocks_[blocks_read_].bytes);
    }
    file_->read(blocks_[blocks_read_++], block_);
    in_ = ByteReader(block_);
  }
  return !in_.done();
}

void SpilledRows::add(const Batch& batch, std::size_t row) {
  for (std::size_t column = 0; column < columns_.width(); ++column) {
    types::pack_value(batch.columns[column][row], stream_.out());
  }
  if (columns_.width() == 0) {
    stream_.out().push_back('\0');
  }
  stream_.end_record();
}

Batch SpilledRows::next(std::size_t limit) {
  runtime::yield_point();
  if (!stream_.advance()) {
    return {};
  }
  columns_.reserve(limit);
  std::size_t rows = 0;
  for (ByteReader& in = stream_.in(); rows < limit && !in.done(); ++rows) {
    for (Value* column : columns_.starts()) {
      column[rows] = types::unpack_value(in);
    }
    in.bytes(columns_.width() == 0 ? 1 : 0);
  }
  return columns_.batch(rows);
}

Partitions::Partitions(Workspace& workspace, std::size_t width, int depth) : depth_(depth) {
  const auto file = std::make_shared<SpillFile>(workspace);
  for (std::size_t i = 0; i < kCount; ++i) {
    parts_.push_back(std::make_unique<SpilledRows>(file, width));
  }
}

void Partitions::add(const Batch& batch, std::size_t row, std::uint64_t hash) {
  parts_[(types::combine_hashes(depth_, hash) >> 32) % kCount]->add(batch, row);
}

std::vector<std::unique_ptr<SpilledRows>> Partitions::finish() {
  for (const auto& part : parts_) {
    part->end_writing();
  }
  return std::move(parts_);
}

}  // namespace baton::sql::exec
