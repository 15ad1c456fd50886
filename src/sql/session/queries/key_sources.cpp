#include "sql/session/queries/key_sources.h"

#include <algorithm>
#include <utility>

#include "txn/types.h"

namespace baton::sql {
namespace {

// Says whether the expression is a parameter.
bool add_part(const bound::Expr* expr, KeySource& source) {
  const auto* parameter = expr != nullptr ? expr->as<bound::Parameter>() : nullptr;
  if (parameter != nullptr) {
    source.parameters.push_back(parameter->index);
  }
  return parameter != nullptr;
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

void add_key_sources(const plan::Node& node, KeySources& sources) {
  const auto add = [&](KeySource source) {
    if (!source.parameters.empty() && !txn::is_private(source.index->tree)) {
      sources.push_back(std::move(source));
    }
  };
  if (const auto* append = node.as<plan::Append>();
      append != nullptr && append->pruning && append->pruning->keys.has_key_range()) {
    return;  // Most of its partitions will not be read.
  }
  if (const auto* scan = node.as<plan::TableScan>(); scan != nullptr && scan->is_lookup()) {
    KeySource source{.index = scan->index, .is_inserted = false, .rows = scan->table->table->tree};
    if (std::ranges::all_of(scan->prefix, [&](const plan::KeyMatch& match) {
          return match.is_single() && !match.values.empty() &&
                 add_part(match.values[0].get(), source);
        })) {
      add(std::move(source));
    }
  }
  if (const auto* modify = node.as<plan::Modify>();
      modify != nullptr && modify->change->kind == bound::ModifyKind::kInsert &&
      !modify->change->table->partitioning) {
    for (const catalog::Index& index : modify->change->table->indexes) {
      KeySource source{.index = &index, .is_inserted = true};
      for (const catalog::IndexPart& part : index.parts) {
        if (!part.column || index.is_inverted() ||
            !add_part(inserted_in(*modify->change, *part.column), source)) {
          break;
        }
      }
      add(std::move(source));
    }
  }
  for (const plan::NodePtr& input : node.inputs) {
    add_key_sources(*input, sources);
  }
}

}  // namespace

KeySources find_key_sources(const plan::Node& root) {
  KeySources sources;
  add_key_sources(root, sources);
  return sources;
}

}  // namespace baton::sql
