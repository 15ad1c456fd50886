#include "base/error.h"
#include "sql/system/definitions.h"
#include "sql/system/functions.h"

namespace baton::sql::system {
namespace {

using catalog::Table;
using types::Call;
using types::Oid;
using types::Value;
using enum types::TypeId;

const Table& sequence_of(Host& host, Oid oid) {
  const catalog::Relation relation = host.catalog_for(oid).find_relation(oid);
  if (!relation) {
    throw SqlError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", oid);
  }
  if (relation.table->kind != catalog::TableKind::kSequence) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", relation.name());
  }
  return *relation.table;
}

// One of the privileges is enough.
const Table& permitted_sequence(Host& host, Oid oid, catalog::Privileges privileges) {
  const Table& sequence = sequence_of(host, oid);
  host.facts().authority().require(sequence, privileges);
  return sequence;
}

const Table& sequence_to_change(Host& host, Oid oid, catalog::Privileges privileges) {
  const Table& sequence = permitted_sequence(host, oid, privileges);
  host.catalog_session().require_name(host.catalog_for(oid), sequence, host.facts().search_path());
  return sequence;
}

const Table& sequence_to_advance(Host& host, Oid oid) {
  return sequence_to_change(host, oid, catalog::kUsage | catalog::kUpdate);
}

const Table& sequence_to_read(Host& host, Oid oid) {
  return permitted_sequence(host, oid, catalog::kUsage | catalog::kSelect);
}

const Table& writable(Host& host, const Table* sequence, std::string_view command) {
  if (!sequence->is_temporary()) {
    host.require_writable(command);
  }
  return *sequence;
}

// A kernel of its own, so that a load finds the session once for each batch.
template <const Table& (*kFind)(Host&, Oid)>
void next_values(const Call& call, Value* out) {
  Host& host = host_of(call);
  catalog::Session& session = host.catalog_session();
  for (std::size_t row = 0; row < call.rows; ++row) {
    const Value oid = call.args[0][row];
    out[row] = oid.is_null() ? Value::null()
                             : Value::of_int(session.next_value(
                                   writable(host, &kFind(host, oid.as_int()), "nextval()")));
  }
}

std::int64_t set_value(const Call& call, Oid oid, std::int64_t value, bool called) {
  Host& host = host_of(call);
  host.catalog_session().set_value(
      writable(host, &sequence_to_change(host, oid, catalog::kUpdate), "setval()"), value, called);
  host.note_irreversible();
  return value;
}

std::optional<std::string> serial_sequence(Host& host, std::string_view table_name,
                                           std::string_view column_name) {
  const Oid oid = host.object_oid(kRegClass, table_name);
  const catalog::Catalog& catalog = host.catalog_of_names();
  const Table* table = catalog.find_table(oid);
  const auto column = table != nullptr ? table->find_column(column_name) : std::nullopt;
  if (!column) {
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   column_name, table != nullptr ? table->name : table_name);
  }
  for (const catalog::TablePtr& each : catalog.tables()) {
    if (each->sequence.owner_table == oid && each->sequence.owner_column == *column) {
      return Definitions(catalog, {}).qualified_name(*each);
    }
  }
  return std::nullopt;
}

}  // namespace

void add_sequence_functions(types::Registry& registry) {
  registry
      .add(types::FunctionKind::kScalar, "nextval", std::array{kRegClass}, kInt8,
           next_values<sequence_to_advance>)
      .varying();
  // An identity column takes no privilege on its sequence. No query can spell this operator.
  registry
      .add(types::FunctionKind::kOperator, "next value for", std::array{kRegClass}, kInt8,
           next_values<sequence_of>)
      .varying();
  registry
      .function("pg_sequence_last_value", {kRegClass}, kInt8,
                [](const Call& call, Oid oid) {
                  Host& host = host_of(call);
                  const catalog::CounterState state =
                      host.catalog_session().read_sequence(sequence_to_read(host, oid));
                  return state.called ? types::Value::of_int(state.last) : types::Value::null();
                })
      .varying();
  registry
      .function("currval", {kRegClass}, kInt8,
                [](const Call& call, Oid oid) {
                  Host& host = host_of(call);
                  return host.catalog_session().current_value(sequence_to_read(host, oid));
                })
      .varying();
  registry
      .function("lastval", {}, kInt8,
                [](const Call& call) {
                  Host& host = host_of(call);
                  const std::int64_t value = host.catalog_session().last_value();
                  const Oid last = host.catalog_session().last_sequence();
                  if (host.catalog_of_names().find_table(last) == nullptr &&
                      host.catalog_session().newest_catalog()->find_table(last) == nullptr) {
                    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                                   "the sequence of lastval has been dropped");
                  }
                  sequence_to_read(host, last);
                  return value;
                })
      .varying();
  registry
      .function("setval", {kRegClass, kInt8}, kInt8,
                [](const Call& call, Oid oid, std::int64_t value) {
                  return set_value(call, oid, value, true);
                })
      .varying();
  registry
      .function("setval", {kRegClass, kInt8, kBool}, kInt8,
                [](const Call& call, Oid oid, std::int64_t value, bool called) {
                  return set_value(call, oid, value, called);
                })
      .varying();
  registry
      .function("pg_get_serial_sequence", {kText, kText}, kText,
                [](const Call& call, std::string_view table, std::string_view column) {
                  return serial_sequence(host_of(call), table, column);
                })
      .stable();
}

}  // namespace baton::sql::system
