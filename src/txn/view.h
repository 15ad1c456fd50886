// The only way to read data. A view holds a pin, so cleanup keeps whatever it can see. If the pin
// is revoked, reads throw 40001. A view must not outlive its transaction.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/arena.h"
#include "txn/types.h"

namespace baton::txn {

class [[nodiscard]] View {
 public:
  View(View&&) noexcept;
  ~View();

  Lsn position() const;

  // The position of the last commit in this view that wrote to kCatalogTree. Views with the same
  // schema version see the same catalog, apart from their own transaction's changes.
  Lsn schema_version() const;

  bool read(TreeId tree, std::string_view key, std::string& value) const;

  // Looks up many keys, overlapping their cache misses. Values are copied into the arena.
  void read_many(TreeId tree, std::span<const std::string_view> keys, Arena& arena,
                 std::span<std::optional<std::string_view>> values) const;

  // About how many entries the range holds, from a few page reads. For planning.
  double estimate_entries(TreeId tree, const KeyRange& range) const;

  // Whether a read has passed over a version by another transaction that this view does not see.
  bool met_newer_version() const;
};

}  // namespace baton::txn
