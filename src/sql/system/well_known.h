// The OIDs and codes that PostgreSQL gives its built-in objects, which clients have compiled in.
#pragma once

#include "catalog/shape.h"

namespace baton::sql::system {

inline constexpr types::Oid kDefaultTablespace = 1663;
inline constexpr types::Oid kHeapMethod = 2;
inline constexpr types::Oid kBtreeMethod = 403;
inline constexpr types::Oid kGistMethod = 783;
inline constexpr types::Oid kGinMethod = 2742;
inline constexpr types::Oid kExtensionTable = 3079;
inline constexpr types::Oid kDefaultCollation = 100;
inline constexpr types::Oid kCCollation = 950;
inline constexpr types::Oid kArrayInFunction = 750;
inline constexpr int kUtf8Encoding = 6;

inline constexpr types::Oid kTypeTable = 1247;
inline constexpr types::Oid kRoutineTable = 1255;
inline constexpr types::Oid kTriggerTable = 2620;
inline constexpr types::Oid kClassTable = 1259;
inline constexpr types::Oid kDefaultTable = 2604;
inline constexpr types::Oid kConstraintTable = 2606;
inline constexpr types::Oid kNamespaceTable = 2615;
inline constexpr types::Oid kRuleTable = 2618;

inline bool has_row_type(const catalog::Table& table) {
  return table.kind != catalog::TableKind::kSequence && table.kind != catalog::TableKind::kSystem;
}

inline types::Oid collation_of(types::TypeId type) {
  if (type == types::TypeId::kName) {
    return kCCollation;
  }
  return types::is_collatable(type) ? kDefaultCollation : 0;
}

inline bool is_passed_by_value(const types::TypeInfo& type) {
  return type.length > 0 && type.length <= 8;
}

// Plain, or extended for a type whose values may be moved out of their row.
inline char storage_letter(const types::TypeInfo& type) { return type.length > 0 ? 'p' : 'x'; }

}  // namespace baton::sql::system
