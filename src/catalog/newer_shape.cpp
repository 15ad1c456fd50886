#include "catalog/newer_shape.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/routine_reach.h"
#include "catalog/stored_texts.h"

namespace baton::catalog {
namespace {

bool keeps_columns(const Table& seen, const Table& newest) {
  const auto is_same = [](const Column& a, const Column& b) {
    return a.name == b.name && a.type.id == b.type.id && a.dropped == b.dropped;
  };
  return std::ranges::mismatch(seen.columns, newest.columns, is_same).in1 == seen.columns.end();
}

bool has_what_it_names(const Catalog& snapshot, const Table& seen, const Table& newest) {
  const auto exists = [&](Oid oid) { return oid == kNoOid || snapshot.find_table(oid) != nullptr; };
  const auto is_built_in = [](const Column& column) { return raw(column.type.id) < kFirstUserOid; };
  return std::ranges::all_of(newest.columns | std::views::drop(seen.columns.size()), is_built_in) &&
         std::ranges::all_of(newest.columns, [&](const Column& column) {
           return exists(column.identity_sequence) &&
                  std::ranges::all_of(column.default_uses, exists);
         });
}

std::string expressions_of(const Table& table) {
  std::string sql;
  for (const StoredText& text : stored_texts(table)) {
    sql += *text.sql + " ";
  }
  return sql;
}

// Stored text names enums and their labels by OID.
bool has_its_labels(const Catalog& snapshot, const Catalog& newest, const Table& table) {
  const std::string sql = expressions_of(table);
  const auto mentions = [&](std::string_view prefix, Oid oid) {
    return sql.find(fmt::format("{}{}", prefix, oid)) != std::string::npos;
  };
  return std::ranges::all_of(newest.enums(), [&](const types::EnumType& type) {
    const types::EnumType* seen = snapshot.find_enum(type.oid);
    const auto is_missing = [&](const types::EnumLabel& label) {
      return mentions("", label.oid) &&
             std::ranges::count(seen->labels, label.oid, &types::EnumLabel::oid) == 0;
    };
    return !mentions(types::kEnumNamePrefix, type.oid) ||
           (seen != nullptr && std::ranges::none_of(type.labels, is_missing));
  });
}

// Its triggers and expressions would run the snapshot's versions of their functions.
bool has_its_routines(const Catalog& snapshot, const Catalog& newest, const Table& table) {
  return std::ranges::all_of(objects_used_by(table), [&](Oid oid) {
    const Routine* now = newest.find_routine(oid);
    const Routine* seen = snapshot.find_routine(oid);
    return now != nullptr
               ? seen != nullptr && seen->revision == now->revision
               : newest.find_table(oid) == nullptr || snapshot.find_table(oid) != nullptr;
  });
}

// A change stream is told the names of a table's types too.
bool keeps_names(const Catalog& snapshot, const Catalog& newest, const Table& seen) {
  const auto is_same = [&](const auto& was, const auto& now) {
    return was.name == now.name && was.schema == now.schema &&
           snapshot.schema_name(was.schema) == newest.schema_name(now.schema);
  };
  const auto keeps_type_name = [&](const Column& column) {
    const Oid type = raw(types::enum_of(column.type.id));
    const types::EnumType* was = snapshot.find_enum(type);
    const types::EnumType* now = newest.find_enum(type);
    return was == nullptr || now == nullptr || is_same(*was, *now);
  };
  return is_same(seen, newest.table(seen.oid)) &&
         (seen.listings.empty() || std::ranges::all_of(seen.columns, keeps_type_name));
}

// Upserts and foreign keys look rows up by these, in the snapshot too.
bool keeps_keys(const Table& seen, const Table& newest) {
  const auto unique_trees = [](const Table& table) {
    return table.indexes | std::views::filter([](const Index& index) {
             return index.is_declared_unique() && index.has_every_key();
           }) |
           std::views::transform(&Index::tree);
  };
  return std::ranges::equal(unique_trees(seen), unique_trees(newest)) &&
         std::ranges::equal(seen.foreign_keys, newest.foreign_keys, {}, &ForeignKey::oid,
                            &ForeignKey::oid) &&
         seen.referenced_by == newest.referenced_by;
}

bool keeps_place(const Table& seen, const Table& newest) {
  const auto is_same = [](const BoundValue& a, const BoundValue& b) {
    return a.kind == b.kind && a.packed == b.packed;
  };
  return seen.partition_of == newest.partition_of && seen.bound.modulus == newest.bound.modulus &&
         seen.bound.remainder == newest.bound.remainder &&
         std::ranges::equal(seen.bound.from, newest.bound.from, is_same) &&
         std::ranges::equal(seen.bound.to, newest.bound.to, is_same);
}

void hide_newer_rules(const Table& seen, Table& adapted) {
  for (Index& index : adapted.indexes) {
    const auto known = std::ranges::find(seen.indexes, index.tree, &Index::tree);
    index.readable = index.readable && known != seen.indexes.end() && known->readable;
  }
  for (Check& check : adapted.checks) {
    const auto known = std::ranges::find(seen.checks, check.oid, &Check::oid);
    check.validated = check.validated && known != seen.checks.end() && known->validated;
  }
  for (std::size_t position = 0; position < adapted.columns.size(); ++position) {
    Column& column = adapted.columns[position];
    column.not_null_for_writers = column.not_null;
    column.not_null =
        column.not_null && position < seen.columns.size() && seen.columns[position].not_null;
  }
}

bool keeps_contents(const Table& seen, const Catalog& newest) {
  const Table* now = newest.find_table(seen.oid);
  const auto is_kept = [](const Column& was, const Column& is) {
    return was.dropped || !is.dropped;
  };
  return now == &seen ||
         (now != nullptr && now->view_sql == seen.view_sql &&
          (seen.partition_of == kNoOid || now->partition_of == seen.partition_of) &&
          (now->tree == seen.tree || seen.is_materialized()) &&
          std::ranges::mismatch(seen.columns, now->columns, is_kept).in1 == seen.columns.end());
}

// Whether the objects pass, with the partitions, relations and routines under them.
bool all_under(std::vector<Oid> left, const Catalog& snapshot,
               absl::FunctionRef<bool(const Table&)> table_passes,
               absl::FunctionRef<bool(const Routine&)> routine_passes) {
  std::set<Oid> found(left.begin(), left.end());
  const auto add = [&](Oid oid) {
    if (found.insert(oid).second) {
      left.push_back(oid);
    }
  };
  while (!left.empty()) {
    const Oid oid = left.back();
    left.pop_back();
    if (const Table* table = snapshot.find_table(oid)) {
      if (!table_passes(*table)) {
        return false;
      }
      std::ranges::for_each(partitions_of(*table), add);
      std::ranges::for_each(table->view_uses, add, &Dependency::relation);
      std::ranges::for_each(objects_in(table->view_sql), add);
    }
    for (const Routine* routine : routines_reached(snapshot, {oid})) {
      if (!routine_passes(*routine)) {
        return false;
      }
      std::ranges::for_each(relations_reached(snapshot, *routine), add);
    }
  }
  return true;
}

}  // namespace

TablePtr adapt_newer_shape(const Catalog& snapshot, const Catalog& newest, Oid table) {
  const Table& seen = snapshot.table(table);
  const Table* now = newest.find_table(table);
  if (now == nullptr || seen.kind != TableKind::kTable || !keeps_place(seen, *now) ||
      seen.tree != now->tree || !keeps_names(snapshot, newest, seen) ||
      !keeps_columns(seen, *now) || !keeps_keys(seen, *now) ||
      !has_what_it_names(snapshot, seen, *now) || !has_its_labels(snapshot, newest, *now) ||
      !has_its_routines(snapshot, newest, *now) ||
      !std::ranges::equal(seen.listings, now->listings, {}, &Listing::oid, &Listing::oid)) {
    return nullptr;
  }
  auto adapted = std::make_shared<Table>(*now);
  adapted->revision = seen.revision;
  adapted->partitioning = seen.partitioning;
  hide_newer_rules(seen, *adapted);
  return adapted;
}

bool has_lost_its_name(const Catalog& snapshot, const Catalog& newest, const Table& seen,
                       SearchPath path) {
  const auto is_taken = [&](std::string_view schema) {
    const Relation now = newest.find_relation(schema, seen.name, path);
    return now && now.oid() != seen.oid &&
           snapshot.find_relation(schema, seen.name, path).table == &seen;
  };
  return &snapshot != &newest && (is_taken(snapshot.schema_name(seen.schema)) || is_taken(""));
}

bool runs_as_before(const Routine& seen, const Catalog& newest) {
  const Routine* now = newest.find_routine(seen.oid);
  return now == &seen || (now != nullptr && now->security_definer == seen.security_definer &&
                          now->body == seen.body && now->settings == seen.settings);
}

bool shows_no_more(Oid object, const Catalog& snapshot, const Catalog& newest) {
  return all_under(
      {object}, snapshot, [&](const Table& seen) { return keeps_contents(seen, newest); },
      [&](const Routine& seen) { return runs_as_before(seen, newest); });
}

bool policies_decide_as_before(const Table& table, const Catalog& snapshot, const Catalog& newest) {
  std::vector<Oid> used;
  for (const Policy& policy : table.row_security.policies) {
    std::ranges::copy(objects_used_by(policy), std::back_inserter(used));
  }
  // A report goes on reading a table that was dropped with all that its policies use.
  const bool is_dropped = newest.find_table(table.oid) == nullptr;
  const auto keeps_view = [&](const Table& seen) {
    const Table* now = newest.find_table(seen.oid);
    return seen.kind != TableKind::kView || (now ? now->view_sql == seen.view_sql : is_dropped);
  };
  return all_under(std::move(used), snapshot, keeps_view, [&](const Routine& seen) {
    const Routine* now = newest.find_routine(seen.oid);
    if (now == nullptr) {
      return is_dropped;
    }
    // A body that calls it by name would now call the one that has taken that.
    const auto is_new = [&](const Routine* other) { return !snapshot.find_routine(other->oid); };
    const bool has_moved = now->name != seen.name || now->schema != seen.schema;
    return runs_as_before(seen, newest) &&
           !(has_moved && std::ranges::any_of(newest.routines_named(seen.name), is_new));
  });
}

}  // namespace baton::catalog
