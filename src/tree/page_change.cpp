#include "tree/page_change.h"

#include <lz4.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "base/schedule_point.h"
#include "pages/redo.h"
#include "tree/stamp.h"

// A record is the number of pages, each page's ID and whether it is fresh, then the edits. An edit
// is the index of its page, its kind and its sized arguments.

namespace baton::tree {
namespace {

using pages::kPageBytes;

std::string compress(std::string_view bytes) {
  std::string out(LZ4_compressBound(bytes.size()), '\0');
  out.resize(LZ4_compress_default(bytes.data(), out.data(), bytes.size(), out.size()));
  return out;
}

void decompress(std::string_view compressed, char* to, std::size_t bytes) {
  const int made = LZ4_decompress_safe(compressed.data(), to, compressed.size(), bytes);
  CHECK(made == static_cast<int>(bytes), "a logged page does not decompress");
}

void restore_node(ByteReader& arguments, char* page) {
  copy_bytes(arguments.sized(), page + NodeView::kTreeOffset);
  const std::size_t back_bytes = arguments.varint();
  decompress(arguments.rest(), page + kPageBytes - back_bytes, back_bytes);
}

void insert_entries(ByteReader& arguments, Node& node) {
  const Stamp stamp{arguments.varint<TxnId>(), arguments.varint<std::uint32_t>()};
  std::array<char, payload_bytes(kMaxValueBytes)> payload{};
  stamp.write(payload.data(), kMaxValueBytes);
  while (!arguments.done()) {
    const int slot = arguments.varint<int>();
    const std::string_view key = arguments.sized();
    const std::string_view value = arguments.sized().substr(0, kMaxValueBytes);
    copy_bytes(value, payload.data() + Stamp::kLongBytes);
    node.insert(slot, key, {payload.data(), payload_bytes(value.size())});
  }
}

template <typename Visit>
void read_page_list(ByteReader& record, const Visit& visit) {
  for (auto left = record.varint(); left > 0; --left) {
    const auto id = record.varint<PageId>();
    visit(id, record.fixed<bool>());
  }
}

// Splits, merges and root changes are the records that touch a parent, a child and a page map.
constexpr std::size_t kPagesInStructureChange = 3;

}  // namespace

PageChange::~PageChange() {
  CHECK(edits_.empty(), "a change to several pages failed half way, and only recovery can mend it");
}

PageChange::Page PageChange::add(pages::WriteGuard page) {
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
  write_arguments(ByteWriter(arguments_));
  ByteWriter(edits_).fixed(page).fixed(kind).sized(arguments_);
  apply(forest_, pages_[raw(page)].guard, kind, arguments_);
}

void PageChange::set_node(Page page, const NodeView& contents) {
  edit(page, Edit::kSetNode, [&](ByteWriter to) {
    to.sized(contents.front()).varint(contents.back().size()).bytes(compress(contents.back()));
  });
}

void PageChange::refence(Page page, const Fences& fences) {
  edit(page, Edit::kRefence, [&](ByteWriter to) {
    to.sized(fences.lower).fixed(fences.upper.has_value()).bytes(fences.upper.value_or(""));
  });
}

void PageChange::insert(Page page, int slot, std::string_view key, std::string_view payload) {
  edit(page, Edit::kInsert, [&](ByteWriter to) { to.varint(slot).sized(key).bytes(payload); });
}

void PageChange::insert_run(Page page, TxnId writer, std::uint32_t statement,
                            std::string_view run) {
  edit(page, Edit::kInsertRun,
       [&](ByteWriter to) { to.varint(writer).varint(statement).bytes(run); });
}

void PageChange::replace(Page page, int slot, std::string_view payload) {
  edit(page, Edit::kReplace, [&](ByteWriter to) { to.varint(slot).bytes(payload); });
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
  ByteReader from(arguments);
  Node node(page.data());
  switch (kind) {
    case Edit::kSetNode:
      restore_node(from, page.data());
      if (root_of(node.tree()) == page.id()) {  // The page may have been another tree's root.
        forest.dead_ranges.forget(node.tree());
      }
      return;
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
    case Edit::kRemove: {
      const int first = from.varint<int>();
      return node.remove(first, from.varint<int>());
    }
    case Edit::kSetBytes: {
      char* to = page.data() + from.varint();
      copy_bytes(from.rest(), to);
      return;
    }
    case Edit::kClear:
      return forest.pool.clear(page);
  }
  FATAL("unknown page edit {}", raw(kind));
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
  for (Latched& page : pages_) {
    page.guard.mark_changed(position);
  }
  forest_.structure_changes += pages_.size() >= kPagesInStructureChange ? 1 : 0;
  pages_.clear();
  edits_.clear();
  return position;
}

void PageChange::redo_edits(Forest& forest, ByteReader& edits, Lsn position,
                            std::span<pages::WriteGuard* const> pages) {
  while (!edits.done()) {
    const auto index = edits.fixed<std::uint8_t>();
    CHECK(index < pages.size(), "an edit names a page that its record does not");
    const auto kind = edits.fixed<Edit>();
    const std::string_view arguments = edits.sized();
    if (pages::WriteGuard* page = pages[index]; page != nullptr && page->lsn() < position) {
      apply(forest, *page, kind, arguments);
    }
    schedule_point("replay.after_page_edit");
  }
  for (pages::WriteGuard* page : pages) {
    if (page != nullptr && page->lsn() < position) {
      page->mark_changed(position);
    }
  }
}

void PageChange::replay(Forest& forest, const log::Record& record) {
  ByteReader from(record.payload);
  pages::Redo redo(forest.pool, record);
  absl::InlinedVector<std::optional<pages::WriteGuard>, 4> latched;
  read_page_list(from, [&](PageId id, bool fresh) {
    latched.push_back(fresh ? redo.create(id) : redo.latch(id));
    schedule_point("replay.after_page_latch");
  });
  absl::InlinedVector<pages::WriteGuard*, 4> pages;
  for (std::optional<pages::WriteGuard>& page : latched) {
    pages.push_back(page ? &*page : nullptr);
  }
  redo_edits(forest, from, record.end, pages);
  forest.structure_changes += pages.size() >= kPagesInStructureChange ? 1 : 0;
}

void PageChange::replay_on(Forest& forest, const log::Record& record, pages::WriteGuard& page) {
  ByteReader from(record.payload);
  absl::InlinedVector<pages::WriteGuard*, 4> pages;
  read_page_list(from,
                 [&](PageId id, bool) { pages.push_back(id == page.id() ? &page : nullptr); });
  redo_edits(forest, from, record.end, pages);
}

void PageChange::prefetch(Forest& forest, const log::Record& record) {
  ByteReader from(record.payload);
  read_page_list(from, [&](PageId id, bool fresh) {
    if (!fresh) {
      forest.pool.prefetch(id);
    }
  });
}

}  // namespace baton::tree
