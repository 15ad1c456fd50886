#include "sql/ddl/catalog_room.h"

#include "runtime/heap.h"
#include "runtime/heap_sizes.h"

namespace baton::sql::ddl {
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

std::size_t bytes_of(const catalog::Table& table) {
  std::size_t bytes = sizeof(table) + kLookupBytes + table.comment.size() + table.view_sql.size() +
                      text_bytes(table.options) + bytes_of(table.columns) +
                      bytes_of(table.indexes) + bytes_of(table.checks) +
                      bytes_of(table.foreign_keys) + bytes_of(table.listings) +
                      bytes_of(table.view_uses);
  for (const catalog::Column& column : table.columns) {
    bytes += column.default_sql.size() + column.generated_sql.size() + column.comment.size() +
             (column.missing_value ? column.missing_value->size() : 0);
  }
  for (const catalog::Index& index : table.indexes) {
    bytes += kLookupBytes + bytes_of(index.parts) + index.predicate_sql.size() +
             text_bytes(index.options) + index.comment.size() + index.constraint_comment.size();
    for (const catalog::IndexPart& part : index.parts) {
      bytes += part.expression_sql.size();
    }
  }
  for (const catalog::Check& check : table.checks) {
    bytes += check.sql.size() + check.comment.size();
  }
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    bytes += key.comment.size();
  }
  return bytes;
}

std::size_t bytes_of(const catalog::Rights& rights) {
  std::size_t bytes = 0;
  for (const catalog::Authority& each : rights.roles()) {
    bytes += sizeof(each) + kLookupBytes + text_bytes(each.role().settings) +
             bytes_of(each.role().member_of) + bytes_of(each.role().default_grants);
  }
  for (const auto& [object, access] : rights.accesses()) {
    bytes += sizeof(access) + bytes_of(access.columns) + (access.acl ? bytes_of(*access.acl) : 0);
    for (const catalog::Acl& acl : access.columns) {
      bytes += bytes_of(acl);
    }
  }
  return bytes;
}

std::size_t bytes_of(const catalog::Catalog& catalog) {
  // Tables are shared between versions. The rest is in each of the two that are always kept.
  std::size_t own = bytes_of(catalog.rights()) +
                    catalog.publications().size() * (sizeof(catalog::Publication) + kNameBytes);
  for (const catalog::Schema& schema : catalog.schemas()) {
    own += sizeof(schema) + kNameBytes + schema.comment.size();
  }
  for (const types::EnumType& type : catalog.enums()) {
    own += sizeof(type) + bytes_of(type.labels) + type.comment.size();
  }
  std::size_t bytes = 2 * own;
  for (const catalog::TablePtr& table : catalog.tables()) {
    bytes += bytes_of(*table);
  }
  return bytes;
}

}  // namespace

CatalogRoom::CatalogRoom(const Context& context, For purpose)
    : session_(context.session),
      is_restoring_(context.is_restoring),
      share_(runtime::heap::share_of_the_catalog() / 8 *
             ((is_restoring_ ? 16 : 8) + (purpose == For::kRights ? 1 : 0))) {
  // It cannot be much larger than the heap that holds it, so most statements measure nothing.
  if (runtime::heap::usage().used > static_cast<std::int64_t>(share_ / 2)) {
    const std::size_t bytes = bytes_of(*session_.newest_catalog());
    full_at_ = is_full(bytes) ? std::optional(bytes) : std::nullopt;
  }
}

// What other transactions have added, or old versions still hold, shows only in the whole heap.
// Beside a small catalog, a full heap is the work of queries, and in a restore of its loads.
bool CatalogRoom::is_full(std::size_t bytes) const {
  const runtime::heap::Usage heap = runtime::heap::usage();
  return bytes > share_ || (!is_restoring_ && bytes > share_ / 4 && heap.used > heap.limit);
}

void CatalogRoom::require() const {
  if (full_at_ && is_full(*full_at_)) {
    throw SqlError(sqlstate::kOutOfMemory, "out of memory for definitions")
        .with_detail(fmt::format("Tables, roles and other objects take {} bytes. They may take {}, "
                                 "if statements leave that free.",
                                 *full_at_, share_))
        .with_hint("Give the node more memory, or drop what is not needed.");
  }
}

void CatalogRoom::require_if_grown() const {
  if (full_at_ && bytes_of(*session_.newest_catalog()) > *full_at_) {
    require();
  }
}

}  // namespace baton::sql::ddl
