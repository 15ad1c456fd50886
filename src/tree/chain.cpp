#include "tree/chain.h"

#include <utility>

#include "tree/delta.h"
#include "tree/node.h"

namespace baton::tree {
namespace {

// A transaction must list each of its placed versions. One that changes more rows than this mostly
// goes in key order, so its versions lie together anyway.
constexpr unsigned kMostPlacedVersions = 1024;
constexpr std::size_t kMostLinkedBases = 8;

// Links the new anchor to the chain's last one, if that can be reached without the disk.
Anchor make_anchor(const VersionStore& versions, const Version& added, TxnId floor) {
  Stamp stamp = *added.replaced;
  if (std::optional<Anchor> remembered = versions.last_anchors().next(added, stamp.previous)) {
    return std::move(*remembered);
  }
  std::string buffer;
  for (int hop = 0; hop < Anchor::kSpacing; ++hop) {
    if (stamp.previous == VersionAddress{} || stamp.writer < floor) {
      break;
    }
    const std::optional<Version> version =
        versions.read(stamp.previous, buffer, VersionStore::Source::kMemory);
    if (!version) {
      break;
    }
    if (version->anchor) {
      return version->anchor->next({stamp.previous, version->replaced->writer});
    }
    stamp = *version->replaced;
  }
  return {};
}

// Adds links to the base that a new one takes over from, and to those that it has links to, if it
// can be read without the disk.
void link_to_bases(const VersionStore& versions, VersionAddress last, TxnId floor, Anchor& anchor) {
  std::string buffer;
  const std::optional<Version> base = versions.read(last, buffer, VersionStore::Source::kMemory);
  if (!base) {
    return;
  }
  anchor.links.push_back({last, base->writer});
  for (const Anchor::Link& link : base->anchor->to_bases()) {
    if (link.creator >= floor && anchor.to_bases().size() < kMostLinkedBases) {
      anchor.links.push_back(link);
    }
  }
}

// The margins of the base that this change should be, or none if it should not be one.
std::optional<Margins> choose_base(const VersionStore& versions, const Base& base,
                                   const Replacement& change, bool wanted) {
  const auto measure = [&] { return Margins::between(change.old_value, change.new_value); };
  const bool has_base = base.address != VersionAddress{};
  const VersionPageNumber page = page_number_of(base.address);
  if (has_base && !base.margins.hold_between(change.old_value, change.new_value)) {
    return measure().narrowed_to(base.margins);
  }
  if (has_base &&
      (versions.is_too_far(base.address) ||
       (wanted && page >= versions.begin() && versions.is_of_earlier_generation(base.address)))) {
    return base.margins;
  }
  if (wanted && (!has_base || page < versions.begin()) && change.old_value != change.new_value) {
    return measure();
  }
  return std::nullopt;
}

}  // namespace

void extend_chain(const VersionStore& versions, const Replacement& change, WriteContext& context,
                  Stamp& stamp, Version& version) {
  const Stamp& old = change.old_stamp;
  const Stamp& replaced =
      version.replaced.emplace(old.writer < context.floor ? Stamp{.flags = old.flags} : old);
  version.may_leave_tombstone = stamp.deleted() || replaced.deleted();
  if (stamp.deleted()) {
    version.deleted_bytes =
        NodeView::entry_bytes(version.key.size(), payload_bytes(change.new_value.size()));
    context.deleted_bytes += version.deleted_bytes;
  }
  stamp.depth = (replaced.depth + 1) % Anchor::kSpacing;

  const Margins before = replaced.base.margins;
  const std::optional<Margins> new_base =
      choose_base(versions, replaced.base, change, context.floor_is_old || stamp.depth == 0);
  if (new_base) {
    version.is_base = true;
    stamp.depth = 0;
    stamp.base.margins = *new_base;
  }
  context.delta.clear();
  if (stamp.depth == 0) {
    const Margins margins = new_base.value_or(before);
    const bool may_link = before.narrowed_to(margins) == before &&
                          before.hold_between(change.old_value, change.new_value);
    version.anchor = may_link ? make_anchor(versions, version, context.floor) : Anchor{};
    if (new_base && may_link && replaced.base.address != VersionAddress{} &&
        versions.is_of_earlier_generation(replaced.base.address)) {
      link_to_bases(versions, replaced.base.address, context.floor, *version.anchor);
    }
    append_middle(change.old_value, margins, context.delta);
  } else {
    append_delta(change.new_value, change.old_value, context.delta);
  }
  version.delta = context.delta;
}

VersionStore::Shelf choose_shelf(const Version& version, WriteContext& context) {
  using Shelf = VersionStore::Shelf;
  if (!context.floor_is_old || !(version.is_base || version.may_leave_tombstone) ||
      version.replaced->writer == version.writer) {
    return Shelf::kRecent;
  }
  if (std::exchange(context.placer, version.writer) != version.writer) {
    context.placed = 0;
  }
  if (context.placed == kMostPlacedVersions) {
    return Shelf::kLasting;
  }
  ++context.placed;
  return Shelf::kPlaced;
}

}  // namespace baton::tree
