// Deletes many rows. Each goes at once, which locks it. Their index entries follow in key order.
#pragma once

#include <array>

#include "sql/exec/held_entries.h"

namespace baton::sql::exec {

class BulkErase final : public HeldEntries {
 public:
  BulkErase(catalog::TableWriter& writer, Workspace& workspace) : HeldEntries(writer, workspace) {}

  catalog::EntrySink* sink() { return this; }

 private:
  void add(std::size_t tree, const txn::Entry& entry) override {
    HeldEntries::add(tree, {entry.key, {}});
  }

  void write_some(const catalog::WriteContext& context, std::size_t tree,
                  std::span<const SortEntry> rising, std::size_t& done) override {
    constexpr std::size_t kKeysAtOnce = 256;
    std::array<std::string_view, kKeysAtOnce> keys;
    const std::size_t count = std::min(kKeysAtOnce, rising.size() - done);
    std::ranges::transform(rising.subspan(done, count), keys.begin(), &SortEntry::key);
    writer_.erase_entries(context, tree, std::span(keys).first(count));
    done += count;
  }
};

}  // namespace baton::sql::exec
