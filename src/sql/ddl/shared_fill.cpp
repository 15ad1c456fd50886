#include "sql/ddl/shared_fill.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "base/cpu.h"
#include "runtime/idle_workers.h"
#include "sql/exec/crew.h"
#include "tree/node.h"
#include "txn/tree_build.h"

namespace baton::sql::ddl {
namespace {

// Each range ends with a leaf that is not full.
constexpr std::size_t kBytesInFilledRange = 512 << 10;
constexpr std::size_t kRangesFilledTogether = 8;

class alignas(kCacheLineBytes) HeldRange {
 public:
  bool is_full() const { return end_ >= kBytesInFilledRange; }
  void add(const txn::Entry& entry) {
    if (!bytes_) {
      bytes_ = std::make_unique_for_overwrite<char[]>(kBytesInFilledRange + kMostEntryBytes);
    }
    CHECK(entry.key.size() <= txn::kMaxKeyBytes && entry.value.size() <= txn::kMaxValueBytes,
          "an entry is too large for a tree");
    for (const std::string_view part : {entry.key, entry.value}) {
      store<Length>(&bytes_[end_], part.size());
      end_ = tree::copy_bytes(part, &bytes_[end_ + sizeof(Length)]) - bytes_.get();
    }
  }
  // It is empty again once this has given nothing.
  std::optional<txn::Entry> take() {
    if (next_ == end_) {
      next_ = end_ = 0;
      return std::nullopt;
    }
    return txn::Entry{take_part(), take_part()};
  }

 private:
  using Length = std::uint16_t;
  static constexpr std::size_t kMostEntryBytes =
      2 * sizeof(Length) + txn::kMaxKeyBytes + txn::kMaxValueBytes;

  std::string_view take_part() {
    const std::string_view part(&bytes_[next_ + sizeof(Length)], load<Length>(&bytes_[next_]));
    next_ += sizeof(Length) + part.size();
    return part;
  }

  std::unique_ptr<char[]> bytes_;
  std::size_t next_ = 0;
  std::size_t end_ = 0;
};

}  // namespace

TreeId build_tree_shared(const Edit& edit, absl::FunctionRef<std::optional<txn::Entry>()> next) {
  exec::Reservation memory(edit.context().workspace);
  if (runtime::worker_count() < 2 ||
      !memory.allows(2 * kRangesFilledTogether * kBytesInFilledRange)) {
    return edit.transaction().build_tree(next);
  }
  txn::TreeBuild build(edit.transaction(), {});
  std::vector<HeldRange> ring(2 * kRangesFilledTogether);
  std::size_t read = 0;
  std::vector<std::string> new_cuts;
  std::optional<txn::Entry> entry = next();
  const auto read_on = [&] {
    for (const std::size_t end = read + kRangesFilledTogether; entry && read < end; ++read) {
      for (HeldRange& range = ring[read % ring.size()]; entry && !range.is_full(); entry = next()) {
        range.add(*entry);
      }
      if (entry) {
        new_cuts.emplace_back(entry->key);
      }
    }
  };
  exec::Crew crew(kRangesFilledTogether);
  for (std::size_t filled = 0; entry || filled < read;) {
    for (std::string& cut : std::exchange(new_cuts, {})) {
      build.add_cut(std::move(cut));
    }
    const std::size_t first = std::exchange(filled, read);
    crew.run(0, 1 + filled - first, [&](std::size_t piece) {
      const std::size_t range = first + piece - 1;
      piece == 0 ? read_on() : build.fill(range, [&] { return ring[range % ring.size()].take(); });
      return true;
    });
  }
  return build.finish();
}

}  // namespace baton::sql::ddl
