// What pg_logical_emit_message logs, among a transaction's changes (catalog/change_format.h).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"

namespace baton::stream {

struct LogicalMessage {
  static constexpr std::uint8_t kKind = 16;  // In the place of a catalog::ChangeKind.

  // After the kind has been read.
  static LogicalMessage decode(ByteReader& in) {
    return {in.varint<bool>(), in.varint<Lsn>(), in.sized(), in.rest()};
  }
  std::string encode() const {
    std::string change;
    ByteWriter(change)
        .fixed(kKind)
        .varint(transactional)
        .varint(position)
        .sized(prefix)
        .bytes(content);
    return change;
  }

  // If not, it has a transaction to itself, and goes by the position of that commit.
  bool transactional;
  Lsn position;
  std::string_view prefix;
  std::string_view content;
};

}  // namespace baton::stream
