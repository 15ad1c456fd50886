#include "sql/session/old_releases/lost_uses.h"

#include <algorithm>

#include "catalog/misfit_index.h"
#include "sql/bind/definition.h"
#include "sql/bind/text_uses.h"
#include "sql/parse/parse.h"

namespace baton::sql::ddl {
namespace {

// Whether that changed them.
bool renew_uses(const std::string& query, std::vector<catalog::Dependency>& uses,
                const catalog::Catalog& catalog) try {
  if (query.empty()) {
    return false;
  }
  const types::Context any_session;
  const auto noted =
      std::exchange(uses, define_view(*parse_query(query), {catalog, {}, any_session}).uses);
  return !std::ranges::equal(noted, uses, [](const auto& a, const auto& b) {
    return a.relation == b.relation && a.columns == b.columns;
  });
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return false;  // A change has broken it already, and whoever reads it is told.
}

}  // namespace

std::optional<catalog::Table> with_all_uses(const catalog::Table& table,
                                            const catalog::Catalog& catalog) {
  constexpr std::uint32_t kFormatWithoutThem = 4;
  if (table.format > kFormatWithoutThem) {
    return std::nullopt;
  }
  catalog::Table mended = table;
  bool has_changed = false;
  for (const catalog::StoredText& text : catalog::stored_texts(mended)) {
    std::string sql = with_oids_for_names(text, table, catalog);
    has_changed |= sql != *text.sql;
    const_cast<std::string&>(*text.sql) = std::move(sql);
  }
  has_changed |=
      table.format == kFormatWithoutThem && renew_uses(mended.view_sql, mended.view_uses, catalog);
  for (catalog::Policy& policy : mended.row_security.policies) {
    for (catalog::RowTest* test : {&policy.of_old_rows, &policy.of_new_rows}) {
      has_changed |= renew_uses(test->query, test->uses, catalog);
    }
  }
  return has_changed ? std::optional(std::move(mended)) : std::nullopt;
}

}  // namespace baton::sql::ddl
