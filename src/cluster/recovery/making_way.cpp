#include "cluster/recovery/making_way.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "cluster/recovery/given_up.h"
#include "log/frame.h"

namespace baton::cluster {

Comparison compare_with_own_log(const StoreKeeper& keeper, std::span<const log::Mark> theirs) {
  return compare_marks(theirs, [&](Lsn position) {
    return keeper.store() != nullptr
               ? keeper.store()->log().mark_at(position).checksum
               : ShutFolder::checksum_at(keeper.storage_options().dir, position);
  });
}

DataFacts::Copy facts_for_copy(const StoreKeeper& keeper) {
  if (keeper.store() == nullptr) {
    return {.has_pages = false};  // None that could be read.
  }
  return {.oldest_log = keeper.store()->log().oldest(),
          .has_pages = keeper.storage_options().keeping != pages::Keeping::kNothing};
}

Verdict judge_data(const StoreKeeper& keeper, DataFacts facts) {
  facts.is_disowned = keeper.is_disowned();
  // Measuring a large folder would delay every failover.
  facts.lacks_room = keeper.storage_options().keeps_log && fate_of(facts).fate == Fate::kSetAside &&
                     !has_room_to_set_aside(keeper.storage_options().dir);
  return fate_of(facts);
}

void make_way_for_copy(StoreKeeper& keeper, const Verdict& verdict) {
  CHECK(verdict.allows_copy(), "a copy would erase data that must be kept");
  const pages::StorageOptions& folder = keeper.storage_options();
  keeper.close_for_new_data();
  if (!folder.keeps_log) {  // Its folder has nothing to keep.
    return;
  }
  if (verdict.fate == Fate::kSetAside) {
    spdlog::warn("the {} are kept in {}",
                 keeper.is_disowned() ? "rows that differed"
                 : verdict.has_parted ? "commits that baton recover gave up"
                                      : "rows that could not be compared with the cluster's",
                 set_aside(folder.dir, verdict.tip.epoch, verdict.tip.end).string());
    // Those are links to the same files, which a copy must not patch.
    const pages::Folder emptied(folder, pages::Folder::Purpose::kReplace);
  } else if (verdict.fate == Fate::kKeepLog) {
    try {
      spdlog::warn(
          "the log after {} could not be compared with the cluster's, and is kept in {}",
          log::format_position(verdict.from),
          set_log_aside(folder.dir, verdict.tip.epoch, verdict.from, verdict.tip.end).string());
    } catch (const std::exception& error) {
      throw runtime::NetworkError(
          fmt::format("this node cannot set its log aside: {}", error.what()));
    }
  }
}

}  // namespace baton::cluster
