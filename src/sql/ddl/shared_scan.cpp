#include "sql/ddl/shared_scan.h"

#include <algorithm>

#include "runtime/idle_workers.h"
#include "sql/exec/crew.h"

namespace baton::sql::ddl {
namespace {

constexpr std::size_t kMostPieces = 8;
constexpr double kLeastRowsInPiece = 20'000;
constexpr std::size_t kWorkspaceForEach = 4 << 20;

}  // namespace

SharedScan::SharedScan(const Edit& edit, const txn::View& view, const Table& table, bool shared) {
  const auto pieces = std::min<std::size_t>(
      {shared ? kMostPieces : 1, runtime::worker_count(),
       edit.context().workspace.memory_bytes() / kWorkspaceForEach,
       static_cast<std::size_t>(view.of(table.tree).estimate_entries() / kLeastRowsInPiece)});
  if (pieces > 1) {
    cuts_ = view.of(table.tree).cut_range({}, pieces);
  }
}

void SharedScan::run(absl::FunctionRef<void(std::size_t, const txn::KeyRange&)> work) const {
  if (cuts_.empty()) {
    return work(0, {});
  }
  exec::Crew(cuts_.size()).run(0, pieces(), [&](std::size_t piece) {
    work(piece,
         {piece > 0 ? cuts_[piece - 1] : std::string_view(),
          piece < cuts_.size() ? std::optional<std::string_view>(cuts_[piece]) : std::nullopt});
    return true;
  });
}

}  // namespace baton::sql::ddl
