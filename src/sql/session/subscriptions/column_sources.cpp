#include "sql/session/subscriptions/column_sources.h"

#include "base/check.h"
#include "catalog/domains.h"
#include "catalog/partitions.h"
#include "sql/ddl/table_data.h"
#include "sql/session/commands/commands.h"
#include "types/likeness.h"

namespace baton::sql::subscriptions {
namespace {

// Where no value is kept for them, the rows were written anew with the default, if it has one.
bool old_rows_have(const std::string& text, const catalog::Column& column,
                   const catalog::Catalog& catalog, types::Context context) try {
  if (!column.missing_value) {
    return column.is_generated() || !catalog::default_of(column, catalog).empty();
  }
  Arena arena;
  context.arena = &arena;
  ByteReader packed(*column.missing_value);
  return types::are_alike(types::unpack_value(packed), types::from_text(text, column.type, context),
                          column.type.id, context);
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("22")) {
    throw;
  }
  return false;
}

}  // namespace

SqlError ColumnSources::name_was_taken(const std::string& column) const {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  R"(on the publisher, another column of "{}.{}" has taken the name "{}")",
                  catalog_.schema_name(table_.schema), table_.name, column)
      .with_hint("Drop or rename the column here as was done there, and add the new one.");
}

void ColumnSources::admit(const std::string& name, std::uint16_t number, bool goes_by_number) {
  const std::optional<catalog::ColumnPosition> position = table_.find_column(name);
  if (!position) {
    return;
  }
  const std::uint16_t known = source_.number_at(*position);
  if (number != 0 && known != 0 && known != number) {
    throw name_was_taken(name);
  }
  if (goes_by_number ? number != 0 && known == 0 && source_.has_number(number)
                     : source_.feeds_another(table_, name)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(another column of "{}.{}" has taken the name "{}" here, and a change is )"
                   "still to the former",
                   catalog_.schema_name(table_.schema), table_.name, name)
        .with_hint("Give the former its name back until the subscription has caught up.");
  }
  source_.feed(table_, name);
  if (number != 0 && known == 0) {
    require_same_default(*position, number);
    source_.identify(table_, name, number);
  }
}

void ColumnSources::require_rest_computed(const stream::input::Relation& remote) {
  if (fingerprint_ == nullptr) {
    return;
  }
  std::erase_if(fingerprint_->generated_columns, [&](catalog::ColumnPosition position) {
    const catalog::Column& column = table_.columns[position];
    if (!column.dropped && !column.is_generated() && source_.is_fed(position) &&
        std::ranges::count(remote.columns, column.name, &stream::input::Relation::Column::name) ==
            0) {
      throw Doubt(
          fmt::format(R"(a change lacks "{}", which is no longer generated here)", column.name));
    }
    return column.dropped || !column.is_generated();
  });
}

void ColumnSources::follow_name(const stream::input::ColumnName& column) {
  if (!source_.rename(table_, column.old_name, column.name)) {
    throw name_was_taken(column.name);
  }
  if (fingerprint_ != nullptr) {
    fingerprint_->awaited_columns.erase(column.old_name);
    if (!table_.find_column(column.name) && column.old_name.empty()) {
      fingerprint_->awaited_columns.insert(column.name);
    }
  }
}

void ColumnSources::match_new_columns(bool goes_by_number) {
  std::erase_if(fingerprint_->awaited_columns, [&](const std::string& name) {
    source_.feed(table_, name);
    return table_.find_column(name).has_value();
  });
  for (const auto& [number, column] : fingerprint_->look.columns) {
    if (const auto position = table_.find_column(column.name);
        goes_by_number && position && column.is_listed && source_.number_at(*position) == 0 &&
        !source_.has_number(number)) {
      admit(column.name, number, true);
    }
  }
}

void ColumnSources::require_same_numbers() const {
  CHECK(fingerprint_ != nullptr, "a window is closed for a table without a fingerprint");
  for (const auto& [number, column] : fingerprint_->look.columns) {
    const auto position = table_.find_column(column.name);
    const auto was = fingerprint_->window.columns_before.find(number);
    const bool has_new_name =
        was == fingerprint_->window.columns_before.end() || was->second.name != column.name;
    if (has_new_name && position && source_.number_at(*position) != 0 &&
        source_.number_at(*position) != number) {
      throw name_was_taken(column.name);
    }
  }
}

void ColumnSources::require_same_default(catalog::ColumnPosition position, std::uint16_t number) {
  const auto there = fingerprint_->look.columns.find(number);
  if (number <= fingerprint_->last_known_column || there == fingerprint_->look.columns.end() ||
      !there->second.in_old_rows) {
    return;
  }
  session_.begin();
  const ddl::Context context = ddl_context(session_.env());
  ddl::Edit edit(context);
  const std::string& name = table_.columns[position].name;
  for (const catalog::Table* part : catalog::family_of(catalog_, table_)) {
    if (part->partitioning || edit.catalog()->find_table(part->oid) == nullptr ||
        !ddl::has_rows(edit, part->oid)) {
      continue;
    }
    bool is_same = false;
    session_.work_on(table_.oid, [&] {
      is_same =
          old_rows_have(*there->second.in_old_rows, part->columns[part->find_column(name).value()],
                        catalog_, types::as_in_a_stream(session_.parsing()));
    });
    if (!is_same) {
      throw Doubt(fmt::format(R"(its old rows have got another default for "{}" there)", name));
    }
  }
}

}  // namespace baton::sql::subscriptions
