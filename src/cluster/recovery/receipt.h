// How far a node had told others that it holds the log, kept where its disk cannot take it back.
//
// A voter that restarts with a log that reaches its predecessor's receipt has lost nothing that it
// acknowledged. The receipt is in shared memory, which outlives a process and no boot, so an image
// of the disk never has one. etcd is no place for it, since that can go back with the disk.
//
// Invariant: a receipt is believed only if it is from the last process that held the name, and that
// process has ended.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"
#include "log/history.h"
#include "replication/secret.h"
#include "runtime/descriptor.h"

namespace baton::cluster {

// The end of what a process had synced, and the nonce of the epoch that wrote it.
struct Receipt {
  log::Nonce nonce{};
  Lsn end{};
};

bool reaches(const log::History& log, const Receipt& receipt);

// Thread-safe. If the machine gives it no shared memory, the node goes on without.
class ReceiptBook {
 public:
  // Reads what an earlier process on that folder left, and replaces it with a void receipt.
  ReceiptBook(const std::filesystem::path& dir, const replication::Secret& secret,
              Incarnation self);
  ~ReceiptBook();

  // `predecessor` is the entry in etcd that this process is about to replace.
  void succeed(const Member& predecessor);
  // Gives the predecessor's receipt, once.
  std::optional<Receipt> take_inherited();

  // Before anyone can learn that the log is durable up to there. From one thread at a time.
  void note_synced(log::Nonce nonce, Lsn end);
  // The receipt is void unless the log has all that was ever acknowledged under this name.
  void set_valid(bool valid) { page_->valid = valid; }
  std::optional<Receipt> own() const { return page_->read(); }
  // Otherwise the shared memory stays, for the next process.
  void discard() const;

 private:
  struct Page {
    std::atomic<Incarnation> owner{};
    std::atomic<bool> valid = false;
    std::atomic<log::Nonce> nonce{};
    std::atomic<Lsn> end{};

    std::optional<Receipt> read() const;
  };

  void read_earlier();

  const std::string name_;
  runtime::Descriptor lock_;
  Page unshared_;
  Page* page_ = &unshared_;
  Incarnation earlier_owner_{};
  std::optional<Receipt> earlier_;

  ThreadMutex mutex_;
  std::optional<Receipt> inherited_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::cluster
