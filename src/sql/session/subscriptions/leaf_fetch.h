// Brings leaves into memory on another worker, while its owner goes on. It only fills the cache, so
// it reports no failure.
#pragma once

#include "runtime/sync.h"
#include "txn/store.h"

namespace baton::sql::subscriptions {

struct ForeseenKeys {
  Lsn schema_version{};  // That their trees are of.
  std::vector<txn::KeyInTree> keys;
};

class LeafFetch {
 public:
  // Successive turns go to different workers.
  LeafFetch(txn::Store& store, ForeseenKeys foreseen, unsigned turn);
  LeafFetch(const LeafFetch&) = delete;
  LeafFetch& operator=(const LeafFetch&) = delete;
  ~LeafFetch();

  void await() { ended_->wait(1, kNever, runtime::Interruptible::kYes); }

 private:
  const std::shared_ptr<runtime::Watermark> ended_ = std::make_shared<runtime::Watermark>();
  std::shared_ptr<runtime::Task> task_;
};

}  // namespace baton::sql::subscriptions
