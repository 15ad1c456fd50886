#include "sql/session/queries/foresight.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "catalog/keys.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMostKeys = 64;

using Parts = absl::InlinedVector<types::Value, 4>;

// Adds the expression's value if it is a parameter that is not NULL, and says whether it is.
bool add_part(const bound::Expr* expr, std::span<const types::Value> parameters, Parts& parts) {
  const auto* parameter = expr != nullptr ? expr->as<bound::Parameter>() : nullptr;
  if (parameter == nullptr || parameters[parameter->index].is_null()) {
    return false;
  }
  parts.push_back(parameters[parameter->index]);
  return true;
}

// What an insert gives the column in its first row.
const bound::Expr* inserted_in(const bound::Modify& insert, catalog::ColumnPosition column) {
  const auto found = std::ranges::find(insert.assignments, column, &bound::Assignment::column);
  if (found == insert.assignments.end()) {
    return nullptr;
  }
  const auto* values = insert.input->as<bound::Values>();
  const auto* reference = found->value->as<bound::ColumnRef>();
  if (values == nullptr || reference == nullptr || values->rows.empty()) {
    return found->value.get();
  }
  const auto place = std::ranges::find(values->columns, reference->id);
  return place == values->columns.end() ? nullptr
                                        : values->rows[0][place - values->columns.begin()].get();
}

}  // namespace

bool Foresight::is_wanted(const txn::Store& store) {
  constexpr int kRequestsAfterMiss = 4;
  const std::uint64_t misses = store.page_misses();
  const bool missed = std::exchange(misses_seen_, misses) != misses;
  requests_left_ = missed ? kRequestsAfterMiss : std::max(requests_left_ - 1, 0);
  return requests_left_ > 0 && store.is_primary();
}

// Parts that are not known are taken to rise, as a sequence or the time does.
void Foresight::add_key(const catalog::Index& index, std::span<const types::Value> parts,
                        bool is_unused) {
  if (parts.empty() || keys_.size() == kMostKeys || txn::is_private(index.tree)) {
    return;
  }
  txn::KeyInTree& added = keys_.emplace_back(index.tree);
  added.is_unused = is_unused;
  catalog::append_key(index, parts, added.key);
  if (parts.size() < index.parts.size() || !index.unique) {
    added.key.push_back('\xFF');
  }
}

void Foresight::add(const plan::Node& node, std::span<const types::Value> parameters) {
  if (const auto* append = node.as<plan::Append>();
      append != nullptr && append->pruning && append->pruning->keys.has_key_range()) {
    return;  // Most of its partitions will not be read.
  }
  if (const auto* scan = node.as<plan::TableScan>(); scan != nullptr && scan->is_lookup()) {
    Parts parts;
    if (std::ranges::all_of(scan->prefix, [&](const plan::KeyMatch& match) {
          return match.is_single() && !match.values.empty() &&
                 add_part(match.values[0].get(), parameters, parts);
        })) {
      add_key(*scan->index, parts);
    }
  }
  if (const auto* modify = node.as<plan::Modify>();
      modify != nullptr && modify->change->kind == bound::ModifyKind::kInsert &&
      !modify->change->table->partitioning) {
    for (const catalog::Index& index : modify->change->table->indexes) {
      Parts parts;
      for (const catalog::IndexPart& part : index.parts) {
        if (!part.column || index.is_inverted() ||
            !add_part(inserted_in(*modify->change, *part.column), parameters, parts)) {
          break;
        }
      }
      add_key(index, parts, !index.unique);
    }
  }
  for (const plan::NodePtr& input : node.inputs) {
    add(*input, parameters);
  }
}

void Foresight::fetch(txn::Store& store) const try {
  store.fetch_leaves(keys_);
} catch (const SqlError& error) {
  if (error.ends_session || error.state == sqlstate::kQueryCanceled) {
    throw;
  }
}

}  // namespace baton::sql
