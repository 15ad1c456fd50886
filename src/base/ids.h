// Identifiers are distinct types, so passing a log position as a transaction fails to compile.
#pragma once

#include <cstdint>
#include <type_traits>

namespace baton {

// Never wraps, so < means "assigned earlier". Zero is no transaction.
enum class TxnId : std::uint64_t {};

// A byte offset in the log. A record's position is the offset just past its last byte.
enum class Lsn : std::uint64_t {};

enum class PageId : std::uint64_t {};

// A tree is named by its root page, which never moves. Zero is no tree.
enum class TreeId : std::uint64_t {};

// Counts the starts of a primary. Zero is before the first.
enum class Epoch : std::uint64_t {};

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
  requires std::is_enum_v<Id>
constexpr Id successor(Id id) {
  return static_cast<Id>(raw(id) + 1);
}

constexpr Lsn operator+(Lsn position, std::uint64_t bytes) { return Lsn{raw(position) + bytes}; }
constexpr std::uint64_t operator-(Lsn later, Lsn earlier) { return raw(later) - raw(earlier); }

}  // namespace baton
