#include "catalog/partitions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/bytes.h"
#include "catalog/keys.h"
#include "catalog/partition_hash.h"
#include "catalog/triggers.h"

namespace baton::catalog {
namespace {

using Slots = std::span<const PartitionSlot>;

// Every part starts with a byte that says whether it is NULL, and that is less than this one.
constexpr char kBeyondEveryPart = '\xFF';

std::string encode_bound(const Index& key, std::span<const BoundValue> values) {
  std::string bytes;
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (values[i].kind != BoundValue::Kind::kValue) {
      return values[i].kind == BoundValue::Kind::kMaximum ? bytes + kBeyondEveryPart : bytes;
    }
    ByteReader in(values[i].packed);
    key_column(key.parts[i]).append(types::unpack_value(in), bytes);
  }
  return bytes;
}

Slots::iterator first_slot_from(Slots slots, std::string_view key) {
  return std::ranges::lower_bound(
      slots, key, {}, [](const PartitionSlot& slot) -> std::string_view { return slot.from; });
}

Slots::iterator first_range_beyond(Slots slots, std::string_view key) {
  return std::ranges::upper_bound(
      slots, key, {}, [](const PartitionSlot& slot) -> std::string_view { return slot.to; });
}

Oid find_by_hash(Slots slots, std::uint64_t hash, std::string& buffer) {
  const auto seek = [&](std::uint64_t modulus, std::uint64_t remainder) {
    buffer.clear();
    append_number(modulus << 32 | remainder, buffer);
    return first_slot_from(slots, buffer);
  };
  for (auto first = slots.begin(); first != slots.end();) {
    const std::uint64_t modulus = __builtin_bswap32(load<std::uint32_t>(first->from.data()));
    if (const auto found = seek(modulus, hash % modulus);
        found != slots.end() && found->from == buffer) {
      return found->table;
    }
    first = seek(modulus + 1, 0);
  }
  return kNoOid;
}

}  // namespace

std::vector<Oid> partitions_of(const Table& table) {
  std::vector<Oid> partitions;
  if (table.partitioning) {
    absl::flat_hash_set<Oid> seen;
    for (const PartitionSlot& slot : table.partitioning->slots) {
      if (seen.insert(slot.table).second) {
        partitions.push_back(slot.table);
      }
    }
    if (table.partitioning->default_partition != kNoOid) {
      partitions.push_back(table.partitioning->default_partition);
    }
  }
  return partitions;
}

std::vector<const Table*> lineage_of(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> lineage{&table};
  while (lineage.back()->partition_of != kNoOid) {
    lineage.push_back(&catalog.table(lineage.back()->partition_of));
  }
  return lineage;
}

std::vector<const Table*> family_of(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> family{&table};
  for (std::size_t next = 0; next < family.size(); ++next) {
    for (const Oid partition : partitions_of(*family[next])) {
      family.push_back(&catalog.table(partition));
    }
  }
  return family;
}

std::vector<ColumnPosition> positions_in(const Table& to, const Table& from, Columns columns) {
  std::vector<ColumnPosition> positions;
  positions.reserve(columns.size());
  for (const ColumnPosition position : columns) {
    const std::string& name = from.columns[position].name;
    const bool is_same = position < to.columns.size() && to.columns[position].name == name;
    positions.push_back(is_same ? position : to.find_column(name).value());
  }
  return positions;
}

const Index* part_of_index(const Catalog& catalog, const Table& table, Oid index) {
  for (const Index& own : table.indexes) {
    for (const Index* above = &own; above != nullptr;
         above = catalog.find_relation(above->inherits).index) {
      if (above->oid == index) {
        return &own;
      }
    }
  }
  return nullptr;
}

SqlError stray_rows_error(const Table& table) {
  return SqlError(
             sqlstate::kObjectNotInPrerequisiteState,
             R"(cannot check a key of "{}", since some of its rows are in the wrong partitions)",
             table.name)
      .with_hint("Delete those rows or detach their partitions, and run REINDEX TABLE.");
}

bool has_doubtful_key(const Catalog& catalog, const Table& table) {
  const Index* key = table.declared_primary_key();
  const auto lacks_valid_part = [&](const Table* member) {
    const Index* part = part_of_index(catalog, *member, key->oid);
    return part == nullptr || !part->readable || has_stray_rows(*member);
  };
  return table.has_doubtful_key() ||
         (key != nullptr && table.partitioning &&
          std::ranges::any_of(family_of(catalog, table), lacks_valid_part));
}

bool can_move_rows(const Catalog& catalog, const Table& table, Columns assigned) {
  return !assigned.empty() && table.partitioning &&
         std::ranges::any_of(family_of(catalog, table), [&](const Table* each) {
           return each->partitioning
                      ? overlap(each->partitioning->key.uses, positions_in(*each, table, assigned))
                      : has_trigger_before_update(*each);
         });
}

std::vector<PartitionSlot> slots_for(const Partitioning& partitioning, const PartitionBound& bound,
                                     Oid table) {
  std::vector<PartitionSlot> slots;
  const Index& key = partitioning.key;
  if (bound.modulus != 0) {
    append_number(std::uint64_t{bound.modulus} << 32 | bound.remainder,
                  slots.emplace_back(PartitionSlot{.table = table}).from);
  } else if (!bound.to.empty()) {
    slots.push_back({encode_bound(key, bound.from), encode_bound(key, bound.to), table});
  } else {
    for (const BoundValue& value : bound.from) {
      slots.push_back({encode_bound(key, {&value, 1}), "", table});
    }
  }
  return slots;
}

Oid find_partition(const Partitioning& partitioning, std::span<const types::Value> key,
                   std::string& buffer) {
  const Slots slots = partitioning.slots;
  if (partitioning.strategy == PartitionStrategy::kHash) {
    return find_by_hash(slots, partition_hash(partitioning.key, key), buffer);
  }
  buffer.clear();
  append_key(partitioning.key, key, buffer);
  if (partitioning.strategy == PartitionStrategy::kList) {
    const auto found = first_slot_from(slots, buffer);
    return found != slots.end() && found->from == buffer ? found->table
                                                         : partitioning.default_partition;
  }
  const auto found = first_range_beyond(slots, buffer);
  return found != slots.end() && found->from <= buffer &&
                 std::ranges::none_of(key, &types::Value::is_null)
             ? found->table
             : partitioning.default_partition;
}

void select_partitions(const Partitioning& partitioning, std::span<const types::Value> prefix,
                       const txn::KeyRange& range, std::vector<Oid>& selected) {
  const auto add = [&](Oid partition) {
    if (partition != kNoOid) {
      selected.push_back(partition);
    }
  };
  const Slots slots = partitioning.slots;
  const std::size_t width = partitioning.key.parts.size();
  if (prefix.size() == width) {
    std::string buffer;
    return add(find_partition(partitioning, prefix, buffer));
  }
  if (partitioning.strategy == PartitionStrategy::kHash) {
    std::ranges::for_each(slots, add, &PartitionSlot::table);
    return;
  }
  if (range.upper && *range.upper <= range.lower) {
    return;
  }
  const bool is_range = partitioning.strategy == PartitionStrategy::kRange;
  // A NULL in any part leads to the default partition.
  bool has_gap = !is_range || !range.upper || width > 1;
  std::string_view covered = range.lower;
  for (auto slot = (is_range ? first_range_beyond : first_slot_from)(slots, range.lower);
       slot != slots.end() && (!range.upper || slot->from < *range.upper); ++slot) {
    add(slot->table);
    has_gap = has_gap || covered < slot->from;
    covered = slot->to;
  }
  if (has_gap || covered < *range.upper) {
    add(partitioning.default_partition);
  }
}

PartitionFinder::PartitionFinder(const Table& parent, const Table& rows,
                                 ExpressionCompiler* compiler)
    : partitioning_(*parent.partitioning),
      uses_(positions_in(rows, parent, partitioning_.key.uses)),
      key_(partitioning_.key.parts.size()) {
  for (const IndexPart& part : partitioning_.key.parts) {
    parts_.push_back(part.column ? Part{positions_in(rows, parent, {&*part.column, 1}).front()}
                                 : Part{.expression = compiler->compile_for_index(
                                            rows, part.expression_sql, part.type)});
  }
}

Oid PartitionFinder::find(std::span<const types::Value> row, Arena& arena) {
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    key_[i] =
        parts_[i].expression ? parts_[i].expression->evaluate(row, arena) : row[parts_[i].column];
  }
  return find_partition(partitioning_, key_, buffer_);
}

PartitionCheck::PartitionCheck(const Catalog& catalog, const Table& member, const Table& rows,
                               ExpressionCompiler& compiler) {
  for (const Table* below = &member; below->partition_of != kNoOid;) {
    const Table& parent = catalog.table(below->partition_of);
    levels_.emplace_back(PartitionFinder(parent, rows, &compiler), below->oid);
    merge_columns(uses_, levels_.back().first.columns());
    for (const Index& index : parent.indexes) {
      if (has_stray_rows(parent) && index.is_declared_unique()) {
        with_stray_keys_ = &parent;
        merge_columns(uses_, positions_in(rows, parent, index.uses));
      }
    }
    below = &parent;
  }
}

bool PartitionCheck::passes(std::span<const types::Value> row, Arena& arena) {
  if (with_stray_keys_ != nullptr) [[unlikely]] {
    throw stray_rows_error(*with_stray_keys_);
  }
  return std::ranges::all_of(
      levels_, [&](auto& level) { return level.first.find(row, arena) == level.second; });
}

}  // namespace baton::catalog
