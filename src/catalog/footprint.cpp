#include "catalog/footprint.h"

namespace baton::catalog {
namespace {

// Names are short, and count alike so that renaming adds nothing.
constexpr std::size_t kNameBytes = 32;
constexpr std::size_t kLookupBytes = 128;

template <typename T>
std::size_t bytes_of(const std::vector<T>& items) {
  return items.capacity() * (sizeof(T) + kNameBytes);
}

std::size_t text_bytes(const std::vector<std::string>& texts) {
  std::size_t bytes = bytes_of(texts);
  for (const std::string& text : texts) {
    bytes += text.size();
  }
  return bytes;
}

std::size_t bytes_of(const Table& table) {
  std::size_t bytes = sizeof(table) + kLookupBytes + table.comment.size() + table.view_sql.size() +
                      text_bytes(table.options) + bytes_of(table.columns) +
                      bytes_of(table.indexes) + bytes_of(table.checks) +
                      bytes_of(table.foreign_keys) + bytes_of(table.listings) +
                      bytes_of(table.view_uses) + bytes_of(table.rules);
  if (table.partitioning) {
    bytes += bytes_of(table.partitioning->slots);
  }
  bytes += bytes_of(table.bound.from) + bytes_of(table.bound.to);
  for (const Column& column : table.columns) {
    bytes += column.default_sql.size() + column.generated_sql.size() + column.comment.size() +
             (column.missing_value ? column.missing_value->size() : 0);
  }
  for (const Index& index : table.indexes) {
    bytes += kLookupBytes + bytes_of(index.parts) + index.predicate_sql.size() +
             text_bytes(index.options) + index.comment.size() + index.constraint_comment.size();
    for (const IndexPart& part : index.parts) {
      bytes += part.expression_sql.size();
    }
  }
  for (const Check& check : table.checks) {
    bytes += check.sql.size() + check.comment.size();
  }
  for (const ForeignKey& key : table.foreign_keys) {
    bytes += key.comment.size();
  }
  for (const Policy& policy : table.row_security.policies) {
    bytes += sizeof(policy) + kLookupBytes + policy.of_old_rows.query.size() +
             policy.of_new_rows.query.size();
  }
  for (const Trigger& trigger : table.triggers) {
    bytes += sizeof(trigger) + kLookupBytes + trigger.when_sql.size() + trigger.comment.size() +
             text_bytes(trigger.arguments);
  }
  return bytes;
}

std::size_t bytes_of(const Routine& routine) {
  std::size_t bytes = sizeof(routine) + kLookupBytes + routine.body.size() +
                      routine.comment.size() + bytes_of(routine.parameters) +
                      text_bytes(routine.settings) + bytes_of(routine.event_triggers);
  for (const RoutineParameter& parameter : routine.parameters) {
    bytes += parameter.default_sql.size();
  }
  return bytes;
}

std::size_t bytes_of(const Role& role) {
  return sizeof(role) + 3 * kLookupBytes + text_bytes(role.settings.anywhere) +
         text_bytes(role.settings.in_database) + text_bytes(role.settings_of_all.anywhere) +
         text_bytes(role.settings_of_all.in_database) + bytes_of(role.member_of) +
         bytes_of(role.default_grants);
}

std::size_t bytes_of(const Access& access) {
  std::size_t bytes =
      sizeof(access) + bytes_of(access.columns) + (access.acl ? bytes_of(*access.acl) : 0);
  for (const Acl& acl : access.columns) {
    bytes += bytes_of(acl);
  }
  return bytes;
}

std::size_t bytes_of(const Schema& schema) { return sizeof(schema) + schema.comment.size(); }

std::size_t bytes_of(const Publication& publication) { return sizeof(publication); }

std::size_t bytes_of(const Subscription& subscription) {
  return sizeof(subscription) + subscription.connection.size();
}

std::size_t bytes_of(const types::EnumType& type) {
  return sizeof(type) + bytes_of(type.labels) + type.comment.size();
}

}  // namespace

std::size_t footprint_of(const Shape& shape) {
  return std::visit(
      [](const auto& pointer) -> std::size_t {
        if constexpr (requires { *pointer; }) {
          return kLookupBytes + bytes_of(*pointer);
        }
        return 0;
      },
      shape);
}

}  // namespace baton::catalog
