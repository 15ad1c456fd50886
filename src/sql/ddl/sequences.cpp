#include "sql/ddl/sequences.h"

#include <limits>

namespace baton::sql::ddl {
namespace {

using catalog::Sequence;
using types::TypeId;

struct Range {
  std::int64_t min;
  std::int64_t max;
};

template <typename Integer>
constexpr Range kRange{std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max()};

Range range_of(types::Type type) {
  switch (type.id) {
    case TypeId::kInt2:
      return kRange<std::int16_t>;
    case TypeId::kInt4:
      return kRange<std::int32_t>;
    case TypeId::kInt8:
      return kRange<std::int64_t>;
    default:
      throw SqlError(sqlstate::kInvalidParameterValue,
                     "sequence type must be smallint, integer, or bigint");
  }
}

template <typename... Args>
void require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) {
    throw SqlError(sqlstate::kInvalidParameterValue, format, std::forward<Args>(args)...);
  }
}

void require_within(const Sequence& sequence, std::string_view what, std::int64_t value) {
  require(value >= sequence.min, "{} value ({}) cannot be less than MINVALUE ({})", what, value,
          sequence.min);
  require(value <= sequence.max, "{} value ({}) cannot be greater than MAXVALUE ({})", what, value,
          sequence.max);
}

// A limit that was its type's limit stays so.
void set_type(Sequence& sequence, types::Type type) {
  const Range before = range_of(sequence.type);
  const Range after = range_of(type);
  sequence.min = sequence.min == before.min ? after.min : sequence.min;
  sequence.max = sequence.max == before.max ? after.max : sequence.max;
  sequence.type = type;
}

void apply_options(Sequence& sequence, const ast::SequenceOptions& options, bool is_new) {
  sequence.increment = options.increment.value_or(sequence.increment);
  sequence.cache = options.cache.value_or(sequence.cache);
  sequence.cycle = options.cycle.value_or(sequence.cycle);
  require(sequence.increment != 0, "INCREMENT must not be zero");
  require(sequence.cache > 0, "CACHE ({}) must be greater than zero", sequence.cache);

  const bool rising = sequence.increment > 0;
  const Range range = range_of(sequence.type);
  if (is_new || options.max_value) {
    sequence.max = options.max_value.value_or(std::nullopt).value_or(rising ? range.max : -1);
  }
  if (is_new || options.min_value) {
    sequence.min = options.min_value.value_or(std::nullopt).value_or(rising ? 1 : range.min);
  }
  for (const auto& [name, limit] :
       {std::pair("MAXVALUE", sequence.max), {"MINVALUE", sequence.min}}) {
    require(limit >= range.min && limit <= range.max,
            "{} ({}) is out of range for sequence data type {}", name, limit,
            types::format_type(sequence.type));
  }
  require(sequence.min < sequence.max, "MINVALUE ({}) must be less than MAXVALUE ({})",
          sequence.min, sequence.max);

  if (is_new) {
    sequence.start = rising ? sequence.min : sequence.max;
  }
  sequence.start = options.start.value_or(sequence.start);
  require_within(sequence, "START", sequence.start);
}

void restart(Edit& edit, Table& shape, std::optional<std::int64_t> value) {
  Sequence& sequence = shape.sequence;
  sequence.first_value = value.value_or(sequence.start);
  require_within(sequence, "RESTART", sequence.first_value);
  sequence.counter = edit.new_counter(shape);
}

// On a copy of the counter, so that a rollback also takes back what was drawn under the new
// options.
void carry_on(Edit& edit, Table& shape) {
  Sequence& sequence = shape.sequence;
  catalog::Session& session = edit.context().session;
  const catalog::CounterState state =
      session.counter(sequence.counter).read(edit.transaction(), sequence);
  require_within(sequence, "RESTART", state.last);
  sequence.counter = edit.new_counter(shape);
  session.counter(sequence.counter).set(edit.transaction(), state);
}

void set_owner(Edit& edit, Table& shape, const ast::Names& owner) {
  Sequence& sequence = shape.sequence;
  const CatalogPtr newest = edit.catalog();
  const Table* before = newest->find_table(sequence.owner_table);
  if (before != nullptr && before->columns[sequence.owner_column].identity_sequence == shape.oid) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot change ownership of identity sequence");
  }
  if (owner.empty()) {
    sequence.owner_table = catalog::kNoOid;
    return;
  }
  if (owner.size() < 2 || owner.size() > 3) {
    throw SqlError(sqlstate::kSyntaxError, "invalid OWNED BY option")
        .with_hint("Specify OWNED BY table.column or OWNED BY NONE.");
  }
  const Table table =
      edit.lock_table({owner.size() == 3 ? owner.front() : "", owner[owner.size() - 2]});
  const Oid role = shape.revision == 0 ? edit.context().facts.current_role()
                                       : newest->rights().access(shape.oid).owner;
  if (role != edit.catalog()->rights().access(table.oid).owner) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "sequence must have same owner as table it is linked to");
  }
  if (table.schema != shape.schema) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "sequence must be in same schema as table it is linked to");
  }
  sequence.owner_table = table.oid;
  sequence.owner_column = require_column(table, owner.back());
}

Table new_sequence(Edit& edit, Oid schema, std::string name, types::Type type,
                   const ast::SequenceOptions& options) {
  Table shape{.oid = edit.new_oid(),
              .schema = schema,
              .name = std::move(name),
              .kind = TableKind::kSequence,
              .columns = {{"last_value", TypeId::kInt8, true},
                          {"log_cnt", TypeId::kInt8, true},
                          {"is_called", TypeId::kBool, true}},
              .sequence = {.type = type}};
  apply_options(shape.sequence, options, true);
  restart(edit, shape, options.restart.value_or(std::nullopt));
  return shape;
}

}  // namespace

void create_sequence(Edit& edit, const ast::CreateSequence& statement) {
  const Oid schema = edit.schema_for(statement.name);
  if (!edit.claim(schema, statement.name.name, statement.if_not_exists)) {
    return;
  }
  const ast::SequenceOptions& options = statement.options;
  const types::Type type = options.type ? sql::resolve_type(*options.type) : TypeId::kInt8;
  Table shape = new_sequence(edit, schema, statement.name.name, type, options);
  if (options.owned_by) {
    set_owner(edit, shape, *options.owned_by);
  }
  edit.save(shape);
}

void alter_sequence(Edit& edit, const ast::AlterSequence& statement) {
  const std::optional<Locked> locked = edit.lock(statement.name, statement.if_exists);
  if (!locked) {
    return;
  }
  require_kind(*locked, ast::ObjectKind::kSequence);
  change_sequence(edit, locked->table.oid, statement.options);
}

void change_sequence(Edit& edit, Oid oid, const ast::SequenceOptions& options,
                     std::optional<types::Type> type) {
  std::optional<Table> shape = edit.lock(oid);
  if (!shape) {
    return;
  }
  Sequence& sequence = shape->sequence;
  if (type || options.type) {
    set_type(sequence, type ? *type : sql::resolve_type(*options.type));
  }
  apply_options(sequence, options, false);
  // Otherwise it keeps its counter, so that no rollback can take back a value.
  if (type || options.type || options.increment || options.min_value || options.max_value ||
      options.start || options.restart || options.cache || options.cycle) {
    catalog::drop_counter(edit.transaction(), sequence.counter);
    options.restart ? restart(edit, *shape, *options.restart) : carry_on(edit, *shape);
  }
  if (options.owned_by) {
    set_owner(edit, *shape, *options.owned_by);
  }
  edit.save(*shape);
}

Oid create_owned_sequence(Edit& edit, const Table& table, ColumnPosition column,
                          ast::SequenceOptions options) {
  const Column& owner = table.columns[column];
  if (!types::is_integer(owner.type.id)) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "identity column type must be smallint, integer, or bigint");
  }
  std::string name;
  if (options.name) {
    if (!options.name->schema.empty() && edit.schema_for(*options.name) != table.schema) {
      throw unsupported("an identity sequence in another schema than its table");
    }
    name = std::move(options.name->name);
    edit.claim(table.schema, name);
  } else {
    name = edit.claim_new_name(table.schema, table.name, owner.name, "seq");
  }
  Table shape = new_sequence(edit, table.schema, std::move(name), owner.type, options);
  shape.sequence.owner_table = table.oid;
  shape.sequence.owner_column = column;
  edit.save(shape);
  return shape.oid;
}

std::vector<Oid> owned_sequences(const catalog::Catalog& catalog, Oid table,
                                 std::optional<ColumnPosition> column) {
  std::vector<Oid> owned;
  for (const Table& each : catalog.dependents_of(table)) {
    if (each.sequence.owner_table == table && (!column || each.sequence.owner_column == *column)) {
      owned.push_back(each.oid);
    }
  }
  return owned;
}

std::vector<Oid> lock_owned_sequences(Edit& edit, Oid table, std::optional<ColumnPosition> column) {
  return edit.lock_listed(
      [&](const catalog::Catalog& newest) { return owned_sequences(newest, table, column); });
}

}  // namespace baton::sql::ddl
