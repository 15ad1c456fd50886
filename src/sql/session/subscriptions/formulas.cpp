#include "sql/session/subscriptions/formulas.h"

#include "catalog/misfit_index.h"
#include "sql/bind/shown_expression.h"
#include "sql/ddl/source_changes.h"

namespace baton::sql::subscriptions {

bool is_same_formula(const std::string& theirs, const catalog::Column& column,
                     const catalog::Table& table, const catalog::Catalog& catalog) try {
  const auto [sql, digest] = catalog::split_digest(theirs);
  return is_same_expression(with_literals_type(sql, column.type),
                            with_literals_type(column.generated_sql, column.type), table,
                            catalog) &&
         catalog::split_digest(ddl::published_formula(catalog, table, column)).digest == digest;
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return false;
}

std::string generated_otherwise(const std::string& column, const std::string& theirs) {
  const auto [sql, digest] = catalog::split_digest(theirs);
  return fmt::format(R"(column "{}" is generated as {} there, and not so here{})", column, sql,
                     digest.empty() ? "" : ", or by functions that are defined otherwise");
}

PublishersFormulas::PublishersFormulas(stream::Publisher& publisher,
                                       const catalog::Catalog& catalog,
                                       const std::vector<catalog::Oid>& tables)
    : catalog_(catalog) {
  std::vector<std::string> names;
  names.reserve(tables.size());
  for (const catalog::Oid table : tables) {
    names.push_back(catalog.table(table).name);
  }
  formulas_ = stream::read_formulas(publisher, names);
}

const std::string* PublishersFormulas::find(const catalog::Table& table,
                                            const std::string& column) const {
  const auto found = formulas_.find({catalog_.schema_name(table.schema), table.name, column});
  return found != formulas_.end() ? &found->second : nullptr;
}

std::string PublishersFormulas::find_doubt(const catalog::Table& table,
                                           const stream::TableSource& sent) const {
  for (const catalog::ColumnPosition position : table.live_columns()) {
    const catalog::Column& column = table.columns[position];
    const std::string* theirs = find(table, column.name);
    if (theirs != nullptr &&
        (column.is_generated() ? !is_same_formula(*theirs, column, table, catalog_)
                               : !sent.is_fed(position))) {
      return generated_otherwise(column.name, *theirs);
    }
  }
  return {};
}

}  // namespace baton::sql::subscriptions
