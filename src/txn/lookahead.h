// Decodes records for replay a little before their turn, and fetches what they will change.
//
// Replay's time goes to cache misses. A leaf's entry is three dependent loads away (the pool's
// table, the page's slots, the cell), so each load is started several records before the next needs
// it. Most records for a page that is on disk are queued beside it. The pages that the others need
// are read together, first.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "log/record.h"
#include "tree/forest.h"
#include "tree/inner_warmer.h"
#include "tree/write_record.h"

namespace baton::txn {

class Lookahead {
 public:
  explicit Lookahead(tree::Forest& forest) : forest_(forest), warmer_(forest.pool) {}

  // The records must stay valid until the next call.
  void start(std::span<const log::Record> records);
  // Call for each record in order. If it is a write, returns it decoded.
  const tree::WriteRecord& advance_to(std::size_t index);

 private:
  static constexpr std::size_t kStageRecords = 12;
  static constexpr std::size_t kDecodedRecords = 32;
  static_assert(kDecodedRecords > 2 * kStageRecords);

  tree::WriteRecord& decoded(std::size_t index) { return decoded_[index % kDecodedRecords]; }
  void decode(std::size_t index);
  void fetch_entry(std::size_t index);
  void fetch_pages();

  tree::Forest& forest_;
  tree::InnerWarmer warmer_;
  std::span<const log::Record> records_;
  std::array<tree::WriteRecord, kDecodedRecords> decoded_{};
  std::array<std::string, kDecodedRecords> buffers_;
};

}  // namespace baton::txn
