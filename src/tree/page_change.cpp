#include "tree/page_change.h"

#include <lz4.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "base/compression.h"
#include "base/forms.h"
#include "base/schedule_point.h"
#include "base/short_bytes.h"
#include "pages/redo.h"
#include "tree/delta.h"
#include "tree/leaf_change.h"
#include "tree/missing_free_pages.h"
#include "tree/packed_node.h"
#include "tree/stamp.h"

// A record is the number of pages, each page's ID and whether it is fresh, then the edits. An edit
// is the index of its page, its kind and its sized arguments.

namespace baton::tree {
namespace {

using pages::kPageBytes;

std::string compress(std::string_view bytes) {
  std::string out;
  compress_block(bytes, out);
  return out;
}

void decompress(std::string_view compressed, char* to, std::size_t bytes) {
  const int made = LZ4_decompress_safe(compressed.data(), to, compressed.size(), bytes);
  CHECK(made == static_cast<int>(bytes), "a logged page does not decompress");
}

void write_fences(const Fences& fences, ByteWriter to) {
  to.sized(fences.lower).fixed(fences.upper.has_value()).bytes(fences.upper.value_or(""));
}

void restore_node(ByteReader& arguments, char* page) {
  copy_bytes(arguments.sized(), page + NodeView::kTreeOffset);
  const std::size_t back_bytes = arguments.varint();
  decompress(arguments.rest(), page + kPageBytes - back_bytes, back_bytes);
}

[[gnu::flatten]] void insert_entries(ByteReader& arguments, Node& node) {
  const Stamp stamp{arguments.varint<TxnId>(), arguments.varint<std::uint32_t>()};
  std::array<char, payload_bytes(kMaxValueBytes)> payload{};
  stamp.write(payload.data(), kMaxValueBytes);
  while (!arguments.done()) {
    const int slot = arguments.varint<int>();
    const std::string_view key = arguments.sized();
    const std::string_view value = arguments.sized().substr(0, kMaxValueBytes);
    copy_few(value, payload.data() + Stamp::kLongBytes);
    node.insert(slot, key, {payload.data(), payload_bytes(value.size())});
  }
}

void patch_entry(ByteReader& arguments, Node& node) {
  const int slot = arguments.varint<int>();
  const std::string_view stamp = arguments.sized();
  std::string payload(value_of(node.payload(slot)));
  apply_delta(arguments.rest(), payload);
  node.replace(slot, payload.insert(0, stamp));
}

// The page's own header stays, or later edits of the same record might be passed over.
void restore_packed(std::string_view packed, char* page) {
  const auto header = load<std::array<char, pages::kPageHeaderBytes>>(page);
  CHECK(unpack_node(packed, page), "a logged leaf is malformed");
  store(page, header);
}

constexpr std::size_t kShortestRunToPack = kPageBytes / 8;
constexpr std::size_t kShortestNodeToPack = kPageBytes / 4;

// A larger part, as of a merge, is not worth keeping in place of its page.
constexpr std::size_t kLongestPartBytes = 1024;

// Splits, merges and root changes are the records that touch a parent, a child and a page map.
constexpr std::size_t kPagesInStructureChange = 3;

}  // namespace

PageChange::~PageChange() {
  CHECK(edits_.empty(), "a change to several pages failed half way, and only recovery can mend it");
}

PageChange::Page PageChange::add(pages::WriteGuard page) {
  forest_.pool.unpack(page);
  pages_.push_back({std::move(page), false});
  return static_cast<Page>(pages_.size() - 1);
}

PageChange::Page PageChange::add_fresh(PageId id) {
  const Page page = add(forest_.pool.create(id));
  pages_.back().fresh = true;
  return page;
}

PageChange::Page PageChange::latch(PageId id) {
  const auto* found =
      std::ranges::find(pages_, id, [](const Latched& page) { return page.guard.id(); });
  return found != pages_.end() ? static_cast<Page>(found - pages_.begin())
                               : add(forest_.pool.write(id));
}

template <typename WriteArguments>
void PageChange::edit(Page page, Edit kind, const WriteArguments& write_arguments) {
  arguments_.clear();
  packed_.reset();
  write_arguments(ByteWriter(arguments_));
  ByteWriter(edits_).fixed(page).fixed(kind).sized(arguments_);
  apply(forest_, pages_[raw(page)].guard, kind, arguments_);
}

PageChange::Edit PageChange::describe_node(const NodeView& contents, std::string& arguments) const {
  if (contents.settled_below() == TxnId{} && admits(forest_.log.version(), NewForm::kTightLeaves)) {
    const auto copy = std::make_unique_for_overwrite<PageBuffer>();
    std::memcpy(copy->bytes, contents.front().data() - NodeView::kTreeOffset, kPageBytes);
    Node marked(copy->bytes);
    marked.raise_settled(TxnId{1});
    return describe_node(marked, arguments);
  }
  if (contents.is_leaf() && contents.back().size() >= kShortestNodeToPack) {
    arguments.resize(contents.back().size());
    arguments.resize(pack_node(contents.front().data() - NodeView::kTreeOffset, arguments));
    if (!arguments.empty()) {
      return Edit::kSetPackedNode;
    }
  }
  arguments.clear();
  ByteWriter(arguments)
      .sized(contents.front())
      .varint(contents.back().size())
      .bytes(compress(contents.back()));
  return Edit::kSetNode;
}

void PageChange::set_node(Page page, const NodeView& contents) {
  std::string arguments;
  const Edit kind = describe_node(contents, arguments);
  edit(page, kind, [&](ByteWriter to) { to.bytes(arguments); });
}

void PageChange::refence(Page page, const Fences& fences) {
  edit(page, Edit::kRefence, [&](ByteWriter to) { write_fences(fences, to); });
}

PageChange::Draft PageChange::draft_node(const NodeView& contents) const {
  Draft draft;
  draft.kind_ = describe_node(contents, draft.arguments_);
  std::memset(draft.result_->bytes, 0, kPageBytes);
  apply_in_place(draft.result_->bytes, draft.kind_, draft.arguments_);
  return draft;
}

PageChange::Draft PageChange::draft_fences(Page page, const Fences& fences) const {
  Draft draft;
  draft.kind_ = Edit::kRefence;
  write_fences(fences, ByteWriter(draft.arguments_));
  std::memcpy(draft.result_->bytes, data(page), kPageBytes);
  apply_in_place(draft.result_->bytes, draft.kind_, draft.arguments_);
  return draft;
}

void PageChange::make(Page page, const Draft& draft) {
  packed_.reset();
  ByteWriter(edits_).fixed(page).fixed(draft.kind_).sized(draft.arguments_);
  std::memcpy(pages_[raw(page)].guard.data() + pages::kPageHeaderBytes,
              draft.result_->bytes + pages::kPageHeaderBytes, kPageBytes - pages::kPageHeaderBytes);
}

void PageChange::insert(Page page, int slot, std::string_view key, std::string_view payload) {
  edit(page, Edit::kInsert, [&](ByteWriter to) { to.varint(slot).sized(key).bytes(payload); });
}

void PageChange::insert_run(Page page, TxnId writer, std::uint32_t statement,
                            std::string_view run) {
  const std::size_t earlier_edits = edits_.size();
  const int earlier_entries = node(page).count();
  edit(page, Edit::kInsertRun,
       [&](ByteWriter to) { to.varint(writer).varint(statement).bytes(run); });
  if (run.size() < kShortestRunToPack || 2 * earlier_entries > node(page).count()) {
    return;
  }
  arguments_.resize(run.size());
  arguments_.resize(pack_node(data(page), arguments_));
  if (!arguments_.empty()) {
    edits_.resize(earlier_edits);
    ByteWriter(edits_).fixed(page).fixed(Edit::kSetPacked).sized(arguments_);
    packed_ = page;
  }
}

void PageChange::replace(Page page, int slot, std::string_view payload) {
  edit(page, Edit::kReplace, [&](ByteWriter to) { to.varint(slot).bytes(payload); });
}

void PageChange::patch(Page page, int slot, std::string_view payload) {
  const std::string_view value = value_of(payload);
  std::string delta;
  append_delta(value_of(node(page).payload(slot)), value, delta);
  edit(page, Edit::kPatch, [&](ByteWriter to) {
    to.varint(slot).sized(payload.substr(0, payload.size() - value.size())).bytes(delta);
  });
}

void PageChange::remove(Page page, int first, int count) {
  edit(page, Edit::kRemove, [&](ByteWriter to) { to.varint(first).varint(count); });
}

void PageChange::set_bytes(Page page, std::size_t offset, std::string_view bytes) {
  edit(page, Edit::kSetBytes, [&](ByteWriter to) { to.varint(offset).bytes(bytes); });
}

void PageChange::clear(Page page) {
  edit(page, Edit::kClear, [](ByteWriter) {});
}

void PageChange::apply(Forest& forest, pages::WriteGuard& page, Edit kind,
                       std::string_view arguments) {
  if (kind == Edit::kClear) {
    return forest.pool.clear(page);
  }
  apply_in_place(page.data(), kind, arguments);
  // The page may have been another tree's root.
  if (const TreeId tree = NodeView(page.data()).tree();
      sets_node(kind) && root_of(tree) == page.id()) {
    forest.dead_ranges.forget(tree);
    forest.rows.forget(tree);
  }
}

void PageChange::apply_in_place(char* page, Edit kind, std::string_view arguments) {
  ByteReader from(arguments);
  Node node(page);
  switch (kind) {
    case Edit::kSetNode:
      return restore_node(from, page);
    case Edit::kSetPacked:
    case Edit::kSetPackedNode:
      return restore_packed(arguments, page);
    case Edit::kRefence: {
      Fences fences{.lower = from.sized()};
      if (from.fixed<bool>()) {
        fences.upper = from.rest();
      }
      return node.refence(fences);
    }
    case Edit::kInsert: {
      const int slot = from.varint<int>();
      const std::string_view key = from.sized();
      return node.insert(slot, key, from.rest());
    }
    case Edit::kInsertRun:
      return insert_entries(from, node);
    case Edit::kReplace: {
      const int slot = from.varint<int>();
      return node.replace(slot, from.rest());
    }
    case Edit::kPatch:
      return patch_entry(from, node);
    case Edit::kRemove: {
      const int first = from.varint<int>();
      return node.remove(first, from.varint<int>());
    }
    case Edit::kSetBytes: {
      char* to = page + from.varint();
      copy_bytes(from.rest(), to);
      return;
    }
    case Edit::kClear:
      std::fill(page + pages::kPageHeaderBytes, page + kPageBytes, '\0');
      return;
  }
  FATAL("unknown page edit {}", raw(kind));
}

// With Parts::kShort, gives nothing for a part that is long, or has effects outside its page.
void PageChange::describe_part(std::string_view edits, std::size_t index, std::string& part,
                               Parts parts) {
  ByteWriter(part).fixed(ChangeKind::kEdits);
  for (ByteReader from(edits); !from.done();) {
    const bool is_own = from.fixed<std::uint8_t>() == index;
    const auto kind = from.fixed<Edit>();
    const std::string_view arguments = from.sized();
    if (is_own && parts == Parts::kShort &&
        (sets_node(kind) || kind == Edit::kClear ||
         part.size() + arguments.size() > kLongestPartBytes)) {
      return part.clear();
    }
    if (is_own) {
      ByteWriter(part).fixed(kind).sized(arguments);
    }
  }
}

void PageChange::apply_part(std::string_view part, char* page) {
  for (ByteReader from(part.substr(sizeof(ChangeKind))); !from.done();) {
    const auto kind = from.fixed<Edit>();
    apply_in_place(page, kind, from.sized());
  }
}

// A fresh page's part sets or clears it, so such a page is always written whole.
void PageChange::mark_changed(pages::WriteGuard& page, Lsn position, std::string_view edits,
                              std::size_t index) {
  page.mark_changed(position, [&](std::string& part) { describe_part(edits, index, part); });
}

Lsn PageChange::commit() {
  std::string payload;
  ByteWriter to(payload);
  to.varint(pages_.size());
  for (const Latched& page : pages_) {
    to.varint(page.guard.id()).fixed(page.fresh);
  }
  to.bytes(edits_);
  const Lsn position = forest_.log.append(log::RecordType::kPages, payload);
  for (std::size_t index = 0; index < pages_.size(); ++index) {
    mark_changed(pages_[index].guard, position, edits_, index);
    forest_.rows.forget(pages_[index].guard.id());
    forest_.stripes.note_change(pages_[index].guard.id());
  }
  if (keeps_packed_ && packed_) {
    forest_.pool.keep_packed(pages_[raw(*packed_)].guard, arguments_);
  }
  forest_.structure_changes += pages_.size() >= kPagesInStructureChange ? 1 : 0;
  pages_.clear();
  edits_.clear();
  return position;
}

PageChange::NamedPages PageChange::read_page_list(ByteReader& record) {
  NamedPages named(record.varint());
  std::ranges::generate(named,
                        [&] { return Named{record.varint<PageId>(), record.fixed<bool>()}; });
  return named;
}

void PageChange::redo_edits(Forest& forest, std::string_view edits, Lsn position,
                            std::span<pages::WriteGuard* const> pages) {
  for (ByteReader from(edits); !from.done();) {
    const auto index = from.fixed<std::uint8_t>();
    CHECK(index < pages.size(), "an edit names a page that its record does not");
    const auto kind = from.fixed<Edit>();
    const std::string_view arguments = from.sized();
    if (pages::WriteGuard* page = pages[index]; page != nullptr && page->lsn() < position) {
      apply(forest, *page, kind, arguments);
    }
    schedule_point("replay.after_page_edit");
  }
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (pages[index] != nullptr && pages[index]->lsn() < position) {
      mark_changed(*pages[index], position, edits, index);
    }
  }
}

// The first absent page whose part can wait. A split names its child before the parent.
std::optional<std::size_t> PageChange::find_deferrable(Forest& forest, std::span<const Named> named,
                                                       std::string_view edits) {
  for (std::size_t index = 0; index < named.size(); ++index) {
    std::string part;
    if (!named[index].fresh && !forest.pool.is_cached(named[index].id)) {
      describe_part(edits, index, part);
    }
    if (!part.empty()) {
      return index;
    }
  }
  return std::nullopt;
}

void PageChange::replay(Forest& forest, const log::Record& record) {
  ByteReader from(record.payload);
  const NamedPages named = read_page_list(from);
  const std::string_view edits = from.rest();
  const std::optional<std::size_t> last = find_deferrable(forest, named, edits);
  pages::Redo redo(forest.pool, record);
  absl::InlinedVector<std::optional<pages::WriteGuard>, 4> latched(named.size());
  const auto latch = [&](std::size_t index) {
    const auto describe = [&](std::string& part) {
      describe_part(edits, index, part, Parts::kAny);
    };
    latched[index] = named[index].fresh ? redo.create(named[index].id)
                                        : unless_missing(redo.latch(named[index].id, describe));
    schedule_point("replay.after_page_latch");
  };
  for (std::size_t index = 0; index < named.size(); ++index) {
    if (index != last) {
      latch(index);
    }
  }
  if (last &&
      !redo.defer(named[*last].id, [&](std::string& part) { describe_part(edits, *last, part); })) {
    latch(*last);
  }
  absl::InlinedVector<pages::WriteGuard*, 4> pages;
  for (std::optional<pages::WriteGuard>& page : latched) {
    pages.push_back(page ? &*page : nullptr);
  }
  redo_edits(forest, edits, record.end, pages);
  for (const Named& page : named) {
    forest.rows.forget(page.id);
    forest.stripes.note_change(page.id);
  }
  forest.structure_changes += pages.size() >= kPagesInStructureChange ? 1 : 0;
}

void PageChange::replay_on(Forest& forest, const log::Record& record, pages::WriteGuard& page) {
  forest.pool.unpack(page);
  ByteReader from(record.payload);
  absl::InlinedVector<pages::WriteGuard*, 4> pages;
  for (const Named& named : read_page_list(from)) {
    pages.push_back(named.id == page.id() ? &page : nullptr);
  }
  redo_edits(forest, from.rest(), record.end, pages);
}

void PageChange::list_needed(Forest& forest, const log::Record& record,
                             std::vector<PageId>& needed) {
  ByteReader from(record.payload);
  const NamedPages named = read_page_list(from);
  const std::optional<std::size_t> deferred = find_deferrable(forest, named, from.rest());
  for (std::size_t index = 0; index < named.size(); ++index) {
    const auto& [id, fresh] = named[index];
    if (index != deferred && !fresh && !forest.pool.is_cached(id) &&
        !forest.pool.holdings().lacks(id)) {
      needed.push_back(id);
    }
  }
}

}  // namespace baton::tree
