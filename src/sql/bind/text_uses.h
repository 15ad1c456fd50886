// What a stored text takes from the row types of relations. The text names routines and types by
// OID, but fields by name or place, so only binding it tells. Nothing of this is stored.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "catalog/catalog.h"
#include "catalog/stored_texts.h"

namespace baton::sql {

struct FieldUses {
  std::set<catalog::ColumnPosition> read;
  bool fills_all = false;  // It makes such a row from values in order.
};
using TextUses = std::map<catalog::Oid, FieldUses>;  // By relation.

// `holder` is the table that has the text, or an empty one. Nothing if the text cannot be bound.
std::optional<TextUses> uses_of(const catalog::StoredText& text, const catalog::Table& holder,
                                const catalog::Catalog& catalog);

// Releases before 0.3.0 stored the roles and schemas in literals by name.
std::string with_oids_for_names(const catalog::StoredText& text, const catalog::Table& holder,
                                const catalog::Catalog& catalog);

}  // namespace baton::sql
