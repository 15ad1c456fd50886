#include "sql/session/subscriptions/fingerprint_format.h"

#include "base/bytes.h"

namespace baton::sql::subscriptions {
namespace {

using stream::TableLook;

constexpr Lsn kPassedWindow{1};

auto stored(stream::Stamp& s) { return std::tie(s.writer, s.is_first_command); }
auto stored(stream::RowCount& c) { return std::tie(c.rows, c.sight.first_unseen, c.sight.running); }
auto stored(TableLook::Membership& m) {
  return std::tie(m.publication, m.terms, m.kinds, m.selection);
}
auto stored(TableLook::Column& c) {
  return std::tie(c.name, c.is_generated, c.is_listed, c.stamp, c.in_old_rows, c.formula);
}
auto stored(TableLook::Label& l) { return std::tie(l.type, l.type_name, l.text, l.stamp); }
auto stored(TableLook::Part& p) {
  return std::tie(p.parent, p.schema, p.name, p.attached, p.file, p.file_writers, p.is_unlogged);
}
auto stored(TableLook& t) {
  return std::tie(t.life, t.publications, t.memberships, t.is_partitioned, t.parts, t.columns,
                  t.last_column, t.labels, t.records);
}
auto stored(Fingerprint::Label& l) { return std::tie(l.type, l.text_there, l.is_owed); }
auto stored(Fingerprint::Partition& p) {
  return std::tie(p.schema, p.name, p.parent, p.slots, p.has_left_there);
}
auto stored(Fingerprint::UnsureLabel& l) { return std::tie(l.type, l.text, l.is_reused, l.stamp); }
auto stored(Fingerprint::CountedPartition& p) {
  return std::tie(p.doubt, p.bounds, p.there, p.sent, p.is_described);
}
// The first builds of cluster version 6 awaited one row of an attached partition.
struct AwaitedRow {
  std::string partition;
  stream::Xid writer = 0;
  bool is_described = false;
};
auto stored(AwaitedRow& r) { return std::tie(r.partition, r.writer, r.is_described); }
struct StoredFingerprint {
  Fingerprint fingerprint;
  std::map<Oid, AwaitedRow> awaited_rows;
};
auto stored(Fingerprint::Window& w) {
  return std::tie(w.end, w.was_replayed, w.columns_before, w.last_column_before, w.unsure_labels,
                  w.former_labels, w.unsent, w.departed, w.rewritten);
}
auto stored(StoredFingerprint& all) {
  Fingerprint& f = all.fingerprint;
  return std::tie(f.since, f.is_marked, f.look, f.window, f.unproven, all.awaited_rows,
                  f.last_known_column, f.generated_columns, f.truncated_by, f.was_refilled,
                  f.awaited_columns, f.added_columns, f.given_defaults, f.labels, f.partitions,
                  f.taken_name, f.narrowed_at, f.kinds_before, f.lost_labels);
}
template <typename First, typename Second>
auto stored(std::pair<First, Second>& pair) {
  return std::tie(pair.first, pair.second);
}

// What a collection has, without the const of a map's key.
template <typename Collection>
struct ItemOf {
  using Type = typename Collection::value_type;
  static Type make() { return {}; }
};
template <typename Key, typename Value>
struct ItemOf<std::map<Key, Value>> {
  using Type = std::pair<Key, Value>;
  static Type make() { return {Key{}, Value{}}; }
};

template <typename Field>
void put_field(ByteWriter& out, Field& field) {
  if constexpr (std::is_scalar_v<Field>) {
    out.varint(field);
  } else if constexpr (std::is_same_v<Field, std::string>) {
    out.sized(field);
  } else if constexpr (requires { field.has_value(); }) {
    out.varint(field.has_value());
    if (field) {
      put_field(out, *field);
    }
  } else if constexpr (std::ranges::range<Field>) {
    out.varint(field.size());
    for (typename ItemOf<Field>::Type item : field) {
      put_field(out, item);
    }
  } else {
    std::apply([&](auto&... each) { (put_field(out, each), ...); }, stored(field));
  }
}

template <typename Field>
void take_field(ByteReader& in, Field& field) {
  if constexpr (std::is_scalar_v<Field>) {
    field = in.varint<Field>();
  } else if constexpr (std::is_same_v<Field, std::string>) {
    field = in.sized();
  } else if constexpr (requires { field.has_value(); }) {
    if (in.varint<bool>()) {
      take_field(in, field.emplace());
    }
  } else if constexpr (std::ranges::range<Field>) {
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      auto item = ItemOf<Field>::make();
      take_field(in, item);
      field.insert(field.end(), std::move(item));
    }
  } else {
    std::apply([&](auto&... each) { (take_field(in, each), ...); }, stored(field));
  }
}

}  // namespace

// Release 0.6.0 takes `unproven` for a doubt at the end of a window, so it is given one.
std::string encode_fingerprint(Fingerprint fingerprint, bool has_later_fields) {
  if (!fingerprint.unproven.empty() && !fingerprint.is_pending()) {
    fingerprint.window.end = kPassedWindow;
  }
  std::string bytes;
  ByteWriter out(bytes);
  StoredFingerprint all{std::move(fingerprint)};
  put_field(out, all);
  put_field(out, all.fingerprint.window.unwritten);
  put_field(out, all.fingerprint.window.counted);
  put_field(out, all.fingerprint.own_types);
  if (has_later_fields) {
    put_field(out, all.fingerprint.roots);
    put_field(out, all.fingerprint.own_trees);
    put_field(out, all.fingerprint.usurpers);
  }
  return bytes;
}

Fingerprint decode_fingerprint(std::string_view bytes) {
  StoredFingerprint all;
  Fingerprint::Window& window = all.fingerprint.window;
  ByteReader in(bytes);
  take_field(in, all);
  if (!in.done()) {
    take_field(in, window.unwritten);
    take_field(in, window.counted);
  } else if (!all.awaited_rows.empty()) {
    all.fingerprint.unprove("a partition may have been attached there with rows");
  }
  if (!in.done()) {
    take_field(in, all.fingerprint.own_types);
  }
  if (!in.done()) {
    take_field(in, all.fingerprint.roots);
    take_field(in, all.fingerprint.own_trees);
    take_field(in, all.fingerprint.usurpers);
  }
  if (window.end == kPassedWindow) {
    window.end = {};
  }
  return std::move(all.fingerprint);
}

}  // namespace baton::sql::subscriptions
