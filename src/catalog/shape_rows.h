// How shapes are stored in txn::kCatalogTree.
//
//   key:    the OID, then a piece number, both big-endian
//   value:  a piece of: the format version, the kind of shape, and its fields
//
// A table's row includes its indexes and constraints. The public schema exists from the start
// without a row, and dropping it writes a row with no name. An object's Access has a row of its
// own, under the OID plus 2^32. Above those lie the notes of change_notes.h.
#pragma once

#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "txn/transaction.h"

namespace baton::catalog {

class Session;

// The rows in which the view differs from `known`: of all, or of those with these keys.
std::vector<ShapeRow> read_changed_rows(const txn::View& view, const Catalog& known);
std::vector<ShapeRow> read_changed_rows(const txn::View& view, const Catalog& known,
                                        std::vector<std::uint64_t> keys);

// It may not have committed yet.
TxnId last_writer_of(txn::Store& store, Oid oid);

// The caller holds the exclusive table lock on the OID, or has just made it.
void write_shape(Session& session, const Schema& schema);
void write_shape(Session& session, const Table& table);
void write_shape(Session& session, const Publication& publication);
void write_shape(Session& session, const Role& role);
void write_shape(Session& session, const types::EnumType& type);
void write_shape(Session& session, const Routine& routine);
void write_shape(Session& session, const Subscription& subscription);
void erase_shape(Session& session, Oid oid);

// Names an object's Access, as a key and as a lock. The caller of the two below holds that lock.
constexpr std::uint64_t access_key(Oid object) { return std::uint64_t{1} << 32 | object; }
void write_access(Session& session, const Access& access);
void erase_access(Session& session, Oid object);

// The newest that a table may be stored in at the cluster's version.
std::uint32_t newest_shape_format(txn::Store& store);

}  // namespace baton::catalog
