#include "sql/session/subscriptions/column_sources.h"

#include "base/check.h"
#include "catalog/partitions.h"
#include "sql/ddl/table_data.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/formulas.h"
#include "types/cast.h"
#include "types/likeness.h"

namespace baton::sql::subscriptions {
namespace {

using catalog::SourceChange;

// What follows the marker's way, in a value of Fingerprint::added_columns that has that way.
std::optional<std::string> given_as(std::string_view way, const std::optional<std::string>& text) {
  const std::string start = '\0' + std::string(way);
  return text && text->starts_with(start) ? std::optional(text->substr(start.size()))
                                          : std::nullopt;
}

bool is_packed_form_of(const std::optional<std::string>& text, std::string_view packed,
                       types::Type type, types::Context context) try {
  Arena arena;
  context.arena = &arena;
  ByteReader in(packed);
  if (const std::optional<std::string> digest = given_as(SourceChange::kAsDigest, text)) {
    const types::Value value = types::unpack_value(in);
    return !value.is_null() &&
           SourceChange::digest_of(types::to_text(value, type.id, context)) == *digest;
  }
  return types::are_alike(types::unpack_value(in),
                          text ? types::from_text(*text, type, context) : types::Value::null(),
                          type.id, context);
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("22")) {
    throw;
  }
  return false;
}

}  // namespace

std::map<catalog::ColumnPosition, std::string> find_usurpers(const catalog::Table& table,
                                                             const stream::TableSource& source) {
  std::map<catalog::ColumnPosition, std::string> usurpers;
  for (const catalog::ColumnPosition position : table.live_columns()) {
    if (const std::string& name = table.columns[position].name; source.feeds_another(table, name)) {
      usurpers[position] = name;
    }
  }
  return usurpers;
}

Fingerprint& ColumnSources::kept() const {
  CHECK(fingerprint_ != nullptr, "table {} has no fingerprint to judge its columns by", table_.oid);
  return *fingerprint_;
}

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
    if (const auto there = kept().look.columns.find(number); number > kept().last_known_column &&
                                                             there != kept().look.columns.end() &&
                                                             !there->second.is_generated) {
      judge_default(*position, there->second.in_old_rows);
    }
    source_.identify(table_, name, number);
  }
}

void ColumnSources::require_rest_computed(const stream::input::Relation& remote) {
  if (fingerprint_ == nullptr) {
    return;
  }
  std::erase_if(kept().generated_columns, [&](catalog::ColumnPosition position) {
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

void ColumnSources::note_defaults(const stream::input::Relation& remote,
                                  std::span<const types::Value> row) {
  constexpr std::size_t kEnoughToDiffer = 2;
  for (const catalog::ColumnPosition position : table_.live_columns()) {
    const catalog::Column& column = table_.columns[position];
    if (source_.is_fed(position) || column.is_generated() ||
        std::ranges::count(remote.columns, column.name, &stream::input::Relation::Column::name) !=
            0) {
      continue;
    }
    const auto [noted, is_new] = kept().given_defaults.try_emplace(position);
    if (std::set<std::string>& given = noted->second;
        is_new || (!given.empty() && given.size() < kEnoughToDiffer)) {
      std::string packed;
      types::pack_value(row[position], packed);
      given.insert(std::move(packed));
    }
  }
}

void ColumnSources::follow_name(const stream::input::ColumnName& column) {
  if (!source_.rename(table_, column.old_name, column.name)) {
    throw name_was_taken(column.name);
  }
  if (fingerprint_ != nullptr) {
    if (auto added = kept().added_columns.extract(column.old_name)) {
      kept().added_columns[column.name] = std::move(added.mapped());
    }
    kept().awaited_columns.erase(column.old_name);
    if (!table_.find_column(column.name) && column.old_name.empty()) {
      kept().awaited_columns.insert(column.name);
    }
  }
}

void ColumnSources::follow_addition(const SourceChange& change) {
  std::optional<std::string>& in_old_rows = kept().added_columns[change.object] = std::nullopt;
  if (!change.old_label.empty()) {
    in_old_rows = change.old_label == SourceChange::kAsText
                      ? change.new_label
                      : '\0' + change.old_label + change.new_label;
  }
  match_new_columns(false);
}

void ColumnSources::follow_own_types() {
  for (const catalog::ColumnPosition position : table_.live_columns()) {
    const catalog::Column& column = table_.columns[position];
    const types::TypeId was = std::exchange(
        kept().own_types.try_emplace(position, column.type.id).first->second, column.type.id);
    const auto is_time = [](types::TypeId id) {
      return types::type_info(types::is_array(id) ? types::element_of(id) : id).category ==
             types::Category::kDateTime;
    };
    const auto depends_on_session = [](const types::CastStep& step) {
      return step.function->volatility != types::Volatility::kImmutable;
    };
    if (was != column.type.id && source_.is_fed(position) &&
        raw(std::max(was, column.type.id)) < catalog::kFirstUserOid &&
        (is_time(was) || is_time(column.type.id)) &&
        std::ranges::any_of(types::find_cast(was, column.type.id, types::CastContext::kExplicit)
                                .value_or(types::CastPlan()),
                            depends_on_session)) {
      kept().unprove(fmt::format(R"(column "{}" has been converted here by a session's time zone)",
                                 column.name));
    }
  }
}

// What cannot be stored would be found again after each comparison.
void ColumnSources::follow_own_names() {
  if (!stream::can_store_standing(session_.env().transaction)) {
    return;
  }
  const auto before = std::exchange(kept().usurpers, find_usurpers(table_, source_));
  for (const auto& [position, name] : kept().usurpers) {
    if (!before.contains(position) || before.at(position) != name) {
      kept().unprove(fmt::format(R"(another column has taken the name "{}" here)", name));
    }
  }
}

void ColumnSources::match_new_columns(bool goes_by_number) {
  std::erase_if(kept().added_columns, [&](const auto& added) {
    const auto position = table_.find_column(added.first);
    if (position) {
      judge_default(*position, added.second);
    }
    return position.has_value();
  });
  std::erase_if(kept().awaited_columns, [&](const std::string& name) {
    source_.feed(table_, name);
    return table_.find_column(name).has_value();
  });
  for (const auto& [number, column] : kept().look.columns) {
    if (const auto position = table_.find_column(column.name);
        goes_by_number && position && column.is_listed && source_.number_at(*position) == 0 &&
        !source_.has_number(number)) {
      admit(column.name, number, true);
    }
  }
}

void ColumnSources::require_same_numbers() const {
  for (const auto& [number, column] : kept().look.columns) {
    const auto position = table_.find_column(column.name);
    const auto was = kept().window.columns_before.find(number);
    const bool has_new_name =
        was == kept().window.columns_before.end() || was->second.name != column.name;
    if (has_new_name && position && source_.number_at(*position) != 0 &&
        source_.number_at(*position) != number) {
      throw name_was_taken(column.name);
    }
  }
}

// Rows that lack the column have the shape's value, or NULL, whatever has been stored in them
// since. If none can lack it, they were written anew, with values that the shape does not tell.
void ColumnSources::judge_default(catalog::ColumnPosition position,
                                  const std::optional<std::string>& in_old_rows) {
  const catalog::Column& column = table_.columns[position];
  auto given = kept().given_defaults.extract(position);
  bool is_known = !given || !given.mapped().empty();
  std::set<std::string> ours = given ? std::move(given.mapped()) : std::set<std::string>();
  if (const std::optional<std::string> formula = given_as(SourceChange::kAsFormula, in_old_rows)) {
    if (!is_same_formula(*formula, column, table_, catalog_)) {
      throw Doubt(generated_otherwise(column.name, *formula));
    }
    return;
  }
  session_.begin();
  const ddl::Context context = ddl_context(session_.env());
  ddl::Edit edit(context);
  bool has_rows = false;
  for (const catalog::Table* part : catalog::family_of(catalog_, table_)) {
    const catalog::CatalogPtr newest = edit.catalog();
    const catalog::Table* now = newest->find_table(part->oid);
    if (part->partitioning || now == nullptr || !now->find_column(column.name) ||
        !ddl::has_rows(edit, part->oid)) {
      continue;
    }
    has_rows = true;
    const catalog::Column& own = now->columns[now->find_column(column.name).value()];
    is_known &= own.missing_value || own.added_in != 0;
    std::string null;
    types::pack_value(types::Value::null(), null);
    ours.insert(own.missing_value.value_or(null));
  }
  if (has_rows && column.is_generated()) {
    throw Doubt(fmt::format(R"(new column "{}" is generated here, and not there)", column.name));
  }
  bool is_same = true;
  session_.work_on(table_.oid, [&] {
    is_same = !has_rows || (is_known && std::ranges::all_of(ours, [&](const std::string& packed) {
                              return is_packed_form_of(in_old_rows, packed, column.type,
                                                       types::as_in_a_stream(session_.parsing()));
                            }));
  });
  if (!is_same) {
    kept().unprove(
        fmt::format(R"(its old rows may have got another default for "{}" there)", column.name));
  }
}

}  // namespace baton::sql::subscriptions
