// The memory and temporary files that a node's sorts, hashes and stored results share.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace baton::sql::exec {

struct WorkspaceOptions {
  std::size_t memory_bytes = std::size_t{256} << 20;
  std::optional<std::uint64_t> file_bytes;  // By default, a quarter of the disk.
  std::filesystem::path directory = std::filesystem::temp_directory_path();  // Must exist.
};

// One for each node. Thread-safe. Its files have no names, so a crash leaves nothing behind.
class Workspace {
 public:
  explicit Workspace(WorkspaceOptions options = {});

  std::size_t memory_bytes() const { return options_.memory_bytes; }
  std::size_t memory_in_use() const { return memory_used_.load(std::memory_order_relaxed); }
  std::uint64_t file_bytes_in_use() const { return files_used_.load(std::memory_order_relaxed); }
  std::uint64_t files_made() const { return files_made_; }
  std::uint64_t file_bytes_written() const { return file_bytes_written_; }

 private:
  friend class Reservation;
  friend class SpillFile;
  friend class TemporarySpace;

  const WorkspaceOptions options_;
  const std::uint64_t file_limit_;
  std::atomic<std::size_t> memory_used_ = 0;
  std::atomic<std::size_t> temporary_table_bytes_ = 0;  // A part of that.
  std::atomic<std::uint64_t> files_used_ = 0;
  std::atomic<std::uint64_t> files_made_ = 0;
  std::atomic<std::uint64_t> file_bytes_written_ = 0;
};

// One operator's part of the memory. A small allowance is always granted and never counted, so
// that every query can progress and short ones touch nothing shared.
class Reservation {
 public:
  // `parts` is how many reservations the operator has, among which its half is split evenly.
  explicit Reservation(Workspace& workspace, std::size_t parts = 1)
      : workspace_(workspace), parts_(parts) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { release(); }

  // Whether the operator may hold this much in all. If not, it should spill. One operator never
  // takes more than it leaves for the others.
  [[nodiscard]] bool allows(std::size_t bytes) {
    return bytes <= allowance_ + held_ || grow(bytes);
  }

  // For memory that cannot spill. Throws 53200 once the node's is used up.
  void require(std::size_t bytes);
  [[nodiscard]] bool try_require(std::size_t bytes) {
    return bytes <= allowance_ + held_ || take(bytes, false);
  }

  std::size_t held() const { return held_; }
  void release();

 private:
  bool grow(std::size_t bytes);
  bool take(std::size_t bytes, bool leave_as_much);

  Workspace& workspace_;
  std::size_t parts_;
  std::size_t allowance_ = std::min(workspace_.options_.memory_bytes, std::size_t{256} << 10);
  std::size_t held_ = 0;
};

}  // namespace baton::sql::exec
