#include "sql/session/subscriptions/target_table.h"

#include <fmt/format.h>

#include "catalog/domains.h"
#include "sql/session/subscriptions/narrowing.h"
#include "types/likeness.h"
#include "types/record.h"
#include "types/utf8.h"

namespace baton::sql::subscriptions {

using catalog::ColumnPosition;
using stream::input::Cell;
using types::Value;

ColumnPosition find_replicated_column(const catalog::Catalog& catalog, const catalog::Table& table,
                                      std::string_view name) {
  const std::optional<ColumnPosition> position = table.find_column(name);
  if (!position) {
    throw SqlError(
        sqlstate::kObjectNotInPrerequisiteState,
        R"(logical replication target relation "{}.{}" is missing replicated column: "{}")",
        catalog.schema_name(table.schema), table.name, name)
        .with_hint("Add or rename the column here as was done there, with the same default.");
  }
  return *position;
}

SqlError is_generated_here(const catalog::Catalog& catalog, const catalog::Table& table,
                           std::string_view column) {
  return SqlError(
             sqlstate::kObjectNotInPrerequisiteState,
             R"(column "{}" of "{}.{}" is generated here, and cannot take the publisher's values)",
             column, catalog.schema_name(table.schema), table.name)
      .with_hint("Use ALTER COLUMN ... DROP EXPRESSION here.");
}

TargetTable::TargetTable(SubscriberSession& session, const catalog::CatalogPtr& catalog, Oid table,
                         const stream::input::Relation& relation)
    : env_(session.env()),
      catalog_(for_replica_writes(catalog, table)),
      table_(catalog_->table(table)),
      uses_(exec::Usage::uses_of(&env_.engine.usage, {table, catalog::kNoOid}, *catalog)),
      compiler_(*catalog_, env_.functions, exec::ShapeCompiler::RunAs::kCaller),
      parsing_(session.parsing()),
      row_(table_.columns.size()) {
  parsing_.arena = &arena_;
  for (const auto& [name, type, identifies, modifier] : relation.columns) {
    const ColumnPosition position = find_replicated_column(*catalog_, table_, name);
    if (std::ranges::count(sources_, position, &Source::position) != 0) {
      throw stream::input::violation("a column twice");
    }
    const types::TypeId own_type = table_.columns[position].type.id;
    const bool is_indexed = std::ranges::any_of(table_.indexes, [&](const catalog::Index& index) {
      return catalog::contains(index.uses, position);
    });
    sources_.push_back(
        {position, &types::codec_of(own_type), identifies,
         is_indexed && raw(own_type) < catalog::kFirstUserOid,
         type == raw(own_type) || std::min<Oid>(type, raw(own_type)) >= catalog::kFirstUserOid,
         types::TypeId{type},
         may_narrow(table_.columns[position].type, {types::TypeId{type}, modifier})});
    if (identifies) {
      identity_.push_back(position);
    }
    if (table_.columns[position].is_generated()) {
      generated_cells_.push_back(sources_.size() - 1);
    } else {
      sent_.push_back(position);
    }
  }
  for (const ColumnPosition position : table_.live_columns()) {
    const catalog::Column& column = table_.columns[position];
    if (catalog::contains(sent_, position) || column.is_generated()) {
      continue;
    }
    if (const std::string& sql = catalog::default_of(column, *catalog_);
        column.identity != catalog::Identity::kNone) {
      defaults_.emplace_back(position, nullptr);
    } else if (!sql.empty() || column.type.has_domain()) {
      defaults_.emplace_back(position,
                             compiler_.compile(table_, sql.empty() ? "NULL" : sql, column.type));
    }
  }
  for (const catalog::Table* member : catalog::family_of(*catalog_, table_)) {
    has_triggers_ |= !member->triggers.empty();
    for (const catalog::Index& index : member->indexes) {
      if (index.is_deferrable()) {
        deferrable_keys_.push_back(index.constraint_oid);
      }
    }
  }
  Positions compared = sent_;
  for (const std::size_t cell : generated_cells_) {
    compared.push_back(sources_[cell].position);
  }
  finder_.emplace(*catalog_, table_, compiler_, identity_, compared, relation.has_key);
  stored_.resize(compared.size());
}

Value TargetTable::parse(const Cell& cell, const Source& source) {
  if (cell.kind == Cell::kNull || cell.kind == Cell::kUnchanged) {
    return Value::null();
  }
  const catalog::Column& column = table_.columns[source.position];
  try {
    types::check_value_size(cell.bytes.size());
    if (cell.kind == Cell::kText) {
      types::check_utf8(cell.bytes);
      return source.codec->read_text(cell.bytes, column.type, parsing_);
    }
    if (!source.has_same_type) {
      throw SqlError(sqlstate::kDatatypeMismatch, "column \"{}\" has another type on the publisher",
                     column.name)
          .with_hint("Use binary = false.");
    }
    return source.codec->read_binary(cell.bytes, column.type, parsing_);
  } catch (SqlError& error) {
    error.context = fmt::format("column \"{}\"", column.name);
    throw;
  }
}

void TargetTable::parse(const stream::input::Cells& cells, bool Source::* only) {
  if (cells.size() != sources_.size()) [[unlikely]] {
    throw stream::input::violation("a row that does not fit its relation");
  }
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (only == nullptr || sources_[i].*only) {
      row_[sources_[i].position] = parse(cells[i], sources_[i]);
      if (sources_[i].may_narrow) [[unlikely]] {
        require_not_narrowed(cells[i], sources_[i]);
      }
    }
    if (only == nullptr && cells[i].kind != Cell::kUnchanged) {
      check_domain(sources_[i].position);
    }
  }
}

// A key counts too, since a rounded one could name another row.
void TargetTable::require_not_narrowed(const Cell& cell, const Source& source) {
  const Value value = row_[source.position];
  if (value.is_null()) {
    return;
  }
  const catalog::Column& column = table_.columns[source.position];
  const types::TypeId type = column.type.id;
  types::Context context = types::as_in_a_stream(parsing_);
  const std::string text(
      cell.kind == Cell::kText
          ? cell.bytes
          : types::to_text(source.codec->read_binary(cell.bytes, type, context), type, context));
  if (is_narrowed(text, value, type, source.their_type, context)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(column "{}" of "{}.{}" would round or cut the publisher's value)",
                   column.name, catalog_->schema_name(table_.schema), table_.name)
        .with_hint("Give it the type that it has there.");
  }
}

void TargetTable::check_domain(ColumnPosition position) {
  if (const catalog::Column& column = table_.columns[position];
      column.type.has_domain() && !column.is_generated()) {
    row_[position] = types::fit_domain(row_[position], column.type, parsing_);
  }
}

void TargetTable::fill_defaults() {
  for (const auto& [position, expression] : defaults_) {
    row_[position] = expression ? expression->evaluate(row_, arena_)
                                : Value::of_int(env_.catalogs.next_value(
                                      catalog_->table(table_.columns[position].identity_sequence)));
    check_domain(position);
  }
}

catalog::TableWriter& TargetTable::writer_for(const Positions& assigned) {
  constexpr std::size_t kMostWriters = 16;
  if (writers_.size() == kMostWriters && !writers_.contains(assigned)) {
    writers_.clear();
  }
  return writers_.try_emplace(assigned, *catalog_, table_, compiler_, assigned).first->second;
}

// A statement's rows come one by one, so a deferrable key can hold only at the transaction's end.
bool TargetTable::apply(const txn::View& view, const RowChange& change) {
  arena_.reset();
  for (const Oid key : deferrable_keys_) {
    env_.catalogs.deferred().set(key, true);
  }
  const catalog::WriteContext context{env_.catalogs, view, arena_, env_.functions};
  if (change.kind != catalog::kInsertChange) {
    return change_row(context, change);
  }
  if (std::ranges::count(change.new_row, Cell::kUnchanged, &Cell::kind) != 0) [[unlikely]] {
    throw stream::input::violation("a new row without one of its values");
  }
  parse(change.new_row);
  fill_defaults();
  catalog::TableWriter* writer = &writer_for({});
  writer->insert(context, row_);
  require_generated_as_sent(*writer, change);
  catalog::TableWriter::finish({&writer, 1}, context);
  uses_->add(exec::Usage::kInserted);
  return true;
}

bool TargetTable::change_row(const catalog::WriteContext& context, const RowChange& change) {
  if (identity_.empty() && !sources_.empty()) [[unlikely]] {
    throw stream::input::violation("a change to a table that has no replica identity");
  }
  parse(change.identity(), change.has_old_row ? &Source::identifies : nullptr);
  const auto [holder, is_ambiguous] = finder_->find(context, row_);
  if (holder == nullptr || is_ambiguous) {
    throw no_single_row(change, is_ambiguous);
  }
  const bool updates = change.kind == catalog::kUpdateChange;
  assigned_.clear();
  if (updates) {
    choose_assigned(context, *holder, change);
  }
  catalog::TableWriter* writer = &writer_for(assigned_);
  writer->turn_to(context, *holder);
  std::string newest;
  if ((updates ? writer->update(context, finder_->found(), values_, txn::Basis::kView, newest)
               : writer->erase(context, finder_->found(), txn::Basis::kView, newest)) !=
      txn::Outcome::kDone) {
    return false;
  }
  if (updates) {
    require_generated_as_sent(*writer, change);
  }
  catalog::TableWriter::finish({&writer, 1}, context);
  uses_->add(updates ? exec::Usage::kUpdated : exec::Usage::kDeleted);
  return true;
}

// A publisher sends the whole row. Assigning only what differs spares the other columns' indexes,
// checks and large values. A trigger's UPDATE OF goes by all that were sent, as in PostgreSQL.
void TargetTable::choose_assigned(const catalog::WriteContext& context,
                                  const catalog::Table& holder, const RowChange& change) {
  if (change.has_old_row) {
    parse(change.new_row);
  }
  const bool compares =
      !has_triggers_ && std::ranges::count(change.new_row, Cell::kUnchanged, &Cell::kind) == 0;
  if (compares || !generated_cells_.empty()) {
    finder_->read_found(context, holder, stored_.data());
  }
  if (compares) {
    for (std::size_t i = 0; i < sent_.size(); ++i) {
      if (!stored_[i].identical(row_[sent_[i]])) {
        assigned_.push_back(sent_[i]);
      }
    }
  }
  if (assigned_.empty()) {
    for (std::size_t i = 0; i < sources_.size(); ++i) {
      if (change.new_row[i].kind != Cell::kUnchanged &&
          !table_.columns[sources_[i].position].is_generated()) {
        assigned_.push_back(sources_[i].position);
      }
    }
  }
  values_.clear();
  for (const ColumnPosition position : assigned_) {
    values_.push_back(row_[position]);
  }
}

void TargetTable::require_generated_as_sent(const catalog::TableWriter& writer,
                                            const RowChange& change) {
  for (std::size_t i = 0; i < generated_cells_.size() && !writer.was_skipped(); ++i) {
    const ColumnPosition position = sources_[generated_cells_[i]].position;
    const catalog::Column& column = table_.columns[position];
    const Value* computed = writer.written_value(position);
    if (change.new_row[generated_cells_[i]].kind != Cell::kUnchanged &&
        !types::are_alike(computed != nullptr ? *computed : stored_[sent_.size() + i],
                          row_[position], column.type.id, parsing_)) {
      throw is_generated_here(*catalog_, table_, column.name);
    }
  }
}

SqlError TargetTable::no_single_row(const RowChange& change, bool has_several) {
  constexpr std::size_t kShownBytes = 64;
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const ColumnPosition position : identity_) {
    const catalog::Column& column = table_.columns[position];
    const Value value = row_[position];
    names.push_back(column.name);
    texts.emplace_back(types::utf8::clip(
        value.is_null() ? "null" : types::to_text(value, column.type.id, parsing_), kShownBytes));
  }
  const std::string row = fmt::format(R"(row to be {} in "{}.{}")",
                                      change.kind == catalog::kUpdateChange ? "updated" : "deleted",
                                      catalog_->schema_name(table_.schema), table_.name);
  return (has_several ? SqlError(sqlstate::kCardinalityViolation, "found more than one {}", row)
                      : SqlError(SqlState{"P0002"}, "could not find the {}", row))
      .with_detail(fmt::format("Replica identity ({})=({}).", fmt::join(names, ", "),
                               fmt::join(texts, ", ")));
}

// An update's other indexes are left out, since most keep their entries.
void TargetTable::foresee(const RowChange& change, std::vector<txn::KeyInTree>& keys) {
  if (table_.partitioning) {
    return;
  }
  arena_.reset();
  std::ranges::fill(row_, Value::null());
  parse(change.identity(), &Source::is_foreseen);
  for (const catalog::Index& index : table_.indexes) {
    values_.clear();
    for (const catalog::IndexPart& part : index.parts) {
      if (!part.column || row_[*part.column].is_null() ||
          !catalog::contains(change.kind == catalog::kInsertChange ? sent_ : identity_,
                             *part.column)) {
        break;
      }
      values_.push_back(row_[*part.column]);
    }
    if (!values_.empty() && index.readable && !index.is_inverted()) {
      txn::KeyInTree& key = keys.emplace_back(index.tree);
      catalog::append_key(index, values_, key.key);
      if (values_.size() < index.parts.size() || !index.unique) {
        key.key.push_back('\xFF');  // What follows is taken to rise.
      }
    }
  }
}

}  // namespace baton::sql::subscriptions
