#include "tree/write_record.h"

#include <tuple>

#include "base/bytes.h"
#include "pages/redo.h"
#include "tree/leaf.h"
#include "tree/missing_free_pages.h"
#include "tree/place.h"
#include "tree/short_write.h"

namespace baton::tree {

void WriteRecord::encode(std::string& out) const {
  ByteWriter(out)
      .varint(leaf)
      .varint(LeafChange::join_slot(slot, settles_below, version.writer))
      .varint(address)
      .varint(stamp.statement)
      .fixed(stamp.packed_flags())
      .sized(encoded_version);
  if (version.is_base) {
    ByteWriter(out).fixed(stamp.base.margins.packed());
  }
  out += change;
}

WriteRecord WriteRecord::decode(const log::Record& logged, std::string& buffer) {
  ByteReader from(logged.payload);
  if (logged.type == log::RecordType::kShortWrite) {
    restore_write(logged.payload, buffer);
    from = ByteReader(buffer);
  }
  const auto leaf = from.varint<PageId>();
  const std::uint64_t joined = from.varint();
  const auto address = from.varint<VersionAddress>();
  Stamp stamp{.statement = from.varint<std::uint32_t>()};
  stamp.unpack_flags(from.fixed<std::uint8_t>());
  const std::string_view encoded = from.sized();
  WriteRecord record{leaf, 0, address, stamp, Version::decode(encoded), encoded};
  std::tie(record.slot, record.settles_below) =
      LeafChange::split_slot(joined, record.version.writer);
  if (record.version.is_base) {
    record.stamp.base = {address, Margins::unpack(from.fixed<std::uint16_t>())};
  }
  record.change = from.rest();
  record.stamp.writer = record.version.writer;
  record.stamp.previous = record.version.replaced ? address : VersionAddress{};
  return record;
}

Lsn WriteRecord::append(Forest& forest, WriteContext& context,
                        absl::FunctionRef<void(VersionStore::Shelf, VersionAddress)> on_address) {
  context.version.clear();
  version.encode(context.version);
  encoded_version = context.version;

  VersionStore& versions = forest.versions;
  const VersionStore::Shelf shelf = choose_shelf(version, context);
  unsigned lane = context.lane;
  if (shelf == VersionStore::Shelf::kPlaced) {
    const bool is_root = leaf == root_of(version.tree);
    lane = is_root ? 0 : place_of(forest, version.tree, version.key, versions.places());
  }
  VersionStore::Reservation room = versions.reserve(shelf, lane, version, context.version.size());
  on_address(shelf, room.address);
  versions.last_anchors().note_added(version, room.address);
  stamp.base.address = version.is_base ? room.address : VersionAddress{};
  stamp.previous = version.replaced ? room.address : VersionAddress{};
  address = room.address;
  context.record.clear();
  encode(context.record);
  const log::RecordType type =
      shorten_write(context.record) ? log::RecordType::kShortWrite : log::RecordType::kWrite;
  const Lsn position = forest.log.append(type, context.record);

  VersionStore::put(room.page.data(), room.address, version, context.version);
  room.page.mark_changed(position);
  return position;
}

void WriteRecord::forget_outdated(Forest& forest) const {
  if (version.replaced) {
    forest.rows.forget(version.tree, version.key);
  }
  if (!version.replaced || version.replaced->deleted()) {
    forest.dead_ranges.cut(version.tree, version.key);
    version.for_each_other_key([&](auto key) { forest.dead_ranges.cut(version.tree, key); });
  }
  forest.stripes.note_change(leaf);
}

LeafChange WriteRecord::leaf_change() const {
  if (!version.replaced) {
    return {ChangeKind::kInsert, slot, stamp, version.key, change};
  }
  const ChangeKind kind = version.is_base ? ChangeKind::kUpdateMakingBase
                          : version.replaced->previous != VersionAddress{}
                              ? ChangeKind::kUpdateKeepingBase
                              : ChangeKind::kUpdate;
  return {kind, slot, stamp, version.key, change.empty() ? version.delta : change, settles_below};
}

void WriteRecord::apply_to_leaf(Forest& forest, Lsn position, pages::WriteGuard& page) const {
  forget_outdated(forest);
  apply_change(forest.pool, leaf_change(), position, page);
}

void WriteRecord::replay_on(Forest& forest, Lsn position, pages::WriteGuard& page) const {
  if (page.lsn() >= position) {
    return;
  }
  if (page.id() == leaf) {
    return apply_to_leaf(forest, position, page);
  }
  VersionStore::put(page.data(), address, version, encoded_version);
  page.mark_changed(position);
}

void WriteRecord::replay(Forest& forest, const log::Record& record) const {
  pages::Redo redo(forest.pool, record);
  if (auto page = forest.versions.latch_to_redo(redo, address, encoded_version)) {
    replay_on(forest, record.end, *page);
  }
  forest.versions.deletions().add(version.deleted_bytes);
  const auto describe = [this](std::string& out) { leaf_change().encode(out); };
  if (auto page = redo.defer(leaf, describe)
                      ? std::nullopt
                      : unless_missing(redo.latch(leaf, describe, pages::Form::kBest))) {
    replay_on(forest, record.end, *page);
  } else {
    // Ranges and rows outlive their leaves' stay in the pool. Whoever notes one from now on has
    // loaded the leaf with this change.
    forget_outdated(forest);
  }
}

}  // namespace baton::tree
