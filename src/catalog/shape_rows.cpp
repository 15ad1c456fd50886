#include "catalog/shape_rows.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <concepts>
#include <tuple>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "catalog/keys.h"
#include "catalog/virtual_table.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kScanBatch = 256;

enum class ShapeKind : std::uint8_t { kSchema, kTable, kRole, kAccess, kPublication, kEnum };

// Each shape's stored fields, listed once for both writing and reading.
auto fields(types::Type& t) { return std::tie(t.id, t.typmod); }
auto fields(Schema& s) { return std::tie(s.oid, s.name, s.comment); }
auto fields(Column& c) {
  return std::tie(c.name, c.type, c.not_null, c.dropped, c.default_sql, c.default_oid,
                  c.default_uses, c.identity, c.identity_sequence, c.added_in, c.dropped_in,
                  c.missing_value, c.comment);
}
auto fields(IndexPart& p) {
  return std::tie(p.column, p.expression_sql, p.type, p.descending, p.nulls_first, p.nullable);
}
auto fields(Index& i) {
  return std::tie(i.oid, i.name, i.tree, i.parts, i.included, i.unique, i.nulls_distinct,
                  i.constraint, i.constraint_oid, i.predicate_sql, i.uses, i.readable, i.options,
                  i.comment, i.constraint_comment);
}
auto fields(Check& c) { return std::tie(c.oid, c.name, c.sql, c.uses, c.validated, c.comment); }
auto fields(ForeignKey& k) {
  return std::tie(k.oid, k.name, k.columns, k.parent, k.parent_index, k.parent_columns, k.on_update,
                  k.on_delete, k.match_full, k.validated, k.comment);
}
auto fields(Sequence& s) {
  return std::tie(s.type, s.start, s.increment, s.min, s.max, s.cache, s.cycle, s.counter,
                  s.first_value, s.owner_table, s.owner_column);
}
auto fields(Dependency& d) { return std::tie(d.relation, d.columns); }
auto fields(Publication& p) { return std::tie(p.oid, p.name, p.all_tables, p.kinds); }
auto fields(Listing& l) { return std::tie(l.oid, l.publication); }
auto fields(Table& t) {
  return std::tie(t.oid, t.schema, t.name, t.kind, t.revision, t.columns, t.options, t.comment,
                  t.tree, t.large_value_tree, t.row_counter, t.layout_version, t.indexes, t.checks,
                  t.foreign_keys, t.referenced_by, t.listings, t.replica_identity, t.identity_index,
                  t.view_sql, t.view_uses, t.sequence);
}
auto fields(types::EnumLabel& l) { return std::tie(l.oid, l.text, l.rank); }
auto fields(types::EnumType& e) { return std::tie(e.oid, e.schema, e.name, e.labels, e.comment); }
auto fields(Grant& g) { return std::tie(g.grantee, g.grantor, g.privileges, g.grantable); }
auto fields(Access& a) { return std::tie(a.object, a.owner, a.acl, a.columns, a.dropped_by); }
auto fields(Membership& m) { return std::tie(m.role, m.grantor, m.admin); }
auto fields(DefaultGrants& d) { return std::tie(d.oid, d.schema, d.kind, d.acl); }
auto fields(Role& r) {
  return std::tie(r.oid, r.name, r.superuser, r.inherit, r.create_role, r.create_database, r.login,
                  r.replication, r.bypass_row_security, r.connection_limit, r.valid_until,
                  r.verifier, r.member_of, r.settings, r.default_grants);
}

// Format 2 stores these after the others. A shape of format 1 leaves them at their defaults.
auto later_fields(auto& /*shape*/) { return std::tie(); }
auto later_fields(Column& c) { return std::tie(c.generated_sql, c.generated_uses); }
auto later_fields(Index& i) { return std::tie(i.timing, i.named_primary); }
auto later_fields(ForeignKey& k) { return std::tie(k.timing); }
auto later_fields(Check& c) { return std::tie(c.immutable); }

// These follow a table, if any of them is set.
void for_each_mark(auto& table, auto visit) {
  std::ranges::for_each(table.columns, visit, &Column::postponed);
  std::ranges::for_each(table.indexes, visit, &Index::fault);
  std::ranges::for_each(table.checks, visit, &Check::postponed);
}

template <typename T>
concept Number = std::integral<T> || std::is_enum_v<T>;
template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
void put(ByteWriter& out, T& value) {
  if constexpr (Number<T>) {
    out.varint(value);
  } else if constexpr (std::same_as<T, std::string>) {
    out.sized(value);
  } else if constexpr (Optional<T>) {
    out.varint(value.has_value());
    if (value) {
      put(out, *value);
    }
  } else if constexpr (Vector<T>) {
    out.varint(value.size());
    for (auto& element : value) {
      put(out, element);
    }
  } else {
    std::apply([&](auto&... field) { (put(out, field), ...); },
               std::tuple_cat(fields(value), later_fields(value)));
  }
}

struct ShapeReader : ByteReader {
  using ByteReader::ByteReader;
  std::uint64_t format = varint();
};

template <typename T>
void get(ShapeReader& in, T& value) {
  if constexpr (Number<T>) {
    value = in.varint<T>();
  } else if constexpr (std::same_as<T, std::string>) {
    value = in.sized();
  } else if constexpr (Optional<T>) {
    if (in.varint<bool>()) {
      get(in, value.emplace());
    }
  } else if constexpr (Vector<T>) {
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      get(in, value.emplace_back());
    }
  } else {
    const auto get_all = [&](auto&... field) { (get(in, field), ...); };
    std::apply(get_all, fields(value));
    if (in.format >= 2) {
      std::apply(get_all, later_fields(value));
    }
  }
}

template <typename Shape>
std::string encode(ShapeKind kind, Shape shape) {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(kShapeFormat).varint(kind);
  put(out, shape);
  return bytes;
}

// Columns: last_value, log_cnt, is_called.
void sequence_row(const VirtualContext& context, RowSink& sink) {
  const CounterState state = context.session.read_sequence(context.table);
  sink.add(std::array{types::Value::of_int(state.last), types::Value::of_int(0),
                      types::Value::of_bool(state.called)});
}

std::uint64_t fingerprint_of(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

void decode(std::string_view bytes, StoredShapes& shapes) {
  ShapeReader in(bytes);
  if (in.format == 0 || in.format > kShapeFormat) {
    throw SqlError(sqlstate::kDataCorrupted,
                   "the catalog has format version {}, and this server reads up to {}", in.format,
                   kShapeFormat);
  }
  const auto kind = in.varint<ShapeKind>();
  if (kind == ShapeKind::kSchema) {
    get(in, shapes.schemas.emplace_back());
  } else if (kind == ShapeKind::kPublication) {
    get(in, shapes.publications.emplace_back());
    shapes.publications.back().first_name = in.done() ? "" : in.sized();
  } else if (kind == ShapeKind::kEnum) {
    get(in, shapes.enums.emplace_back());
  } else if (kind == ShapeKind::kRole) {
    get(in, shapes.roles.emplace_back());
  } else if (kind == ShapeKind::kAccess) {
    get(in, shapes.accesses.emplace_back());
  } else {
    Table table{.fingerprint = fingerprint_of(bytes),
                .format = static_cast<std::uint32_t>(in.format)};
    get(in, table);
    if (!in.done()) {
      for_each_mark(table, [&](auto& mark) { get(in, mark); });
    }
    table.virtual_rows = table.kind == TableKind::kSequence ? sequence_row : nullptr;
    shapes.tables.push_back(std::make_shared<const Table>(std::move(table)));
  }
}

std::string piece_key(std::uint64_t oid, std::uint64_t piece) {
  std::string key;
  append_number(oid, key);
  append_number(piece, key);
  return key;
}

// Replaces whatever is stored under the OID. No bytes leave no row.
void replace_pieces(txn::Transaction& transaction, std::uint64_t oid, std::string_view bytes) {
  const txn::View view = transaction.newest_view();
  std::string stored;
  for (std::uint64_t piece = 0;; ++piece) {
    const std::string key = piece_key(oid, piece);
    const std::string_view value = bytes.substr(0, txn::kMaxValueBytes);
    bytes.remove_prefix(value.size());
    const bool exists = view.read(txn::kCatalogTree, key, stored);
    if (!exists && value.empty()) {
      return;
    }
    constexpr auto kNewest = txn::Basis::kNewest;
    constexpr auto kDone = txn::Outcome::kDone;
    bool written = false;
    if (!exists) {
      written = transaction.insert(view, txn::kCatalogTree, key, value);
    } else if (value.empty()) {
      written = transaction.erase(view, txn::kCatalogTree, key, kNewest, stored) == kDone;
    } else {
      written = transaction.update(view, txn::kCatalogTree, key, value, kNewest, stored) == kDone;
    }
    CHECK(written, "the shape of {} changed while it was locked", oid);
  }
}

}  // namespace

StoredShapes read_shapes(const txn::View& view, std::span<const TablePtr> known) {
  StoredShapes shapes;
  std::uint64_t oid = kNoOid;
  std::string bytes;
  const auto finish_shape = [&] {
    while (!known.empty() && known.front()->oid < oid) {
      known = known.subspan(1);
    }
    if (!known.empty() && known.front()->fingerprint == fingerprint_of(bytes)) {
      shapes.tables.push_back(known.front());
    } else if (!bytes.empty()) {
      decode(bytes, shapes);
    }
    bytes.clear();
  };
  txn::Scan scan(view, txn::kCatalogTree, {}, txn::Direction::kForward);
  for (auto entries = scan.next(kScanBatch); !entries.empty(); entries = scan.next(kScanBatch)) {
    for (const txn::Entry& entry : entries) {
      if (const std::uint64_t next = __builtin_bswap64(load<std::uint64_t>(entry.key.data()));
          next != oid) {
        finish_shape();
        oid = next;
      }
      bytes += entry.value;
    }
  }
  finish_shape();

  if (std::ranges::find(shapes.schemas, kPublicSchema, &Schema::oid) == shapes.schemas.end()) {
    shapes.schemas.push_back({kPublicSchema, "public", "standard public schema"});
  }
  std::erase_if(shapes.schemas, [](const Schema& schema) { return schema.name.empty(); });
  return shapes;
}

void write_shape(txn::Transaction& transaction, const Schema& schema) {
  replace_pieces(transaction, schema.oid, encode(ShapeKind::kSchema, schema));
}

void write_shape(txn::Transaction& transaction, const Table& table) {
  std::string marks;
  for_each_mark(table, [&](auto mark) { ByteWriter(marks).varint(mark); });
  const bool is_marked = marks.find_first_not_of('\0') != std::string::npos;
  replace_pieces(transaction, table.oid,
                 encode(ShapeKind::kTable, table) + (is_marked ? marks : ""));
}

void write_shape(txn::Transaction& transaction, const Role& role) {
  replace_pieces(transaction, role.oid, encode(ShapeKind::kRole, role));
}

void write_shape(txn::Transaction& transaction, const Publication& publication) {
  std::string bytes = encode(ShapeKind::kPublication, publication);
  ByteWriter(bytes).sized(publication.first_name);
  replace_pieces(transaction, publication.oid, bytes);
}

void write_shape(txn::Transaction& transaction, const types::EnumType& type) {
  replace_pieces(transaction, type.oid, encode(ShapeKind::kEnum, type));
}

void write_access(txn::Transaction& transaction, const Access& access) {
  replace_pieces(transaction, access_key(access.object), encode(ShapeKind::kAccess, access));
}

void erase_access(txn::Transaction& transaction, Oid object) {
  replace_pieces(transaction, access_key(object), {});
}

void erase_shape(txn::Transaction& transaction, Oid oid) {
  if (oid == kPublicSchema) {
    write_shape(transaction, Schema{kPublicSchema, ""});
  } else {
    replace_pieces(transaction, oid, {});
  }
}

}  // namespace baton::catalog
