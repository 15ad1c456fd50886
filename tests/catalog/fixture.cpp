#include "catalog/fixture.h"

#include "base/check.h"
#include "catalog/column_set.h"
#include "catalog/shape_rows.h"
#include "txn/scan.h"

namespace baton::catalog {

Client::Client(txn::Store& store, Manager& manager)
    : transaction(store), session(manager, transaction) {
  transaction.begin(txn::Isolation::kReadCommitted);
}

void Client::commit(txn::Isolation next) {
  transaction.commit();
  session.end_transaction();
  transaction.begin(next);
}

void Client::rollback() {
  transaction.rollback();
  session.end_transaction();
  transaction.begin(txn::Isolation::kReadCommitted);
}

CatalogPtr Client::catalog() {
  return session.catalog(transaction.begin_statement(txn::Transaction::Intent::kRead));
}

void Client::save(Table& table) {
  ++table.revision;
  transaction.lock_table(table.oid, txn::TableLock::kExclusive);
  write_shape(session, table);
}

Entries scan_entries(const txn::View& view, TreeId tree, const txn::KeyRange& range) {
  Entries all;
  txn::Scan scan(view.of(tree), range, txn::Direction::kForward);
  for (auto entries = scan.next(100); !entries.empty(); entries = scan.next(100)) {
    for (const txn::Entry& entry : entries) {
      all.emplace_back(entry.key, entry.value);
    }
  }
  return all;
}

std::unique_ptr<RowExpression> NoExpressions::compile(const Table& /*table*/, std::string_view sql,
                                                      types::Type /*type*/) {
  FATAL("a test's shape holds the expression {}", sql);
}

void CatalogTest::restart() {
  client_.reset();
  store_.reset();
  store_ = txn::Store::open_standalone({.storage = {.dir = dir_.path(), .memory_bytes = 64 << 20}});
  manager_ = std::make_unique<Manager>(std::vector<Table>());
  client_ = connect();
}

Table CatalogTest::new_table(std::string name, std::vector<Column> columns) {
  return {.oid = new_oid(),
          .schema = kPublicSchema,
          .name = std::move(name),
          .columns = std::move(columns),
          .tree = client_->transaction.create_tree(),
          .large_value_tree = client_->transaction.create_tree(),
          .row_counter = CounterId{new_oid()}};
}

Table CatalogTest::new_sequence(Sequence sequence) {
  sequence.counter = CounterId{new_oid()};
  return {.oid = new_oid(),
          .schema = kPublicSchema,
          .name = "numbers",
          .kind = TableKind::kSequence,
          .sequence = sequence};
}

void CatalogTest::add_index(Table& table, const std::vector<IndexPart>& parts, bool unique,
                            IndexConstraint constraint) {
  Index index{.oid = new_oid(), .parts = parts, .unique = unique, .constraint = constraint};
  index.name = fmt::format("index_{}", index.oid);
  index.tree = index.is_primary() ? table.tree : client_->transaction.create_tree();
  for (const IndexPart& part : parts) {
    index.uses.push_back(*part.column);
  }
  table.indexes.push_back(std::move(index));
  const Index* primary = table.primary_key();
  for (IndexPart& part : table.indexes.back().parts) {
    part.type = table.columns[*part.column].type;
    part.nullable = primary == nullptr || !contains(primary->uses, *part.column);
  }
}

}  // namespace baton::catalog
