#include "sql/ddl/reindex.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "runtime/task.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {
namespace {

// A primary key's entries are the rows themselves.
void rebuild(Edit& edit, Table table, absl::FunctionRef<bool(const Index&)> is_wanted) {
  bool has_changed = false;
  for (Index& index : table.indexes) {
    if (!index.is_primary() && is_wanted(index)) {
      if (!index.readable && index.fault == catalog::IndexFault::kNone) {
        throw unsupported("rebuilding an index whose concurrent build has not ended")
            .with_hint(fmt::format("Wait for \"{}\", or drop it.", index.name));
      }
      edit.require_no_deferred_checks(table, "REINDEX");
      edit.transaction().drop_tree(index.tree);
      index.readable = true;
      index.fault = catalog::IndexFault::kNone;
      build_index(edit, table, index);
      has_changed = true;
    }
  }
  if (has_changed) {
    edit.save(table);
  }
}

bool has_word(std::string_view text, std::string_view word) {
  const auto is_boundary = [&](std::size_t at) {
    return at >= text.size() || (!absl::ascii_isalnum(text[at]) && text[at] != '_');
  };
  for (std::size_t at = text.find(word); at != std::string_view::npos;
       at = text.find(word, at + 1)) {
    if (is_boundary(at - 1) && is_boundary(at + word.size())) {
      return true;
    }
  }
  return false;
}

// The routine itself, and all that may call it.
std::vector<const catalog::Routine*> callers_of(const catalog::Catalog& catalog, Oid changed) {
  std::vector<const catalog::Routine*> found{catalog.find_routine(changed)};
  std::vector<std::pair<const catalog::Routine*, std::string>> others;
  for (const catalog::Routine& routine : catalog.routines()) {
    if (routine.oid != changed) {
      others.emplace_back(&routine, absl::AsciiStrToLower(routine.body));
    }
  }
  for (std::size_t next = 0; next < found.size(); ++next, runtime::yield_point()) {
    const std::string name = absl::AsciiStrToLower(found[next]->name);
    const Oid oid = found[next]->oid;
    std::erase_if(others, [&](const auto& other) {
      const bool calls = has_word(other.second, name) ||
                         std::ranges::count(catalog::objects_used_by(*other.first), oid) != 0;
      if (calls) {
        found.push_back(other.first);
      }
      return calls;
    });
  }
  return found;
}

}  // namespace

std::size_t hash_of_routines(const Index& index, const catalog::Catalog& catalog) {
  std::vector<Oid> reached = catalog::objects_used_by(index);
  std::size_t hash = 0;
  for (std::size_t next = 0; next < reached.size(); ++next, runtime::yield_point()) {
    const catalog::Routine* caller = catalog.find_routine(reached[next]);
    if (caller == nullptr) {
      continue;
    }
    hash += absl::HashOf(caller->oid, caller->body, caller->settings, caller->strict);
    const std::string body = absl::AsciiStrToLower(caller->body);
    const std::vector<Oid> used = catalog::objects_used_by(*caller);
    for (const catalog::Routine& other : catalog.routines()) {
      if (std::ranges::count(reached, other.oid) == 0 &&
          (has_word(body, absl::AsciiStrToLower(other.name)) ||
           std::ranges::count(used, other.oid) != 0)) {
        reached.push_back(other.oid);
      }
    }
  }
  return hash;
}

void reindex(Edit& edit, const ast::Reindex& statement) {
  const Locked target = edit.lock(statement.name, false).value();
  require_kind(target, statement.kind);
  rebuild(edit, target.table, [&](const Index& index) {
    return target.index == catalog::kNoOid || index.oid == target.index;
  });
}

// Locking a caller waits for any index on it that is being made.
void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed) {
  const CatalogPtr before = edit.catalog();
  std::vector<Oid> reached;
  for (const catalog::Routine* caller : callers_of(*before, changed.oid)) {
    if (caller->volatility == 'i' || !before->users_of(caller->oid).empty()) {
      lock_routine(edit, reached.emplace_back(caller->oid));
    }
  }
  const auto is_reached = [&](const Index& index) {
    const std::vector<Oid> uses = catalog::objects_used_by(index);
    return std::ranges::find_first_of(uses, reached) != uses.end();
  };
  const auto has_reached_key = [&](const Table& table) {
    return table.partitioning && is_reached(table.partitioning->key);
  };
  std::set<Oid> tables;
  const CatalogPtr newest = edit.catalog();
  for (const Oid routine : reached) {
    std::ranges::copy_if(
        newest->users_of(routine), std::inserter(tables, tables.end()), [&](Oid user) {
          const Table* table = newest->find_table(user);
          return table != nullptr &&
                 (has_reached_key(*table) || std::ranges::any_of(table->indexes, is_reached));
        });
  }
  for (const Oid oid : tables) {
    if (std::optional<Table> table = edit.lock(oid)) {
      rebuild(edit, *table, is_reached);
      if (has_reached_key(*table)) {
        validate_partitions(edit, *table);
      }
    }
  }
}

}  // namespace baton::sql::ddl
