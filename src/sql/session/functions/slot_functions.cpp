// pg_replication_slots, and the functions that make, read, advance and drop slots.
#include <deque>

#include "catalog/source_change.h"
#include "sql/session/commands/replication.h"
#include "sql/system/row_builder.h"
#include "stream/publication_age.h"
#include "types/row_list.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Row;
using types::RowList;
using types::Value;
using enum types::TypeId;

Lsn position_of(Value value) { return Lsn{static_cast<std::uint64_t>(value.as_int())}; }
Value value_of(Lsn position) {
  return position == Lsn{} ? Value::null() : Value::of_int(raw(position));
}

void create(Row row, RowList& rows) {
  Environment& env = env_of(row.call);
  const bool temporary = row.size() > 2 && row[2].as_bool();
  const Lsn start =
      create_slot(env, std::string(row[0].as_bytes()), row[1].as_bytes(), temporary, [&] {
        txn::Transaction reader(env.engine.store);
        return reader.begin_statement(txn::Transaction::Intent::kRead).position();
      });
  rows.add(row[0]);
  rows.add(value_of(start));
}

class NoMessages final : public stream::MessageSink {
 public:
  std::string& begin_message(Lsn /*position*/, TxnId /*transaction*/) override { return unused_; }
  void end_message() override {}
  std::size_t queued_bytes() const override { return 0; }

 private:
  std::string unused_;
};

// It reads the log on the way, to learn how much of it the slot can let go.
void advance(Row row, RowList& rows) {
  Environment& env = env_of(row.call);
  env.require_replication("use replication slots");
  NoMessages sink;
  const stream::StreamRequest request{std::string(row[0].as_bytes()),
                                      {.number = position_of(row[1]), .confirms = true}};
  stream::ChangeStream changes(env.slots, request, env.functions, sink);
  const log::Numbering& numbering = changes.log().numbering();
  const Lsn confirmed = numbering.number_of(changes.claim().consumed());
  const Lsn target = std::min(numbering.position_of(position_of(row[1])), changes.log().saved());
  // A consumer's last commit may be followed by confirmed log that held nothing for it.
  if (position_of(row[1]) < confirmed && !changes.claim().has_lifted_doubt()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "cannot advance replication slot to {}, minimum is {}",
                   to_text(position_of(row[1])), to_text(confirmed));
  }
  while (changes.read(target)) {
    changes.claim().renew_if_due();
    runtime::yield_point();
  }
  changes.confirm(target);
  changes.claim().release();
  env.replies.note_irreversible();
  rows.add(row[0]);
  rows.add(value_of(numbering.number_of(changes.claim().slot().confirmed)));
}

// The arguments are the slot, a position and a count to stop at, and options in pairs.
template <bool kConsumes>
class ChangeRows final : public types::RowSource, private stream::MessageSink {
 public:
  static std::unique_ptr<RowSource> open(const Call& call) {
    return std::make_unique<ChangeRows>(Row{call, 0});
  }

  explicit ChangeRows(Row row)
      : user_(env_of(row.call).slots),
        changes_(user_, request_of(row), row.call.context, *this),
        limit_(std::min(changes_.log().saved(),
                        row[1].is_null()
                            ? Lsn{UINT64_MAX}
                            : changes_.log().numbering().position_of(position_of(row[1])))),
        most_messages_(row[2].is_null() || row[2].as_int() <= 0 ? INT64_MAX : row[2].as_int()) {}

  ~ChangeRows() override {
    kConsumes ? changes_.hand_over(given_, last_commit_) : changes_.hand_over({}, {});
  }

  std::size_t next(types::Context& context, std::span<Value* const> columns,
                   std::size_t capacity) override {
    changes_.claim().renew_if_due();
    while (messages_.empty() && has_more_) {
      queued_bytes_ = 0;
      has_more_ = changes_.read(limit_);
      changes_.claim().renew_if_due();
      runtime::yield_point();
    }
    changes_.let_log_go();  // A cursor's next fetch may never come.
    const Lsn commit_before = last_commit_;
    std::size_t rows = 0;
    for (; rows < capacity && !messages_.empty(); ++rows, messages_.pop_front()) {
      const Message& message = messages_.front();
      columns[0][rows] = value_of(message.position);
      columns[1][rows] = Value::of_int(static_cast<std::uint32_t>(raw(message.transaction)));
      columns[2][rows] = Value::of_bytes(context.arena->copy(message.bytes));
      if (message.bytes.starts_with('C') || message.transaction == TxnId{}) {
        given_ = last_commit_ = changes_.log().numbering().position_of(message.position);
      }
    }
    if (kConsumes && last_commit_ != commit_before) {
      user_.note_given(changes_.given_through(last_commit_));
    }
    if (messages_.empty()) {
      given_ = changes_.position();
    }
    return rows;
  }

 private:
  struct Message {
    Lsn position;
    TxnId transaction;
    std::string bytes;
  };

  static stream::StreamRequest request_of(Row row) {
    ast::Options options;
    for (std::size_t at = 3; at < row.size(); at += 2) {
      if (at + 1 == row.size() || row[at].is_null() || row[at + 1].is_null()) {
        throw SqlError(sqlstate::kInvalidParameterValue, "each option needs a name and a value");
      }
      options.push_back({std::string(row[at].as_bytes()), std::string(row[at + 1].as_bytes())});
    }
    if (row[0].is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "slot name must not be null");
    }
    return make_request(env_of(row.call), std::string(row[0].as_bytes()), {}, options);
  }

  std::string& begin_message(Lsn position, TxnId transaction) override {
    return messages_.emplace_back(Message{position, transaction}).bytes;
  }
  void end_message() override {
    ++count_;
    queued_bytes_ += sizeof(Message) + messages_.back().bytes.size();
  }
  std::size_t queued_bytes() const override { return queued_bytes_; }
  bool wants_more() const override { return count_ < most_messages_; }

  stream::SlotUser& user_;
  stream::ChangeStream changes_;
  const Lsn limit_;
  const std::int64_t most_messages_;
  std::int64_t count_ = 0;
  bool has_more_ = true;
  Lsn given_{};        // Every commit up to here has been returned, whole.
  Lsn last_commit_{};  // The last of those.
  std::size_t queued_bytes_ = 0;
  std::deque<Message> messages_;
};

void add_reader(types::Registry& registry, std::string_view name, types::RowSourceOpener open) {
  types::Function& function =
      registry.set_function(name, {kName, kLsn, kInt4, kText}, kRecord, open);
  function.repeat_last().with_columns({{"lsn", kLsn}, {"xid", kXid}, {"data", kBytea}}).varying();
  function.strict = false;
}

}  // namespace

void add_slot_functions(types::Registry& registry) {
  const auto creates = types::list_opener([](Row row, RowList& rows) { create(row, rows); });
  for (const auto& params : {types::Registry::Params{kName, kName},
                             {kName, kName, kBool},
                             {kName, kName, kBool, kBool},
                             {kName, kName, kBool, kBool, kBool}}) {
    registry.set_function("pg_create_logical_replication_slot", params, kRecord, creates)
        .with_columns({{"slot_name", kName}, {"lsn", kLsn}})
        .varying();
  }
  registry
      .set_function("pg_replication_slot_advance", {kName, kLsn}, kRecord,
                    types::list_opener([](Row row, RowList& rows) { advance(row, rows); }))
      .with_columns({{"slot_name", kName}, {"end_lsn", kLsn}})
      .varying();
  registry
      .function("pg_drop_replication_slot", {kName}, kVoid,
                [](const Call& call, std::string_view name) {
                  env_of(call).require_replication("use replication slots");
                  env_of(call).slots.drop(std::string(name), false);
                  env_of(call).replies.note_irreversible();
                  return Value::of_bytes("");
                })
      .varying();
  registry
      .function("baton_require_position", {kLsn}, kVoid,
                [](const Call& call, Value position) {
                  env_of(call).engine.store.log().numbering().position_of(position_of(position));
                  return Value::of_bytes("");
                })
      .varying();
  registry
      .function("baton_history_at", {kLsn}, kInt8,
                [](const Call& call, Value number) {
                  const log::Log& log = env_of(call).engine.store.log();
                  const Lsn position = log.numbering().position_of(position_of(number));
                  return static_cast<std::int64_t>(log.history().writer_of(position).nonce);
                })
      .varying();
  registry
      .function("baton_publication_is_older", {kName, kName}, kBool,
                [](const Call& call, std::string_view publication, std::string_view slot) {
                  env_of(call).require_replication("use replication slots");
                  return stream::is_older_than_slot(env_of(call).catalogs, publication, slot);
                })
      .varying();
  registry
      .function(
          "baton_marks_sources", {}, kBool,
          [](const Call& call) { return catalog::logs_source_changes(env_of(call).transaction); })
      .varying();
  registry
      .function("baton_partition_changes", {kOid}, kInt8,
                [](const Call& call, std::int64_t oid) {
                  const catalog::Table* table = env_of(call).statement_catalog().find_table(oid);
                  return static_cast<std::int64_t>(table != nullptr && table->partitioning
                                                       ? table->partitioning->membership_changes
                                                       : 0);
                })
      .varying();
  add_reader(registry, "pg_logical_slot_get_binary_changes", ChangeRows<true>::open);
  add_reader(registry, "pg_logical_slot_peek_binary_changes", ChangeRows<false>::open);
}

void slot_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  system::RowBuilder rows(context, sink);
  const auto& env = dynamic_cast<const Environment&>(context.facts);
  env.read_slots_at = env.functions.statement_start;
  txn::Store& store = context.session.transaction().store();
  const log::Numbering& numbering = store.log().numbering();
  for (const auto& [slot, user, bytes_to_limit] : store.slots().list()) {
    rows.add(
        {{"slot_name", slot.name},
         {"plugin", "pgoutput"},
         {"slot_type", "logical"},
         {"datoid", catalog::kDatabase},
         {"database", context.facts.database_name()},
         {"temporary", slot.temporary},
         {"active", user.has_value()},
         {"active_pid", user ? Value::of_int(*user) : Value::null()},
         {"xmin", Value::null()},
         {"catalog_xmin", Value::null()},
         {"restart_lsn", slot.lost ? Value::null() : value_of(numbering.number_of(slot.restart))},
         {"confirmed_flush_lsn", value_of(numbering.number_of(slot.confirmed))},
         {"wal_status", slot.lost            ? "lost"
                        : bytes_to_limit < 0 ? "unreserved"
                                             : "reserved"},
         {"safe_wal_size", slot.lost ? Value::null() : Value::of_int(bytes_to_limit)}});
  }
}

}  // namespace baton::sql
