#include "sql/session/subscriptions/counterparts.h"

#include "catalog/partitions.h"
#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {
namespace {

bool has_label(const Fingerprint& fingerprint, Oid type, const std::string& text_there) {
  return std::ranges::any_of(fingerprint.labels, [&](const auto& each) {
    return each.second.type == type && each.second.text_there == text_there;
  });
}

void note_own_labels(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                     const catalog::Table& table) {
  const std::set<Oid> used = enums_in(catalog, types::row_type_of(table.oid));
  std::erase_if(fingerprint.labels,
                [&](const auto& each) { return !used.contains(each.second.type); });
  for (const Oid type : used) {
    for (const types::EnumLabel& label : catalog.find_enum(type)->labels) {
      if (!fingerprint.labels.contains(label.oid) && !has_label(fingerprint, type, label.text)) {
        fingerprint.labels[label.oid] = {type, label.text};
      }
    }
  }
}

// No row there is of it. If one of its name does leave there later, it finds no counterpart.
// Markers do not tell of new partitions, so only a look can show that.
void forget_partitions_only_we_had(Fingerprint& fingerprint, const catalog::Catalog& catalog) {
  std::erase_if(fingerprint.partitions, [&](const auto& each) {
    const Fingerprint::Partition& known = each.second;
    const bool is_forgotten =
        !fingerprint.is_marked && !fingerprint.is_pending() && !known.has_left_there &&
        has_left_here(catalog, each.first, known) &&
        std::ranges::none_of(fingerprint.look.parts, [&](const auto& part) {
          return part.second.schema == known.schema && part.second.name == known.name;
        });
    if (is_forgotten) {
      fingerprint.unprove(left_here(known));
    }
    return is_forgotten;
  });
}

void note_own_partitions(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                         const catalog::Table& table) {
  for (const catalog::Table* parent : catalog::family_of(catalog, table)) {
    for (const Oid oid : catalog::partitions_of(*parent)) {
      Fingerprint::Partition& known = fingerprint.partitions[oid];
      known = {catalog.schema_name(catalog.table(oid).schema),
               catalog.table(oid).name,
               parent->oid,
               {},
               known.has_left_there};
    }
    if (parent->partitioning) {
      for (const catalog::PartitionSlot& slot : parent->partitioning->slots) {
        fingerprint.partitions[slot.table].slots.emplace_back(slot.from, slot.to);
      }
    }
  }
}

}  // namespace

std::set<Oid> enums_in(const catalog::Catalog& catalog, types::TypeId type) {
  std::set<Oid> found;
  if (types::holds_rows(type)) {
    if (const catalog::Table* rows = catalog.find_table(types::object_of(type))) {
      for (const catalog::ColumnPosition position : rows->live_columns()) {
        found.merge(enums_in(catalog, rows->columns[position].type.id));
      }
    }
  } else if (catalog.find_enum(raw(types::enum_of(type))) != nullptr) {
    found.insert(raw(types::enum_of(type)));
  }
  return found;
}

bool has_left_here(const catalog::Catalog& catalog, Oid partition,
                   const Fingerprint::Partition& known) {
  const catalog::Table* table = catalog.find_table(partition);
  return table == nullptr || table->partition_of != known.parent;
}

const std::string* text_here(const catalog::Catalog& catalog, Oid label,
                             const Fingerprint::Label& known) {
  const types::EnumType* type = catalog.find_enum(known.type);
  if (type == nullptr) {
    return nullptr;
  }
  const auto found = std::ranges::find(type->labels, label, &types::EnumLabel::oid);
  return found != type->labels.end() ? &found->text : nullptr;
}

void note_own_side(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                   const catalog::Table& table) {
  note_own_labels(fingerprint, catalog, table);
  for (const catalog::ColumnPosition position : table.live_columns()) {
    if (table.columns[position].is_generated()) {
      fingerprint.generated_columns.insert(position);
    }
  }
  forget_partitions_only_we_had(fingerprint, catalog);
  note_own_partitions(fingerprint, catalog, table);
  if (std::string reason = find_rewritten_here(fingerprint, catalog); !reason.empty()) {
    fingerprint.unprove(std::move(reason));
  }
  fingerprint.own_trees.clear();
  for (const catalog::Table* member : catalog::family_of(catalog, table)) {
    fingerprint.own_trees[member->oid] = member->tree;
  }
}

Oid find_counterpart(const Fingerprint& fingerprint, const catalog::Catalog& catalog,
                     const std::string& type_name) {
  std::set<Oid> namesakes;
  for (const auto& [oid, known] : fingerprint.labels) {
    if (const types::EnumType* type = catalog.find_enum(known.type);
        type != nullptr && type->name == type_name) {
      namesakes.insert(known.type);
    }
  }
  return namesakes.size() == 1 ? *namesakes.begin() : catalog::kNoOid;
}

void note_renamed_labels(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                         const std::string& type_name,
                         const std::map<std::string, std::string>& new_texts) {
  const Oid own_type = find_counterpart(fingerprint, catalog, type_name);
  if (own_type == catalog::kNoOid) {
    throw Doubt(fmt::format(
        R"(labels of type "{}" have been renamed there, and it has no enum of that name here)",
        type_name));
  }
  for (auto& [oid, known] : fingerprint.labels) {
    if (const auto found = new_texts.find(known.text_there);
        known.type == own_type && found != new_texts.end()) {
      known = {own_type, found->second, true};
    }
  }
}

// The oldest comes first, since a successor may have its name.
void note_departure(Fingerprint& fingerprint, const std::string& schema, const std::string& name,
                    bool may_have_rows) {
  const auto own = std::ranges::find_if(fingerprint.partitions, [&](const auto& each) {
    return each.second.schema == schema && each.second.name == name && !each.second.has_left_there;
  });
  if (own != fingerprint.partitions.end()) {
    own->second.has_left_there = true;
  }
  if (may_have_rows) {
    fingerprint.unprove(fmt::format(R"(partition "{}" has left it there)", name));
  }
}

std::string find_rewritten_here(const Fingerprint& fingerprint, const catalog::Catalog& catalog) {
  for (const auto& [oid, tree] : fingerprint.own_trees) {
    if (const catalog::Table* table = catalog.find_table(oid);
        table != nullptr && table->tree != tree) {
      return fmt::format(R"("{}" has been rewritten or emptied here)", table->name);
    }
  }
  return {};
}

void note_emptied(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                  std::span<const Oid> tables) {
  for (const Oid oid : tables) {
    if (const catalog::Table* table = catalog.find_table(oid)) {
      for (const catalog::Table* member : catalog::family_of(catalog, *table)) {
        if (const auto known = fingerprint.own_trees.find(member->oid);
            known != fingerprint.own_trees.end()) {
          known->second = member->tree;
        }
      }
    }
  }
}

std::string left_here(const Fingerprint::Partition& known) {
  return fmt::format(R"(partition "{}" has left it here)", known.name);
}

std::optional<SqlError> find_owed(const Fingerprint& fingerprint, const catalog::Catalog& catalog,
                                  const catalog::Table& table) {
  const std::string& schema = catalog.schema_name(table.schema);
  if (fingerprint.taken_name == std::pair(schema, table.name)) {
    return table_was_replaced(catalog, table).with_hint("Rename it here as it was there.");
  }
  for (const auto& [oid, known] : fingerprint.labels) {
    if (const std::string* text = text_here(catalog, oid, known);
        known.is_owed && text != nullptr && *text != known.text_there) {
      return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                      R"(on the publisher, label "{}" in "{}.{}" has been renamed to "{}")", *text,
                      schema, table.name, known.text_there)
          .with_hint("Rename it here too.");
    }
  }
  for (const auto& [oid, known] : fingerprint.partitions) {
    if (known.has_left_there && !has_left_here(catalog, oid, known)) {
      return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                      R"(on the publisher, partition "{}" has left "{}.{}")", known.name, schema,
                      table.name)
          .with_hint("Detach or drop it here too.");
    }
  }
  return std::nullopt;
}

void forget_what_was_owed(Fingerprint& fingerprint) {
  for (auto& [oid, known] : fingerprint.labels) {
    known.is_owed = false;
  }
  std::set<Oid> gone;
  for (std::size_t before = 1; std::exchange(before, gone.size()) != gone.size();) {
    for (const auto& [oid, known] : fingerprint.partitions) {
      if (known.has_left_there || gone.contains(known.parent)) {
        gone.insert(oid);
      }
    }
  }
  for (const Oid partition : gone) {
    fingerprint.unprove(left_here(fingerprint.partitions.extract(partition).mapped()));
  }
}

}  // namespace baton::sql::subscriptions
