#include "sql/session/subscriptions/row_guard.h"

#include "catalog/misfit_index.h"
#include "sql/bind/definition.h"
#include "sql/parse/parse.h"

namespace baton::sql::subscriptions {

RowGuard::RowGuard(catalog::CatalogPtr catalog, Oid table, const stream::input::Relation& remote)
    : catalog_(std::move(catalog)),
      table_(catalog_->table(table)),
      name_(remote.schema + "." + remote.name) {}

std::unique_ptr<RowGuard> RowGuard::make(const Fingerprint& fingerprint,
                                         const catalog::CatalogPtr& catalog, Oid table,
                                         const stream::input::Relation& remote,
                                         bool may_be_of_departed) {
  std::unique_ptr<RowGuard> guard(new RowGuard(catalog, table, remote));
  guard->add_labels(fingerprint, remote);
  if (fingerprint.look.is_partitioned) {
    guard->add_bounds(fingerprint, may_be_of_departed);
  }
  for (const auto& [oid, known] : fingerprint.window.counted) {
    if (known.is_described) {
      guard->counted_.push_back({oid, known});
    }
  }
  return guard->labels_.empty() && guard->bounds_.empty() && guard->counted_.empty()
             ? nullptr
             : std::move(guard);
}

void RowGuard::add_labels(const Fingerprint& fingerprint, const stream::input::Relation& remote) {
  std::multimap<Oid, Label> by_type;
  for (const Fingerprint::UnsureLabel& unsure : fingerprint.window.unsure_labels) {
    by_type.emplace(unsure.type, Label{.text = unsure.text, .unsure = unsure});
  }
  for (const Fingerprint::UnsureLabel& lost : fingerprint.lost_labels) {
    const auto has_taken_it = [&](const auto& each) { return each.second.text == lost.text; };
    if (!fingerprint.window.former_labels.contains(lost.text) &&
        std::ranges::any_of(fingerprint.look.labels, has_taken_it)) {
      by_type.emplace(lost.type, Label{.text = lost.text, .unsure = lost});
    }
  }
  const auto is_only_former = [&](const std::string& text) {
    return fingerprint.window.former_labels.contains(text) &&
           std::ranges::count(fingerprint.window.unsure_labels, text,
                              &Fingerprint::UnsureLabel::text) == 0;
  };
  for (const auto& [oid, known] : fingerprint.labels) {
    if (const std::string* text = text_here(*catalog_, oid, known);
        text != nullptr && *text != known.text_there) {
      by_type.emplace(known.type, Label{.text = known.text_there});
      if (!is_only_former(*text)) {
        by_type.emplace(known.type, Label{.text = *text});
      }
    }
  }
  for (std::size_t cell = 0; cell < remote.columns.size() && !by_type.empty(); ++cell) {
    if (const auto position = table_.find_column(remote.columns[cell].name)) {
      const types::TypeId type = table_.columns[*position].type.id;
      for (const std::set<Oid> enums = enums_in(*catalog_, type);
           const auto& [own, label] : by_type) {
        if (enums.contains(own)) {
          labels_.push_back({cell, !types::is_enum(type), label.text, label.unsure});
        }
      }
    }
  }
}

// A partition whose parent has left is within that one's bounds.
void RowGuard::add_bounds(const Fingerprint& fingerprint, bool may_be_of_departed) {
  for (const auto& [oid, known] : fingerprint.partitions) {
    const bool is_gone = has_left_here(*catalog_, oid, known);
    const catalog::Table* parent = catalog_->find_table(known.parent);
    const bool is_settled = is_gone == known.has_left_there && (!is_gone || !may_be_of_departed);
    if (is_settled || parent == nullptr ||
        std::ranges::count(catalog::lineage_of(*catalog_, *parent), &table_) == 0) {
      continue;
    }
    Bound& bound = bounds_.emplace_back(*parent, oid, known.name, is_gone, known.has_left_there);
    catalog::Partitioning& partitioning = *bound.parent.partitioning;
    partitioning.default_partition = known.slots.empty() ? oid : catalog::kNoOid;
    if (!known.slots.empty()) {
      partitioning.slots.clear();
    }
    for (const auto& [from, to] : known.slots) {
      partitioning.slots.push_back({from, to, oid});
    }
  }
}

void RowGuard::check_cells(const stream::input::RowChange& change, stream::Xid transaction) const {
  for (const Label& label : labels_) {
    check_label(label, change.old_row, transaction);
    check_label(label, change.new_row, transaction);
  }
}

void RowGuard::check_label(const Label& label, const stream::input::Cells& cells,
                           stream::Xid transaction) const {
  if (label.cell >= cells.size()) {
    return;
  }
  const stream::input::Cell& cell = cells[label.cell];
  // Quotes and backslashes are escaped in a nested one, so only what comes before them is sought.
  const std::string_view start =
      std::string_view(label.text).substr(0, label.text.find_first_of("\"\\"));
  if (cell.kind == stream::input::Cell::kNull || cell.kind == stream::input::Cell::kUnchanged ||
      (label.is_nested ? cell.bytes.find(start) == std::string_view::npos
                       : cell.bytes != label.text)) {
    return;
  }
  if (!label.unsure) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(label "{}" in a change to "{}" is not the one that has this name here)",
                   label.text, name_)
        .with_hint("Name the labels here as they were there when the change was made.");
  }
  if (const stream::Stamp& stamp = label.unsure->stamp;
      label.unsure->is_reused ? !stamp.is_before(transaction)
                              : stamp.writer != 0 && stream::precedes(transaction, stamp.writer)) {
    throw Doubt(fmt::format(
        R"(another label has taken the name "{}" there, and a waiting change may be of either)",
        label.text));
  }
}

exec::ShapeCompiler& RowGuard::compiler_for(const types::Context& functions) {
  return compiler_ ? *compiler_
                   : compiler_.emplace(*catalog_, functions, exec::ShapeCompiler::RunAs::kCaller);
}

// The bounds are the publisher's text, so they must pass as an index's predicate: immutable, and
// with no query.
std::optional<Oid> RowGuard::find_counted(std::span<const types::Value> row,
                                          const types::Context& functions) {
  arena_.reset();
  for (Counted& counted : counted_) {
    try {
      if (!counted.bounds) {
        const types::Context any_session;
        const ExpressionDefinition bounds =
            define_expression(*parse_expression(counted.known.bounds),
                              ExpressionUse::kIndexPredicate, table_, {*catalog_, {}, any_session});
        counted.bounds = compiler_for(functions).compile(table_, bounds.sql, types::TypeId::kBool);
      }
      if (const types::Value is_within = counted.bounds->evaluate(row, arena_);
          !is_within.is_null() && is_within.as_bool()) {
        return counted.partition;
      }
    } catch (const SqlError& error) {
      if (!catalog::is_about_data(error)) {
        throw;
      }
      return std::nullopt;
    }
  }
  return catalog::kNoOid;
}

void RowGuard::check_bounds(std::span<const types::Value> row, const types::Context& functions) {
  arena_.reset();
  for (Bound& bound : bounds_) {
    if (!bound.finder) {
      bound.finder.emplace(bound.parent, table_, &compiler_for(functions));
      bound.parent_check.emplace(*catalog_, bound.parent, table_, *compiler_);
    }
    if (bound.finder->find(row, arena_) != bound.partition ||
        !bound.parent_check->passes(row, arena_)) {
      continue;
    }
    if (bound.has_left_here && bound.has_left_there) {
      throw Doubt(
          fmt::format(R"(a waiting row may be of partition "{}", which has left it)", bound.name));
    }
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(a row for "{}" lies within partition "{}", which has left it only {})", name_,
                   bound.name, bound.has_left_here ? "here" : "on the publisher")
        .with_hint(bound.has_left_here ? "Attach it again until the subscription has caught up."
                                       : "Detach or drop it here too.");
  }
}

}  // namespace baton::sql::subscriptions
