// Decodes records for replay a little before their turn, and fetches what they will change.
//
// Replay's time goes to cache misses. A leaf's entry is four dependent loads away (the pool's
// table, the frame, the page's slots, the cell), so each load is started several records before the
// next needs it. Most records for a page that is on disk are queued beside it. The pages that the
// others need are read together, first.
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
  static constexpr std::size_t kStageRecords = 7;
  static constexpr std::size_t kStages = 4;
  static constexpr std::size_t kDecodedRecords = 32;
  static_assert(kDecodedRecords > kStages * kStageRecords);

  tree::WriteRecord& decoded(std::size_t index) { return decoded_[index % kDecodedRecords]; }
  // Null unless that record is a write, which has been decoded and may have to be applied.
  const tree::WriteRecord* write_at(std::size_t index);
  // Decodes that record, and takes some of the earlier ones a stage further.
  void take_in(std::size_t index);
  void fetch_version(const tree::WriteRecord& write);
  void fetch_entry(const tree::WriteRecord& write);
  void fetch_pages();

  tree::Forest& forest_;
  tree::InnerWarmer warmer_;
  std::span<const log::Record> records_;
  std::array<tree::WriteRecord, kDecodedRecords> decoded_{};
  std::array<std::string, kDecodedRecords> buffers_;
  std::array<PageId, kDecodedRecords> row_pages_{};  // Of the row cache, for those that it forgets.
};

}  // namespace baton::txn
