// Prints shapes as the SQL that would make them again, in the form that PostgreSQL's pg_get_*
// functions use. Tools parse this text. A relation is named with its schema unless the search path
// finds it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "sql/system/constraint_list.h"
#include "types/context.h"

namespace baton::sql::system {

// An index's parts and then its INCLUDE columns, which is how clients number them.
std::vector<catalog::IndexPart> listed_parts(catalog::Relation index);
// As pg_index.indexprs has them.
std::string index_expressions(const catalog::Index& index);

// What pg_class.relpartbound holds, which is empty for any other table than a partition. It has the
// bound as text, for when the partition has come to have another.
std::string bound_mark(const catalog::Table& table, const catalog::Catalog& catalog,
                       types::Host* host);
// Nothing for any other text.
std::optional<std::string> marked_bound(std::string_view mark, const catalog::Catalog& catalog,
                                        const types::Context& printing);

class Definitions {
 public:
  // `pretty` leaves out most of an expression's parentheses. Without it, an index's table always
  // has its schema.
  Definitions(const catalog::Catalog& catalog, catalog::SearchPath path, bool pretty = false)
      : catalog_(catalog), path_(path), pretty_(pretty) {}

  // `table` has the columns that it reads, if any.
  std::string expression(std::string_view sql, const catalog::Table* table) const;
  // As it was written, but for names.
  std::string trigger_condition(std::string_view sql) const;
  std::string index(catalog::Relation index) const;
  std::string index_part(const catalog::Table& table, const catalog::IndexPart& part) const;
  std::string constraint(const Constraint& constraint) const;
  std::string view(const catalog::Table& view) const;
  std::string partition_bound(const catalog::Table& partition,
                              const types::Context& printing) const;
  // Nothing if any row may be in it.
  std::optional<std::string> partition_constraint(const catalog::Table& partition,
                                                  const types::Context& printing) const;
  std::string qualified_name(const catalog::Table& table) const;

 private:
  std::string foreign_key(const catalog::ForeignKey& key) const;

  const catalog::Catalog& catalog_;
  catalog::SearchPath path_;
  bool pretty_;
};

}  // namespace baton::sql::system
