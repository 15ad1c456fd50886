#include "sql/session/commands/replication.h"
#include "txn/kept_snapshots.h"

namespace baton::sql {
namespace {

using Intent = txn::Transaction::Intent;
using types::TypeId;
using types::Value;

struct Field {
  std::string name;
  Value value;
  TypeId type = TypeId::kText;
};

void send_row(Environment& env, const std::vector<Field>& fields) {
  Columns columns;
  std::vector<const Value*> values;
  std::vector<types::Writer> writers;
  for (const Field& field : fields) {
    columns.push_back({.name = field.name, .type = field.type});
    values.push_back(&field.value);
    writers.push_back(types::codec_of(field.type).write_text);
  }
  env.replies.client().describe_rows(columns, {});
  env.replies.client().send_rows({1, values.data()}, writers, env.functions);
}

// A saved position means the same after any failover, so there is only ever one timeline.
void identify_system(Environment& env) {
  txn::Store& store = env.engine.store;
  send_row(env, {{"systemid", Value::of_bytes(std::to_string(store.identifier()))},
                 {"timeline", Value::of_int(1), TypeId::kInt4},
                 {"xlogpos",
                  Value::of_bytes(to_text(store.log().numbering().number_of(store.published())))},
                 {"dbname", Value::of_bytes(env.database_name())}});
}

std::string snapshot_mode(const ast::Options& options) {
  std::string mode = "export";
  for (const ast::Option& option : options) {
    if (option.name == "snapshot") {
      mode = option.value.value_or("");
    } else if (option.name == "two_phase" || option.name == "failover") {
      option.as_boolean();  // No transaction is ever prepared, and every slot fails over.
    } else {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized option: {}", option.name);
    }
  }
  if (mode != "export" && mode != "use" && mode != "nothing") {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   R"(unrecognized value for CREATE_REPLICATION_SLOT option "snapshot": "{}")",
                   mode);
  }
  return mode;
}

void check_snapshot_mode(Environment& env, const std::string& mode) {
  const std::string command = fmt::format("CREATE_REPLICATION_SLOT ... (SNAPSHOT '{}')", mode);
  if (mode == "export") {
    env.block.require_alone(command);
  } else if (mode == "use") {
    env.block.require_block(command);
    if (env.block.isolation() != Isolation::kRepeatableRead || env.transaction.has_snapshot()) {
      throw SqlError(sqlstate::kActiveSqlTransaction,
                     "{} must be called before any query, in a REPEATABLE READ transaction",
                     command);
    }
  }
}

void run_create_slot(Environment& env, const ast::ReplicationCommand& command) {
  const std::string mode = snapshot_mode(command.options);
  check_snapshot_mode(env, mode);
  auto exporter = std::make_unique<txn::Transaction>(env.engine.store, "slot " + command.slot);
  std::string token;
  const Lsn start = create_slot(env, command.slot, command.plugin, command.temporary, [&] {
    if (mode == "use") {
      return env.open_view(Intent::kRead).position();
    }
    const txn::View view = exporter->begin_statement(Intent::kRead);
    token = mode == "export" ? exporter->export_snapshot(view) : "";
    return view.position();
  });
  using Export = std::pair<std::unique_ptr<txn::Transaction>, std::shared_ptr<const void>>;
  env.slot_snapshot =
      std::make_shared<Export>(std::move(exporter), env.engine.store.kept().note_exporter(token));
  send_row(env, {{"slot_name", Value::of_bytes(command.slot)},
                 {"consistent_point", Value::of_bytes(to_text(start))},
                 {"snapshot_name", token.empty() ? Value::null() : Value::of_bytes(token)},
                 {"output_plugin", Value::of_bytes(command.plugin)}});
}

void start_streaming(Environment& env, const ast::ReplicationCommand& command) {
  env.block.require_alone("START_REPLICATION");
  const Lsn start{static_cast<std::uint64_t>(
      types::from_text(command.position, TypeId::kLsn, env.functions).as_int())};
  const stream::StreamRequest request = make_request(env, command.slot, start, command.options);
  env.block.commit_if_implicit();
  env.replies.client().send_changes(env.slots, request, env.functions,
                                    [&] { env.require_replication("stream changes"); });
  env.replies.client().complete("COPY 0");
}

}  // namespace

std::string_view run_replication_command(Environment& env, const ast::ReplicationCommand& command) {
  using Kind = ast::ReplicationCommand::Kind;
  env.require_replication("run replication commands");
  switch (command.kind) {
    case Kind::kIdentifySystem:
      identify_system(env);
      return "IDENTIFY_SYSTEM";
    case Kind::kCreateSlot:
      run_create_slot(env, command);
      return "CREATE_REPLICATION_SLOT";
    case Kind::kDropSlot:
      env.slots.drop(command.slot, command.wait);
      env.replies.note_irreversible();
      return "DROP_REPLICATION_SLOT";
    case Kind::kStart:
      break;
  }
  start_streaming(env, command);
  return "START_REPLICATION";
}

Lsn create_slot(Environment& env, const std::string& name, std::string_view plugin, bool temporary,
                absl::FunctionRef<Lsn()> take_snapshot) {
  env.require_replication("use replication slots");
  if (plugin != "pgoutput") {
    throw unsupported(fmt::format("output plugin \"{}\"", plugin)).with_hint("Use pgoutput.");
  }
  // It would wait for itself.
  if (env.transaction.id() != TxnId{}) {
    throw SqlError(
        sqlstate::kActiveSqlTransaction,
        "cannot create logical replication slot in transaction that has performed writes");
  }
  const Lsn start = env.slots.create(name, temporary, env.transaction, take_snapshot);
  env.replies.note_irreversible();
  return env.engine.store.log().numbering().number_of(start);
}

stream::StreamRequest make_request(Environment& env, std::string slot, Lsn start,
                                   const ast::Options& options) {
  env.require_replication("use replication slots");
  stream::NamedOptions named;
  for (const ast::Option& option : options) {
    named.emplace_back(option.name, option.value);
  }
  stream::StreamRequest request{std::move(slot), {start}, stream::OutputOptions::parse(named)};
  request.start.leaves_out_copies = env.is_postgresql_subscriber;
  request.publications = {env.catalogs, request.output.publications};
  return request;
}

}  // namespace baton::sql
