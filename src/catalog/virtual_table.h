// Tables whose rows are computed when they are scanned: system tables and sequences. To scan one,
// call table.virtual_rows(context, sink).
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "catalog/catalog.h"
#include "catalog/session.h"
#include "txn/view.h"
#include "types/value.h"

namespace baton::catalog {

struct SettingRow {
  std::string name;
  std::string value;
};

// What system tables and DDL need to know about the SQL session.
class SessionFacts {
 public:
  virtual ~SessionFacts() = default;
  virtual Oid current_role() const = 0;
  virtual Oid session_role() const = 0;
  // The current role's, by the catalog that was the newest when the statement began.
  virtual const Authority& authority() const = 0;
  // A superuser is restoring rows as their table's owner, who need not have written them.
  virtual bool may_name_any_relation() const { return false; }
  virtual bool is_replication_session() const = 0;
  virtual std::string_view database_name() const = 0;
  virtual SearchPath search_path() const = 0;
  virtual std::vector<SettingRow> all_settings() const = 0;
};

struct VirtualContext {
  const Table& table;
  const Catalog& catalog;
  const txn::View& view;
  Session& session;
  const SessionFacts& facts;
  Arena& arena;  // For the rows' values.
  // The query will throw away every row that lacks one of these, so such rows need not be made.
  // None is NULL.
  std::span<const std::pair<VirtualKey, types::Value>> keys;
};

class RowSink {
 public:
  virtual ~RowSink() = default;
  // One value for each column. It copies what it keeps, with the bytes.
  virtual void add(std::span<const types::Value> row) = 0;
};

}  // namespace baton::catalog
