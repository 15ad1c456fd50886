// Applies saved log to the pages, on one thread. This is crash recovery and a replica's life alike.
//
// It never waits for a query. Pages run ahead of the published snapshot, and visibility hides the
// difference. The one record that could hurt a reader is a floor above its pin, and that revokes
// the pin before any later record is applied.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <thread>

#include "pages/storage.h"
#include "txn/core.h"
#include "txn/lookahead.h"
#include "txn/open_writers.h"
#include "txn/records.h"

namespace baton::txn {

class Replay {
 public:
  Replay(Core& core, Lsn position, const ReplayState& state);

  // Everything up to its value has been applied and published.
  runtime::Watermark& position() { return position_; }

  // A batch that is under way may pass it.
  void set_limit(Lsn position);
  void stop();
  // The state at position().
  pages::Checkpoint checkpoint();

 private:
  void run(const std::stop_token& stop);
  std::span<const log::Record> await_batch(std::span<const log::Record> records);
  std::size_t apply_some(std::span<const log::Record> records);
  void apply(const log::Record& record, const tree::WriteRecord& write) REQUIRES_LOCK(mutex_);
  void apply_write(const tree::WriteRecord& write, const log::Record& record) REQUIRES_LOCK(mutex_);

  Core& core_;
  runtime::Watermark position_;
  std::atomic<Lsn> limit_{Lsn{UINT64_MAX}};
  runtime::Watermark limits_set_;
  Lookahead lookahead_;

  runtime::Mutex mutex_;  // Held while records are applied.
  Snapshot snapshot_ GUARDED_BY_LOCK(mutex_);
  TxnId next_id_ GUARDED_BY_LOCK(mutex_);
  OpenWriters writers_ GUARDED_BY_LOCK(mutex_);

  std::jthread thread_;
};

}  // namespace baton::txn
