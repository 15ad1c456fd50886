#include "catalog/change_format.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "catalog/column_set.h"
#include "catalog/generated_columns.h"
#include "catalog/logged_names.h"
#include "catalog/partitions.h"
#include "types/array.h"

namespace baton::catalog {
namespace {

constexpr std::uint64_t kFormatVersion = 3;
constexpr std::uint64_t kVersionWithoutRoots = 2;

bool has_roots(const Table& table) {
  return (table.partitioning || table.partition_of != kNoOid) &&
         std::ranges::any_of(table.listings, [](const Listing& each) {
           return each.publication.via_partition_root;
         });
}

// These follow a column of such a type, which no earlier release had.
void describe_enum(const Catalog& catalog, types::TypeId id, ByteWriter& out) {
  if (types::enum_of(id) == types::TypeId::kInvalid) {
    return;
  }
  const types::EnumType& type = *catalog.find_enum(raw(types::enum_of(id)));
  out.sized(catalog.schema_name(type.schema)).sized(type.name).varint(0);
}

void decode_enum(ByteReader& in, StreamShape::Column& column) {
  column.enum_type.oid = raw(types::enum_of(column.type.id));
  if (column.enum_type.oid == kNoOid) {
    return;
  }
  column.enum_schema = in.sized();
  column.enum_type.name = in.sized();
  column.enum_type.labels = decode_labels(in);
}

}  // namespace

types::Value read_cell(const types::Storage& storage, std::string_view bytes) {
  if (storage.width() == 0) {
    return storage.decode(bytes);
  }
  std::array<char, sizeof(std::uint64_t)> stored{};
  bytes.copy(stored.data(), stored.size());
  return storage.load_fixed(stored.data());
}

std::vector<std::pair<types::TypeId, types::Value>> named_values_in(types::TypeId id,
                                                                    types::Value value) {
  std::vector<std::pair<types::TypeId, types::Value>> found;
  for (std::vector left{std::pair(id, value)}; !left.empty();) {
    const auto [type, part] = left.back();
    left.pop_back();
    if (part.is_null()) {
      continue;
    }
    if (types::is_enum(type) || holds_object_names(type)) {
      found.emplace_back(type, part);
    } else if (types::is_record(type)) {
      for (const types::Field& field : types::record_fields(part)) {
        left.emplace_back(field.type, field.value);
      }
    } else if (types::object_of(type) != kNoOid) {
      const types::Array array = types::Array::unpack(part);
      for (const types::Value element : array.elements) {
        left.emplace_back(array.element_type, element);
      }
    }
  }
  std::ranges::reverse(found);
  return found;
}

void encode_labels(const types::EnumType& type, types::TypeId id, types::Value value,
                   std::string& out) {
  absl::InlinedVector<const types::EnumLabel*, 1> used;
  const auto use = [&](types::Value each) {
    const std::string_view rank = types::rank_of(each);
    const auto label = std::ranges::lower_bound(type.labels, rank, {}, &types::EnumLabel::rank);
    if (label == type.labels.end() || label->rank != rank) {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "enum {} no longer has this value",
                     type.name);
    }
    used.push_back(&*label);
  };
  if (types::is_array(id)) {
    for (const types::Value element : types::Array::unpack(value).elements) {
      if (!element.is_null()) {
        use(element);
      }
    }
    std::ranges::sort(used);
    used.erase(std::unique(used.begin(), used.end()), used.end());
  } else {
    use(value);
  }
  ByteWriter writer(out);
  writer.varint(used.size());
  for (const types::EnumLabel* label : used) {
    writer.sized(label->text).sized(label->rank);
  }
}

std::vector<types::EnumLabel> decode_labels(ByteReader& in) {
  std::vector<types::EnumLabel> labels;
  for (std::uint64_t left = in.varint(); left > 0; --left) {
    labels.push_back({kNoOid, std::string(in.sized()), std::string(in.sized())});
  }
  return labels;
}

txn::ChangeShapePtr StreamShape::describe(const Catalog& catalog, const Table& table) {
  std::string_view name = table.name;
  name.remove_prefix(name.starts_with(kHiddenNamePrefix) ? 1 : 0);
  std::string bytes;
  ByteWriter out(bytes);
  const bool is_rooted = has_roots(table);
  out.varint(is_rooted ? kFormatVersion : kVersionWithoutRoots);
  out.varint(table.oid).sized(catalog.schema_name(table.schema)).sized(name);
  const std::vector<ColumnPosition> live = logged_columns(catalog, table);
  const std::vector<ColumnPosition> identity = identity_columns(catalog, table);
  out.varint(table.replica_identity).varint(live.size());
  for (const ColumnPosition position : live) {
    const catalog::Column& column = table.columns[position];
    out.sized(column.name).varint(column.type.id).fixed(column.type.typmod);
    out.varint(contains(identity, position));
    describe_enum(catalog, column.type.id, out);
  }
  if (is_rooted) {
    out.varint(table.partitioning.has_value());
  }
  for (const Listing& listing : table.listings) {
    out.sized(listing.publication.name).varint(listing.publication.kinds);
    out.varint(listing.publication.oid);
    if (is_rooted) {
      const Table& root = published_as(catalog, table, listing);
      out.varint(listing.publication.via_partition_root).varint(root.oid);
      out.sized(catalog.schema_name(root.schema)).sized(root.name);
      out.varint(lineage_of(catalog, root).size());
    }
  }
  if (bytes.size() > log::kMaxPayloadBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the names in published table \"{}\" take more than {} bytes", name,
                   log::kMaxPayloadBytes);
  }
  return std::make_shared<const txn::ChangeShape>(std::move(bytes));
}

StreamShape StreamShape::decode(std::string_view bytes) {
  ByteReader in(bytes);
  const std::uint64_t format = in.varint();
  if (format == 0 || format > kFormatVersion) {
    throw unsupported(fmt::format("version {} of the change format", format));
  }
  StreamShape shape{in.varint<Oid>(), std::string(in.sized()), std::string(in.sized()),
                    in.varint<ReplicaIdentity>()};
  for (std::uint64_t left = in.varint(); left > 0; --left) {
    shape.columns.push_back({std::string(in.sized()),
                             {in.varint<types::TypeId>(), in.fixed<std::int32_t>()},
                             in.varint<bool>()});
    decode_enum(in, shape.columns.back());
  }
  const bool is_rooted = format > kVersionWithoutRoots;
  shape.is_partitioned = is_rooted && in.varint<bool>();
  while (!in.done()) {
    shape.publications.push_back({std::string(in.sized()), in.varint<ChangeKinds>(),
                                  format == 1 ? kNoOid : in.varint<Oid>()});
    if (is_rooted) {
      const bool goes_via_root = in.varint<bool>();
      const Root root{in.varint<Oid>(), std::string(in.sized()), std::string(in.sized()),
                      in.varint()};
      shape.publications.back().root = goes_via_root ? std::optional(root) : std::nullopt;
    }
  }
  shape.cells_have_labels = format != 1;
  return shape;
}

const Index* identity_index(const Table& table) {
  if (table.replica_identity == ReplicaIdentity::kIndex) {
    return table.find_index(table.identity_index);
  }
  const Index* key = table.declared_primary_key();
  return table.replica_identity == ReplicaIdentity::kDefault && key != nullptr &&
                 !key->is_deferrable()
             ? key
             : nullptr;
}

const Table& published_as(const Catalog& catalog, const Table& table, const Listing& listing) {
  const Table* highest = &table;
  if (listing.publication.via_partition_root) {
    for (const Table* above : lineage_of(catalog, table)) {
      if (std::ranges::count(above->listings, listing.publication.oid,
                             [](const Listing& each) { return each.publication.oid; }) != 0) {
        highest = above;
      }
    }
  }
  return *highest;
}

std::vector<ColumnPosition> logged_columns(const Catalog& catalog, const Table& table) {
  for (const Listing& listing : table.listings) {
    if (const Table& root = published_as(catalog, table, listing); root.oid != table.oid) {
      return positions_in(table, root, published_columns(root));
    }
  }
  return published_columns(table);
}

std::vector<ColumnPosition> identity_columns(const Catalog& catalog, const Table& table) {
  std::vector<ColumnPosition> columns = logged_columns(catalog, table);
  if (table.replica_identity != ReplicaIdentity::kFull) {
    const Index* index = identity_index(table);
    std::erase_if(columns, [&](ColumnPosition each) {
      return index == nullptr || !contains(index->uses, each);
    });
  }
  return columns;
}

ChangeKinds published_kinds(const Table& table) {
  ChangeKinds kinds = 0;
  for (const Listing& listing : table.listings) {
    kinds |= !table.partitioning || listing.publication.via_partition_root
                 ? listing.publication.kinds
                 : 0;
  }
  return kinds;
}

}  // namespace baton::catalog
