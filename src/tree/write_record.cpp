#include "tree/write_record.h"

#include "base/bytes.h"
#include "base/check.h"
#include "pages/redo.h"
#include "tree/delta.h"
#include "tree/node.h"

namespace baton::tree {

void WriteRecord::encode(std::string& out) const {
  ByteWriter(out)
      .varint(leaf)
      .varint(slot)
      .varint(address)
      .varint(stamp.statement)
      .fixed(stamp.packed_flags())
      .sized(encoded_version);
  if (version.is_base) {
    ByteWriter(out).fixed(stamp.base.margins.packed());
  }
  out += change;
}

WriteRecord WriteRecord::decode(std::string_view payload) {
  ByteReader from(payload);
  const auto leaf = from.varint<PageId>();
  const auto slot = from.varint<int>();
  const auto address = from.varint<VersionAddress>();
  Stamp stamp{.statement = from.varint<std::uint32_t>()};
  stamp.unpack_flags(from.fixed<std::uint8_t>());
  const std::string_view encoded = from.sized();
  WriteRecord record{leaf, slot, address, stamp, Version::decode(encoded), encoded};
  if (record.version.is_base) {
    record.stamp.base = {address, Margins::unpack(from.fixed<std::uint16_t>())};
  }
  record.change = from.rest();
  record.stamp.writer = record.version.writer;
  record.stamp.previous = record.version.replaced ? address : VersionAddress{};
  return record;
}

PageId WriteRecord::leaf_of(std::string_view payload) {
  return ByteReader(payload).varint<PageId>();
}

void WriteRecord::cut_dead_range(Forest& forest) const {
  if (!version.replaced || version.replaced->deleted()) {
    forest.dead_ranges.cut(version.tree, version.key);
    version.for_each_other_key([&](auto key) { forest.dead_ranges.cut(version.tree, key); });
  }
}

void WriteRecord::apply_to_leaf(Forest& forest, pages::WriteGuard& page) const {
  thread_local std::string payload;
  Node node(page.data());
  cut_dead_range(forest);
  if (!version.replaced) {
    make_payload(stamp, change, payload);
    node.insert(slot, version.key, payload);
    return;
  }
  CHECK(node.holds(slot, version.key), "page {} lacks the entry that a record changes", raw(leaf));
  const std::string_view delta = change.empty() ? version.delta : change;
  const std::string_view old_value = value_of(node.payload(slot));
  Stamp newest = stamp;
  if (!version.is_base && version.replaced->previous != VersionAddress{}) {
    newest.base = Stamp::of(node.payload(slot)).base;
  }
  if (is_reversible(delta)) {
    newest.write(node.payload_data(slot), old_value.size());
    apply_reversible_delta(delta, node.payload_data(slot) + Stamp::kLongBytes, old_value.size());
    return;
  }
  std::string value(old_value);
  apply_delta(delta, value);
  make_payload(newest, value, payload);
  node.replace(slot, payload);
}

void WriteRecord::replay_on(Forest& forest, Lsn position, pages::WriteGuard& page) const {
  if (page.lsn() >= position) {
    return;
  }
  if (page.id() == leaf) {
    apply_to_leaf(forest, page);
  } else {
    VersionStore::put(page, address, version, encoded_version);
  }
  page.mark_changed(position);
}

void WriteRecord::replay(Forest& forest, const log::Record& record) const {
  pages::Redo redo(forest.pool, record);
  if (auto page = forest.versions.latch_to_redo(redo, address)) {
    replay_on(forest, record.end, *page);
  }
  forest.versions.deletions().add(version.deleted_bytes);
  if (auto page = redo.latch(leaf)) {
    replay_on(forest, record.end, *page);
  } else {
    cut_dead_range(forest);  // A range outlives its leaves' stay in the pool.
  }
}

}  // namespace baton::tree
