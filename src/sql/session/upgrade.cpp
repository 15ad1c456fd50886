#include "sql/session/upgrade.h"

#include <spdlog/spdlog.h>

#include "sql/ddl/upgrade.h"
#include "sql/session/commands.h"
#include "sql/session/environment.h"

namespace baton::sql {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(50);

class NoClient final : public Client {
 public:
  void notify(Severity /*severity*/, const SqlError& notice) override {
    spdlog::warn("{}", notice.message);
  }

  void describe_rows(const Columns& /*columns*/, std::span<const Format> /*formats*/) override {}
  void send_rows(const exec::Batch& /*batch*/, std::span<const types::Writer> /*writers*/,
                 const types::Context& /*context*/) override {}
  void complete(std::string_view /*tag*/) override {}
  void complete_empty() override {}
  void release_replies() override {}
  void withdraw_replies() override {}
  void make_room() override {}
  void begin_copy_in(Format /*format*/, std::size_t /*columns*/) override {}
  std::string_view read_copy_data() override { return {}; }
  void begin_copy_out(Format /*format*/, std::size_t /*columns*/) override {}
  void write_copy_data(std::string_view /*messages*/) override {}
  void end_copy_out() override {}
  void send_changes(stream::SlotUser& /*user*/, const stream::StreamRequest& /*request*/,
                    const types::Context& /*printing*/,
                    absl::FunctionRef<void()> /*check_role*/) override {}
};

catalog::CatalogPtr published_catalog(Engine& engine) {
  txn::Transaction transaction(engine.store);
  transaction.begin(txn::Isolation::kReadCommitted);
  return engine.catalogs.committed(transaction.begin_statement(txn::Transaction::Intent::kRead));
}

void upgrade(Engine& engine, const catalog::Catalog& catalog,
             std::span<const catalog::Oid> tables) {
  NoClient client;
  Environment env(
      engine, client,
      {.settings = {
           {"role", "none"}, {"client_min_messages", "warning"}, {"extra_float_digits", "1"}}});
  for (const catalog::Oid table : tables) {
    spdlog::info("working out again what an earlier release derived from the rows of \"{}\"",
                 catalog.table(table).name);
    env.transaction.begin(txn::Isolation::kReadCommitted);
    ddl::upgrade_table(table, ddl_context(env));
    env.transaction.commit();
    env.catalogs.end_transaction();
    env.transaction.await_saved(txn::Reveals::kContents);
  }
}

}  // namespace

void finish_upgrade(Engine& engine) {
  for (bool is_first = true;; is_first = false) {
    const catalog::CatalogPtr catalog = published_catalog(engine);
    const std::vector<catalog::Oid> tables = ddl::outdated_tables(*catalog);
    if (tables.empty()) {
      return;
    }
    if (is_first) {
      spdlog::info("logins wait until the primary has upgraded {} tables", tables.size());
    }
    if (engine.store.is_primary()) {
      upgrade(engine, *catalog, tables);
    }
    runtime::sleep_for(kPause, runtime::Interruptible::kYes);
  }
}

}  // namespace baton::sql
