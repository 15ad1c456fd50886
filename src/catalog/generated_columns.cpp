#include "catalog/generated_columns.h"

#include "catalog/change_format.h"
#include "catalog/misfit_index.h"

namespace baton::catalog {

std::vector<ColumnPosition> with_generated(const Table& table, Columns assigned) {
  std::vector<ColumnPosition> all(assigned.begin(), assigned.end());
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    if (overlap(table.columns[position].generated_uses, assigned) && !contains(all, position)) {
      all.push_back(position);
    }
  }
  return all;
}

std::vector<ColumnPosition> published_columns(const Table& table) {
  const Index* index = identity_index(table);
  std::vector<ColumnPosition> columns = table.live_columns();
  std::erase_if(columns, [&](ColumnPosition column) {
    return table.columns[column].is_generated() && !(index && contains(index->uses, column));
  });
  return columns;
}

GeneratedColumns::GeneratedColumns(const Table& table, ExpressionCompiler& compiler) {
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    if (const Column& column = table.columns[position]; column.is_generated()) {
      positions_.push_back(position);
      columns_.push_back({compiler.compile(table, column.generated_sql, column.type)});
    }
  }
}

void GeneratedColumns::compute(Columns wanted, std::span<types::Value> row, Arena& arena,
                               bool null_on_failure) {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    Generated& column = columns_[i];
    column.computed = contains(wanted, positions_[i]);
    if (!column.computed) {
      continue;
    }
    try {
      column.value = column.expression->evaluate(row, arena);
    } catch (const SqlError& error) {
      if (!null_on_failure || !is_about_data(error)) {
        throw;
      }
      column.value = types::Value::null();
    }
    row[positions_[i]] = column.value;
  }
}

void GeneratedColumns::copy_last_values(std::span<types::Value> row) {
  if (!empty()) {
    copies_ = std::make_unique<Arena>();
  }
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    row[positions_[i]] = columns_[i].value.copy_to(*copies_);
  }
}

const types::Value* GeneratedColumns::last_value(ColumnPosition column) const {
  const std::size_t i = std::ranges::find(positions_, column) - positions_.begin();
  return i < columns_.size() && columns_[i].computed ? &columns_[i].value : nullptr;
}

}  // namespace baton::catalog
