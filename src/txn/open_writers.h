// The unfinished transactions that replay has met, and where their versions are.
//
// Only a few are open at most times, with IDs close together, so each ID has a place in a small
// table. One that a newer ID pushes out moves to a map.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "txn/records.h"

namespace baton::txn {

class OpenWriters {
 public:
  explicit OpenWriters(std::map<TxnId, VersionSpan> writers) : older_(std::move(writers)) {}

  void note(TxnId id, tree::VersionPageNumber page, std::uint64_t undo_log_bytes) {
    Recent& recent = recent_[raw(id) % recent_.size()];
    if (recent.id != id) {
      add_to(older_, recent);
      recent = {id, {page, page}};
    }
    widen(recent.span, {page, page, undo_log_bytes});
  }

  void remove(TxnId id) {
    if (Recent& recent = recent_[raw(id) % recent_.size()]; recent.id == id) {
      recent = {};
    }
    older_.erase(id);
  }

  std::map<TxnId, VersionSpan> all() const {
    std::map<TxnId, VersionSpan> writers = older_;
    for (const Recent& recent : recent_) {
      add_to(writers, recent);
    }
    return writers;
  }

 private:
  struct Recent {
    TxnId id{};  // Zero for none.
    VersionSpan span{};
  };

  static void widen(VersionSpan& span, VersionSpan by) {
    span = {std::min(span.first, by.first), std::max(span.last, by.last),
            span.undo_log_bytes + by.undo_log_bytes};
  }
  static void add_to(std::map<TxnId, VersionSpan>& writers, const Recent& recent) {
    if (recent.id != TxnId{}) {
      if (const auto [entry, is_new] = writers.try_emplace(recent.id, recent.span); !is_new) {
        widen(entry->second, recent.span);
      }
    }
  }

  std::array<Recent, 256> recent_;
  std::map<TxnId, VersionSpan> older_;
};

}  // namespace baton::txn
