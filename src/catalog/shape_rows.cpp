#include "catalog/shape_rows.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <concepts>
#include <tuple>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "base/forms.h"
#include "catalog/change_notes.h"
#include "catalog/keys.h"
#include "catalog/named_objects.h"
#include "catalog/virtual_table.h"
#include "tree/descent.h"
#include "txn/scan.h"
#include "txn/store.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kScanBatch = 256;

enum class ShapeKind : std::uint8_t {
  kSchema,
  kTable,
  kRole,
  kAccess,
  kPublication,
  kEnum,
  kRoutine,
  kSubscription
};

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
auto fields(Trigger& t) {
  return std::tie(t.oid, t.name, t.routine, t.before, t.for_each_row, t.events, t.columns,
                  t.when_sql, t.uses, t.arguments, t.old_table, t.new_table, t.constraint_oid,
                  t.timing, t.state, t.comment, t.inherits);
}
auto fields(RoutineParameter& p) { return std::tie(p.name, p.type, p.mode, p.default_sql); }
auto fields(Aggregation& a) { return std::tie(a.transition, a.state, a.initial, a.final); }
auto fields(EventTrigger& t) { return std::tie(t.oid, t.name, t.at_start, t.tags, t.state); }
auto fields(Routine& r) {
  return std::tie(r.oid, r.schema, r.name, r.is_procedure, r.parameters, r.result, r.returns_set,
                  r.language, r.body, r.volatility, r.parallel, r.strict, r.security_definer,
                  r.leakproof, r.cost, r.rows, r.settings, r.comment, r.revision, r.extension,
                  r.aggregation, r.event_triggers);
}
auto fields(Subscription& s) {
  return std::tie(s.oid, s.name, s.revision, s.connection, s.publications, s.slot, s.enabled,
                  s.cluster, s.binary, s.disable_on_error, s.run_as_owner, s.any_origin, s.failover,
                  s.streaming, s.synchronous_commit, s.skipped, s.progress, s.filling);
}
auto fields(Grant& g) { return std::tie(g.grantee, g.grantor, g.privileges, g.grantable); }
auto fields(Access& a) { return std::tie(a.object, a.owner, a.acl, a.columns, a.dropped_by); }
auto fields(Membership& m) { return std::tie(m.role, m.grantor, m.admin); }
auto fields(DefaultGrants& d) { return std::tie(d.oid, d.schema, d.kind, d.acl); }
auto fields(Role& r) {
  return std::tie(r.oid, r.name, r.superuser, r.inherit, r.create_role, r.create_database, r.login,
                  r.replication, r.bypass_row_security, r.connection_limit, r.valid_until,
                  r.verifier, r.member_of, r.settings.anywhere, r.default_grants);
}
// These follow a role, if it has any of them.
auto database_settings(Role& r) {
  return std::array{&r.settings.in_database, &r.settings_of_all.anywhere,
                    &r.settings_of_all.in_database};
}

// Format 2 stores these after the others. A shape of format 1 leaves them at their defaults.
auto later_fields(auto& /*shape*/) { return std::tie(); }
auto later_fields(Column& c) { return std::tie(c.generated_sql, c.generated_uses); }
auto later_fields(Index& i) { return std::tie(i.timing, i.named_primary); }
auto later_fields(ForeignKey& k) { return std::tie(k.timing); }
auto later_fields(Check& c) { return std::tie(c.immutable); }

auto fields(Extension& e) { return std::tie(e.oid, e.name, e.comment); }
auto fields(RowTest& t) { return std::tie(t.query, t.uses); }
auto fields(Policy& p) {
  return std::tie(p.oid, p.name, p.command, p.permissive, p.roles, p.of_old_rows, p.of_new_rows);
}
auto fields(RowSecurity& s) { return std::tie(s.enabled, s.forced, s.policies); }
auto fields(Rule& r) { return std::tie(r.oid, r.name, r.ignored); }
auto fields(PartitionSlot& s) { return std::tie(s.from, s.to, s.table); }
auto fields(Partitioning& p) {
  return std::tie(p.strategy, p.key, p.slots, p.default_partition, p.membership_changes);
}
auto fields(BoundValue& v) { return std::tie(v.kind, v.packed); }
auto fields(PartitionBound& b) { return std::tie(b.from, b.to, b.modulus, b.remainder); }

// And format 4 these.
auto fields_of_format_4(auto& /*shape*/) { return std::tie(); }
auto fields_of_format_4(Index& i) { return std::tie(i.inherits, i.excludes_overlaps); }
auto fields_of_format_4(IndexPart& p) { return std::tie(p.tokens); }
auto fields_of_format_4(Schema& s) { return std::tie(s.extensions); }
auto fields_of_format_4(types::Type& t) { return std::tie(t.domain); }
auto fields_of_format_4(ForeignKey& k) { return std::tie(k.inherits); }
auto fields_of_format_4(Publication& p) { return std::tie(p.via_partition_root); }
auto fields_of_format_4(Table& t) {
  return std::tie(t.partitioning, t.partition_of, t.bound, t.is_populated, t.triggers,
                  t.row_security, t.rules);
}

// These follow a table, if any of them is set.
void for_each_mark(auto& table, auto visit) {
  std::ranges::for_each(table.columns, visit, &Column::postponed);
  std::ranges::for_each(table.indexes, visit, &Index::fault);
  std::ranges::for_each(table.checks, visit, &Check::postponed);
}

// From cluster version 6, these follow the marks if any is set, after a number that is past any
// index's position.
constexpr std::uint64_t kColumnPlacesTag = 1 << 20;
void for_each_place(auto& table, auto visit) {
  std::ranges::for_each(table.columns, visit, &Column::storage);
  std::ranges::for_each(table.columns, visit, &Column::stored_first);
}

// And after this one, whether each index stores its INCLUDE columns, if any does.
constexpr std::uint64_t kStoredIncludedTag = kColumnPlacesTag + 1;

template <typename T>
concept Number = std::integral<T> || std::is_enum_v<T>;
template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
void put(ByteWriter& out, T& value) {
  if constexpr (std::same_as<T, char>) {
    out.varint(static_cast<unsigned char>(value));
  } else if constexpr (Number<T>) {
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
               std::tuple_cat(fields(value), later_fields(value), fields_of_format_4(value)));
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
    if (in.format >= 4) {
      std::apply(get_all, fields_of_format_4(value));
    }
  }
}

template <typename Shape>
std::string encode(ShapeKind kind, Shape shape, std::uint32_t format = kLeastShapeFormat) {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(format).varint(kind);
  put(out, shape);
  return bytes;
}

std::string encode_table(Table table, std::uint32_t newest_format) {
  std::string marks;
  for_each_mark(table, [&](auto mark) { ByteWriter(marks).varint(mark); });
  std::string places;
  for_each_place(table, [&](auto place) { ByteWriter(places).varint(place); });
  if (places.find_first_not_of('\0') != std::string::npos) {
    ByteWriter(marks).varint(kColumnPlacesTag).bytes(places);
  }
  if (std::ranges::any_of(table.indexes, &Index::stores_included)) {
    ByteWriter(marks).varint(kStoredIncludedTag);
    for (const Index& index : table.indexes) {
      ByteWriter(marks).varint(index.stores_included);
    }
  }
  const bool is_marked = marks.find_first_not_of('\0') != std::string::npos;
  const std::uint32_t format = std::clamp(table.format, kLeastShapeFormat, newest_format);
  return encode(ShapeKind::kTable, std::move(table), format) + (is_marked ? marks : "");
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

template <typename T>
std::shared_ptr<T> decode_as(ShapeReader& in) {
  auto shape = std::make_shared<T>();
  get(in, *shape);
  return shape;
}

// Release 0.5.0 lists its corrected indexes here, by position. Nothing counts after a number that
// is neither a position nor a tag.
void read_after_marks(ShapeReader& in, Table& table) {
  while (!in.done()) {
    if (const std::uint64_t number = in.varint(); number < table.indexes.size()) {
      Index& index = table.indexes[number];
      index.has_corrected_keys = true;
      index.readable = in.varint<bool>();
      index.fault = in.varint<IndexFault>();
    } else if (number == kColumnPlacesTag) {
      for_each_place(table, [&](auto& place) { get(in, place); });
    } else if (number == kStoredIncludedTag) {
      std::ranges::for_each(table.indexes, [&](Index& index) { get(in, index.stores_included); });
    } else {
      return;
    }
  }
}

TablePtr decode_table(ShapeReader& in) {
  const auto table = decode_as<Table>(in);
  table->format = static_cast<std::uint32_t>(in.format);
  if (!in.done()) {
    for_each_mark(*table, [&](auto& mark) { get(in, mark); });
  }
  read_after_marks(in, *table);
  table->virtual_rows = table->kind == TableKind::kSequence ? sequence_row : nullptr;
  return table;
}

Shape decode_shape(std::string_view bytes) {
  ShapeReader in(bytes);
  if (in.format == 0 || in.format > kShapeFormat) {
    throw SqlError(sqlstate::kDataCorrupted,
                   "the catalog has format version {}, and this server reads up to {}", in.format,
                   kShapeFormat);
  }
  switch (in.varint<ShapeKind>()) {
    case ShapeKind::kSchema:
      return decode_as<Schema>(in);
    case ShapeKind::kTable:
      return decode_table(in);
    case ShapeKind::kRole: {
      auto role = decode_as<Role>(in);
      if (!in.done()) {
        std::ranges::for_each(database_settings(*role), [&](auto* list) { get(in, *list); });
      }
      return role;
    }
    case ShapeKind::kAccess: {
      auto access = decode_as<Access>(in);
      if (!in.done()) {
        get(in, access->last_row_security.emplace());
      }
      return access;
    }
    case ShapeKind::kPublication: {
      auto publication = decode_as<Publication>(in);
      publication->first_name = in.done() ? "" : in.sized();
      if (!in.done()) {
        publication->grown_at = in.varint<Lsn>();
        publication->whole_from = in.varint<Lsn>();
      }
      return publication;
    }
    case ShapeKind::kEnum:
      return decode_as<types::EnumType>(in);
    case ShapeKind::kSubscription:
      return decode_as<Subscription>(in);
    case ShapeKind::kRoutine:
      return decode_as<Routine>(in);
  }
  throw SqlError(sqlstate::kDataCorrupted, "the catalog has a row of an unknown kind");
}

void add_if_changed(std::uint64_t key, std::string_view bytes, const Catalog& known,
                    std::vector<ShapeRow>& changed) {
  const ShapeRow* old = known.rows().find(key);
  if (bytes.empty() && old != nullptr) {
    changed.push_back({key});
  } else if (!bytes.empty() && (old == nullptr || old->fingerprint != fingerprint_of(bytes))) {
    const std::uint64_t fingerprint = fingerprint_of(bytes);
    changed.push_back({key, decode_shape(bytes), fingerprint});
  }
}

std::string piece_key(std::uint64_t oid, std::uint64_t piece) {
  std::string key;
  append_number(oid, key);
  append_number(piece, key);
  return key;
}

void require_none_temporary(const std::vector<Oid>& used, std::string_view user) {
  if (std::ranges::any_of(used, is_temporary)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "\"{}\" is not temporary, so it cannot depend on a temporary relation", user);
  }
}

// Replaces whatever is stored under the OID. No bytes leave no row.
void replace_pieces(Session& session, std::uint64_t oid, std::string_view bytes) {
  session.will_write(oid);
  txn::Transaction& transaction = session.transaction();
  const txn::View view = transaction.newest_view();
  std::string stored;
  for (std::uint64_t piece = 0;; ++piece) {
    const std::string key = piece_key(oid, piece);
    const std::string_view value = bytes.substr(0, txn::kValuePieceBytes);
    bytes.remove_prefix(value.size());
    const bool exists = view.of(txn::kCatalogTree).read(key, stored);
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
    if (piece == 0) {
      add_change_note(transaction, oid);
    }
  }
}

}  // namespace

std::vector<ShapeRow> read_changed_rows(const txn::View& view, const Catalog& known) {
  std::vector<ShapeRow> changed;
  auto unseen = known.rows().begin();
  std::uint64_t key = kNoOid;
  std::string bytes;
  const auto turn_to = [&](std::uint64_t next) {
    add_if_changed(key, bytes, known, changed);
    for (; unseen != known.rows().end() && unseen.key() < next; ++unseen) {
      if (unseen.key() != key) {
        changed.push_back({unseen.key()});
      }
    }
    key = next;
    bytes.clear();
  };
  txn::Scan scan(view.of(txn::kCatalogTree), {"", piece_key(kChangeNotesKey, 0)},
                 txn::Direction::kForward);
  for (auto entries = scan.next(kScanBatch); !entries.empty(); entries = scan.next(kScanBatch)) {
    for (const txn::Entry& entry : entries) {
      if (const std::uint64_t next = __builtin_bswap64(load<std::uint64_t>(entry.key.data()));
          next != key) {
        turn_to(next);
      }
      bytes += entry.value;
    }
  }
  turn_to(kChangeNotesKey);
  return changed;
}

std::vector<ShapeRow> read_changed_rows(const txn::View& view, const Catalog& known,
                                        std::vector<std::uint64_t> keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::vector<ShapeRow> changed;
  std::string piece;
  for (const std::uint64_t key : keys) {
    std::string bytes;
    for (std::uint64_t i = 0; view.of(txn::kCatalogTree).read(piece_key(key, i), piece); ++i) {
      bytes += piece;
    }
    add_if_changed(key, bytes, known, changed);
  }
  return changed;
}

TxnId last_writer_of(txn::Store& store, Oid oid) {
  return store.last_writer_of(txn::kCatalogTree, piece_key(oid, 0));
}

std::uint32_t newest_shape_format(txn::Store& store) {
  static_assert(kShapeFormat == 6, "a new format needs a NewForm, and a line here");
  return admits(store.log().version(), NewForm::kShapeFormat6) ? 6 : 5;
}

void write_shape(Session& session, const Schema& schema) {
  replace_pieces(session, schema.oid, encode(ShapeKind::kSchema, schema));
}

void write_shape(Session& session, const Table& table) {
  if (table.is_temporary()) {
    const auto shape = std::make_shared<Table>(table);
    shape->virtual_rows = table.kind == TableKind::kSequence ? sequence_row : nullptr;
    return session.change_temporary().set(table.oid, shape);
  }
  require_none_temporary(dependencies_of(table), table.name);
  require_none_temporary(objects_used_by(table), table.name);
  replace_pieces(session, table.oid,
                 encode_table(table, newest_shape_format(session.transaction().store())));
}

void write_shape(Session& session, const Role& role) {
  std::string bytes = encode(ShapeKind::kRole, role);
  Role copy = role;
  if (!std::ranges::all_of(database_settings(copy), &std::vector<std::string>::empty)) {
    ByteWriter out(bytes);
    std::ranges::for_each(database_settings(copy), [&](auto* list) { put(out, *list); });
  }
  replace_pieces(session, role.oid, bytes);
}

void write_shape(Session& session, const Publication& publication) {
  std::string bytes = encode(ShapeKind::kPublication, publication);
  ByteWriter(bytes).sized(publication.first_name);
  if (publication.grown_at != Lsn{}) {
    ByteWriter(bytes).varint(publication.grown_at).varint(publication.whole_from);
  }
  replace_pieces(session, publication.oid, bytes);
}

void write_shape(Session& session, const types::EnumType& type) {
  replace_pieces(session, type.oid, encode(ShapeKind::kEnum, type));
}

void write_shape(Session& session, const Routine& routine) {
  if (is_temporary(routine.oid)) {
    if (routine.schema != kTemporarySchema || !routine.event_triggers.empty()) {
      throw unsupported("making a temporary function outlast its session");
    }
    return session.change_temporary().set(routine.oid, std::make_shared<const Routine>(routine));
  }
  require_none_temporary(objects_used_by(routine), routine.name);
  replace_pieces(session, routine.oid, encode(ShapeKind::kRoutine, routine));
}

void write_shape(Session& session, const Subscription& subscription) {
  replace_pieces(session, subscription.oid, encode(ShapeKind::kSubscription, subscription));
}

void write_access(Session& session, const Access& access) {
  if (is_temporary(access.object)) {
    return session.change_temporary().set(access_key(access.object),
                                          std::make_shared<const Access>(access));
  }
  std::string bytes = encode(ShapeKind::kAccess, access);
  if (std::optional<RowSecurity> last = access.last_row_security) {
    ByteWriter out(bytes);
    put(out, *last);
  }
  replace_pieces(session, access_key(access.object), bytes);
}

void erase_access(Session& session, Oid object) {
  is_temporary(object) ? session.change_temporary().set(access_key(object), {})
                       : replace_pieces(session, access_key(object), {});
}

void erase_shape(Session& session, Oid oid) {
  if (oid == kPublicSchema) {
    write_shape(session, Schema{kPublicSchema, ""});
  } else if (is_temporary(oid)) {
    session.change_temporary().set(oid, {});
  } else {
    replace_pieces(session, oid, {});
  }
}

}  // namespace baton::catalog
