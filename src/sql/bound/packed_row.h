// The value of Scan::row: a copy of the row's whole entry, after its table's OID.
#pragma once

#include <cstdint>
#include <optional>

#include "base/arena.h"
#include "base/bytes.h"
#include "txn/types.h"
#include "types/ordering.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::sql::bound {

// In the key's length. The value then ends with what hash_of_row() gives.
inline constexpr std::uint16_t kRowEndsWithHash = 0x8000;

// A row with values apart needs a `hash` if the statement hashes rows: that of the same row with
// those values in it. Its own bytes change when they move, and do not when they change.
inline types::Value pack_entry(types::Oid table, const txn::Entry& entry, Arena& arena,
                               std::optional<std::uint64_t> hash = std::nullopt) {
  const std::size_t bytes = sizeof(table) + sizeof(std::uint16_t) + entry.key.size() +
                            entry.value.size() + (hash ? sizeof(*hash) : 0);
  char* packed = arena.allocate(bytes);
  store(packed, table);
  store<std::uint16_t>(packed + sizeof(table), entry.key.size() | (hash ? kRowEndsWithHash : 0));
  char* key = packed + sizeof(table) + sizeof(std::uint16_t);
  entry.value.copy(key + entry.key.copy(key, entry.key.size()), entry.value.size());
  if (hash) {
    store(packed + bytes - sizeof(*hash), *hash);
  }
  return types::Value::of_bytes({packed, bytes});
}

// It points into the value.
inline txn::Entry unpack_entry(types::Value row) {
  ByteReader in(row.as_bytes().substr(sizeof(types::Oid)));
  const auto head = in.fixed<std::uint16_t>();
  const std::string_view key = in.bytes(head & (kRowEndsWithHash - 1));
  return {key, in.bytes(in.remaining() - (head < kRowEndsWithHash ? 0 : sizeof(std::uint64_t)))};
}

// Of its table, key and values, wherever those are kept.
inline std::uint64_t hash_of_row(types::Value row) {
  const std::string_view bytes = row.as_bytes();
  return load<std::uint16_t>(bytes.data() + sizeof(types::Oid)) < kRowEndsWithHash
             ? types::hash_bytes(bytes)
             : load<std::uint64_t>(bytes.end() - sizeof(std::uint64_t));
}

}  // namespace baton::sql::bound
