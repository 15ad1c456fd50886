// The log's slow chores, on their own thread: noting the saved position, recycling segments that
// nobody needs, and preparing new ones. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <thread>

#include "base/ids.h"
#include "io/background.h"
#include "log/control.h"
#include "log/holds.h"
#include "log/mirror.h"
#include "log/segments.h"

namespace baton::log {

class Housekeeper {
 public:
  struct Positions {
    Lsn durable;
    Lsn saved;
    std::optional<Lsn> consumers;  // Slots have a limit of their own.
  };
  struct Limits {
    // With more log than this after the start of recovery, it is overgrown.
    std::uint64_t recovery_bytes = 16ULL << 30;
    // A reader or a copy that is further behind loses its log, and gets an error.
    std::uint64_t held_bytes = 256ULL << 30;
    std::uint64_t held_bytes_on_full_disk = 4ULL << 30;
  };

  // `mirror` may be null.
  Housekeeper(ControlFile& control, Segments& segments, Mirror* mirror, Holds& holds,
              Checksums& checksums, std::uint64_t keep_bytes, Limits limits);

  void start(Lsn recovery_start, std::function<Positions()> positions,
             std::function<Checksum(Lsn)> checksum_at);
  // Notes the saved position one last time.
  void stop();

  // Durably records how far the log is both saved and on this disk.
  void note_saved();
  void release_before(Lsn recovery_start);
  void on_durable(Lsn position);
  bool is_overgrown() const { return overgrown_.load(std::memory_order_relaxed); }

  // Preparing a segment doubles the bytes written, so it is done only after this call, and only
  // once the log has outgrown the segment that it was opened in.
  void expect_waited_syncs() { syncs_are_awaited_.store(true); }
  bool are_syncs_awaited() const { return syncs_are_awaited_.load(); }

 private:
  void run();
  Lsn raise_oldest(const Positions& positions);
  bool prepare_ahead(Lsn end);
  void check_growth(Lsn end);

  ControlFile& control_;
  Segments& segments_;
  Mirror* const mirror_;
  Holds& holds_;
  Checksums& checksums_;
  const std::uint64_t keep_bytes_;
  const Limits limits_;
  std::function<Positions()> positions_;
  std::function<Checksum(Lsn)> checksum_at_;

  std::atomic<Lsn> recovery_start_{};
  std::atomic<Lsn> last_segment_{};
  std::atomic<Lsn> next_fill_{Lsn{UINT64_MAX}};
  std::atomic<bool> syncs_are_awaited_ = false;
  std::atomic<bool> overgrown_ = false;
  std::atomic<bool> stopping_ = false;
  io::Doorbell doorbell_;
  std::jthread thread_;
};

}  // namespace baton::log
