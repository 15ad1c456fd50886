#pragma once

#include <span>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// The shape of an index with these keys, with no name or tree yet.
Index define_index(Edit& edit, const Table& table, std::span<const ast::IndexKey> keys,
                   const ast::Names& included, const ast::ExprPtr& predicate,
                   bool inverted = false);

// The one that must be written to get such tokens. Empty if the type's default gives them.
std::string_view operator_class_for(types::TokenKind tokens);

void require_range_to_overlap(const Index& index);

// What a default name says of the keys, such as "a_b_lower".
std::string keys_name(std::span<const ast::IndexKey> keys, const ast::Names& included,
                      const catalog::Catalog& catalog);

// Brings every index's parts up to date with the column types and the primary key. The table has
// to be rewritten if that changed an encoding.
void refresh_index_parts(Edit& edit, Table& table);

// The statement's index with its name claimed, but no tree. Nothing if it is to be skipped.
std::optional<Index> plan_index(Edit& edit, const Table& table, const ast::CreateIndex& statement);

void create_index(Edit& edit, const ast::CreateIndex& statement);

}  // namespace baton::sql::ddl
