#include "catalog/index_entries.h"

#include "base/check.h"
#include "base/short_bytes.h"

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
  CHECK(!is_inverted_, "a row can have many entries in index {}", index_.oid);
  if (predicate_ && !predicate_->evaluate(row, arena).is_true()) {
    return std::nullopt;
  }
  txn::Entry entry = builder_.build(parts_of(row, arena), row_key, buffer);
  if (index_.stores_included) [[unlikely]] {
    entry = add_included(index_, row, entry, buffer);
  }
  return txn::Entry{by_words(entry.key), by_words(entry.value)};
}

types::Tokens IndexEntries::tokens_of(std::span<const types::Value> row, Arena& arena) {
  types::Tokens all;
  if (predicate_ && !predicate_->evaluate(row, arena).is_true()) {
    return all;
  }
  for (std::size_t i = 0; const types::Value value : parts_of(row, arena)) {
    for (const std::uint64_t token :
         types::tokens_of(index_.parts[i].tokens, value, index_.parts[i].type.id)) {
      all.push_back(token_in_part(token, i));
    }
    ++i;
  }
  return types::distinct_tokens(std::move(all));
}

txn::Entry IndexEntries::entry_of(std::uint64_t token, std::string_view row_key,
                                  std::string& buffer) {
  constexpr std::size_t kWorkInEntry = 1024;
  pace_.step(kWorkInEntry);
  return builder_.build(token, row_key, buffer);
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
