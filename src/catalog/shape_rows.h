// How shapes are stored in txn::kCatalogTree.
//
//   key:    the OID, then a piece number, both big-endian
//   value:  a piece of: the format version, the kind of shape, and its fields
//
// A table's row includes its indexes and constraints. The public schema exists from the start
// without a row, and dropping it writes a row with no name. An object's Access has a row of its
// own, under the OID plus 2^32.
#pragma once

#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "txn/transaction.h"
#include "txn/view.h"

namespace baton::catalog {

struct StoredShapes {
  std::vector<Schema> schemas;
  std::vector<TablePtr> tables;  // In OID order.
  std::vector<Publication> publications;
  std::vector<types::EnumType> enums;  // In OID order.
  std::vector<Role> roles;
  std::vector<Access> accesses;
};

// A table that is the same as one of `known`, which is in OID order, is shared and not decoded.
StoredShapes read_shapes(const txn::View& view, std::span<const TablePtr> known);

// The caller holds the exclusive table lock on the OID, or has just made it.
void write_shape(txn::Transaction& transaction, const Schema& schema);
void write_shape(txn::Transaction& transaction, const Table& table);
void write_shape(txn::Transaction& transaction, const Publication& publication);
void write_shape(txn::Transaction& transaction, const Role& role);
void write_shape(txn::Transaction& transaction, const types::EnumType& type);
void erase_shape(txn::Transaction& transaction, Oid oid);

// Names an object's Access, as a key and as a lock. The caller of the two below holds that lock.
constexpr std::uint64_t access_key(Oid object) { return std::uint64_t{1} << 32 | object; }
void write_access(txn::Transaction& transaction, const Access& access);
void erase_access(txn::Transaction& transaction, Oid object);

}  // namespace baton::catalog
