#include "catalog/index_entries.h"

namespace baton::catalog {

IndexEntries::IndexEntries(const Table& table, const Index& index, ExpressionCompiler& compiler)
    : index_(index), builder_(table, index), parts_(index.parts.size()) {
  if (index.is_partial()) {
    predicate_ = compiler.compile_for_index(table, index.predicate_sql, types::TypeId::kBool);
  }
  for (const IndexPart& part : index.parts) {
    expressions_.push_back(
        part.column ? nullptr : compiler.compile_for_index(table, part.expression_sql, part.type));
  }
}

std::optional<txn::Entry> IndexEntries::entry_of(std::span<const types::Value> row,
                                                 std::string_view row_key, Arena& arena,
                                                 std::string& buffer) {
  if (predicate_ && !predicate_->evaluate(row, arena).is_true()) {
    return std::nullopt;
  }
  return builder_.build(parts_of(row, arena), row_key, buffer);
}

std::span<const types::Value> IndexEntries::parts_of(std::span<const types::Value> row,
                                                     Arena& arena) {
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    parts_[i] =
        expressions_[i] ? expressions_[i]->evaluate(row, arena) : row[*index_.parts[i].column];
  }
  return parts_;
}

}  // namespace baton::catalog
