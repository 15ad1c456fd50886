// A standalone store with one session, and tables put together without SQL.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "catalog/session.h"
#include "catalog/table_writer.h"
#include "support/sql_state.h"
#include "support/temp_dir.h"
#include "txn/store.h"

namespace baton::catalog {

struct Client {
  Client(txn::Store& store, Manager& manager);

  // Each begins the next transaction too.
  void commit(txn::Isolation next = txn::Isolation::kReadCommitted);
  void rollback();

  // One statement's catalog.
  CatalogPtr catalog();
  void save(Table& table);

  txn::Transaction transaction;
  Session session;
};

using Entries = std::vector<std::pair<std::string, std::string>>;

Entries scan_entries(const txn::View& view, TreeId tree, const txn::KeyRange& range = {});

using test::state_of;

// For shapes that hold no SQL text.
class NoExpressions final : public ExpressionCompiler {
 public:
  std::unique_ptr<RowExpression> compile(const Table& table, std::string_view sql,
                                         types::Type type) override;
};

class CatalogTest : public testing::Test {
 protected:
  void SetUp() override { restart(); }
  // As after a crash: no checkpoint is taken, and nothing in memory survives.
  void restart();

  Client& client() { return *client_; }
  std::unique_ptr<Client> connect() { return std::make_unique<Client>(*store_, *manager_); }

  // With empty trees. Not saved.
  Table new_table(std::string name, std::vector<Column> columns);
  Table new_sequence(Sequence sequence);
  // Add a primary key before any other index.
  void add_index(Table& table, const std::vector<IndexPart>& parts, bool unique,
                 IndexConstraint constraint = IndexConstraint::kNone);

 private:
  Oid new_oid() { return manager_->counters().new_oid(client_->transaction); }

  test::TempDir dir_;
  std::unique_ptr<txn::Store> store_;
  std::unique_ptr<Manager> manager_;
  std::unique_ptr<Client> client_;
};

}  // namespace baton::catalog
