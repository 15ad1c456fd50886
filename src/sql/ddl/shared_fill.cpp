#include "sql/ddl/shared_fill.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "base/cpu.h"
#include "base/short_bytes.h"
#include "runtime/idle_workers.h"
#include "sql/exec/crew.h"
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
    __builtin_prefetch(&bytes_[end_ + kBytesAhead], /*rw=*/1);
    end_ = put_part(entry.value, put_part(entry.key, &bytes_[end_])) - bytes_.get();
  }
  // It is empty again once this has given nothing.
  std::optional<txn::Entry> take() {
    if (next_ == end_) {
      next_ = end_ = 0;
      return std::nullopt;
    }
    __builtin_prefetch(&bytes_[next_ + kBytesAhead]);
    return txn::Entry{take_part(), take_part()};
  }

 private:
  using Length = std::uint16_t;
  static constexpr std::size_t kBytesAhead = 1024;  // They are in another core's cache.
  static constexpr std::size_t kMostEntryBytes =
      2 * sizeof(Length) + txn::kMaxKeyBytes + txn::kMaxValueBytes;

  static char* put_part(std::string_view part, char* to) {
    store<Length>(to, part.size());
    return copy_few(part, to + sizeof(Length));
  }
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

TreeId build_tree_shared(const Edit& edit, absl::FunctionRef<std::span<const txn::Entry>()> next) {
  exec::Reservation memory(edit.context().workspace);
  txn::TreeBuild build(edit.transaction(), {});
  build.keep_packed();
  std::span<const txn::Entry> waiting;
  if (runtime::worker_count() < 2 ||
      !memory.allows(2 * kRangesFilledTogether * kBytesInFilledRange)) {
    build.fill(0, [&]() -> std::optional<txn::Entry> {
      const auto some = waiting.empty() ? next() : waiting;
      if (some.empty()) {
        return std::nullopt;
      }
      waiting = some.subspan(1);
      return some.front();
    });
    return build.finish();
  }
  std::vector<HeldRange> ring(2 * kRangesFilledTogether);
  std::size_t read = 0;
  std::vector<std::string> new_cuts;
  waiting = next();
  const auto read_on = [&] {
    for (const std::size_t end = read + kRangesFilledTogether; !waiting.empty() && read < end;
         ++read) {
      for (HeldRange& range = ring[read % ring.size()]; !waiting.empty() && !range.is_full();) {
        range.add(waiting.front());
        waiting = waiting.size() > 1 ? waiting.subspan(1) : next();
      }
      if (!waiting.empty()) {
        new_cuts.emplace_back(waiting.front().key);
      }
    }
  };
  exec::Crew crew(kRangesFilledTogether);
  for (std::size_t filled = 0; !waiting.empty() || filled < read;) {
    for (std::string& cut : std::exchange(new_cuts, {})) {
      build.add_cut(std::move(cut));
    }
    const std::size_t first = std::exchange(filled, read);
    crew.run(0, 1 + filled - first, [&](std::size_t piece) {
      const std::size_t range = first + piece - 1;
      piece == 0 ? read_on()
                 : build.fill(range, [&held = ring[range % ring.size()]] { return held.take(); });
      return true;
    });
  }
  return build.finish();
}

}  // namespace baton::sql::ddl
