#include "txn/open_writers.h"

#include <gtest/gtest.h>

#include <random>

namespace baton::txn {
namespace {

TEST(OpenWriters, AgreeWithAMapWhenIdsPushEachOtherOut) {
  std::map<TxnId, VersionSpan> model{{TxnId{1}, {40, 50}}};
  OpenWriters writers(model);
  std::mt19937_64 random(1);
  for (int step = 0; step < 5000; ++step) {
    const TxnId id{1 + random() % 4 + random() % 4 * 256};
    if (random() % 8 == 0) {
      writers.remove(id);
      model.erase(id);
    } else {
      const tree::VersionPageNumber page = random() % 100;
      writers.note(id, page, step);
      VersionSpan& span = model.try_emplace(id, VersionSpan{page, page}).first->second;
      span = {std::min(span.first, page), std::max(span.last, page), span.undo_log_bytes + step};
    }
    ASSERT_EQ(ReplayState{.writers = writers.all()}.encode(),
              ReplayState{.writers = model}.encode());
  }
}

}  // namespace
}  // namespace baton::txn
