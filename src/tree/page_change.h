// Edits to several pages that are logged as one record and take effect together.
//
// Invariant: every page of the record is latched before the first is released, on the primary and
// in replay alike, and one function applies each edit in both. If replay latched one page at a
// time, a scan could follow a parent to a child that had already given its keys away.
//
// Replay may leave one absent page unread, and queue its part while the others are latched. Whoever
// loads that page gets it wholly before the record or wholly after, as from a latch. With two, a
// reader could load one changed and the other not.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "log/record.h"
#include "tree/forest.h"
#include "tree/node.h"

namespace baton::tree {

// `slot` counts the run's earlier entries too.
inline void add_to_run(int slot, const Entry& entry, std::string& run) {
  ByteWriter(run).varint(slot).sized(entry.key).sized(entry.value);
}

// Each edit changes its page at once. Once one has been made, commit() must follow.
class PageChange {
  enum class Edit : std::uint8_t;

 public:
  enum class Page : std::uint8_t {};  // One of this change's pages.

  // An edit that has been worked out on a copy, so that making it is quick. That is for a change
  // which will latch a page map, since every other split then waits.
  class Draft {
    friend class PageChange;
    Edit kind_{};
    std::string arguments_;
    std::unique_ptr<PageBuffer> result_ = std::make_unique_for_overwrite<PageBuffer>();
  };

  explicit PageChange(Forest& forest) : forest_(forest) {}
  PageChange(const PageChange&) = delete;
  PageChange& operator=(const PageChange&) = delete;
  ~PageChange();

  Page add(pages::WriteGuard page);
  // For a page that set_node() will overwrite.
  Page add_fresh(PageId id);
  // Latches the page unless this change already has it.
  Page latch(PageId id);

  PageId id(Page page) const { return pages_[raw(page)].guard.id(); }
  const char* data(Page page) const { return pages_[raw(page)].guard.data(); }
  NodeView node(Page page) const { return NodeView(data(page)); }

  // Arguments may point into any of the change's pages.
  void set_node(Page page, const NodeView& contents);
  void refence(Page page, const Fences& fences);
  void insert(Page page, int slot, std::string_view key, std::string_view payload);
  // `run` is from add_to_run(). Each of its entries gets this writer and statement, and no chain.
  // A run that is most of its leaf is logged as the packed leaf, which is far shorter.
  void insert_run(Page page, TxnId writer, std::uint32_t statement, std::string_view run);
  void replace(Page page, int slot, std::string_view payload);
  // The same for a leaf's entry, but of its value only the bytes that differ are logged.
  void patch(Page page, int slot, std::string_view payload);
  void remove(Page page, int first, int count);
  void set_bytes(Page page, std::size_t offset, std::string_view bytes);
  // Leaves a page of no tree, which takes no disk space.
  void clear(Page page);

  // As set_node(), for a fresh page that is no root. It changes nothing yet.
  Draft draft_node(const NodeView& contents) const;
  // As refence(), likewise. The page must not change before make().
  Draft draft_fences(Page page, const Fences& fences) const;
  // Makes that edit.
  void make(Page page, const Draft& draft);

  // Logs the edits and releases the pages.
  Lsn commit();
  // Call just before commit(). If the last edit was logged as a packed leaf, the pool holds that.
  void keep_packed() { keeps_packed_ = true; }

  static void replay(Forest& forest, const log::Record& record);
  // The part for one page, which is not fresh in this record.
  static void replay_on(Forest& forest, const log::Record& record, pages::WriteGuard& page);
  // Adds the absent pages that replay() would have to read.
  static void list_needed(Forest& forest, const log::Record& record, std::vector<PageId>& needed);
  // Applies a part that waited beside its page.
  static void apply_part(std::string_view part, char* page);

 private:
  enum class Edit : std::uint8_t {
    kSetNode,
    kRefence,
    kInsert,
    kReplace,
    kRemove,
    kSetBytes,
    kClear,
    kInsertRun,
    kPatch,
    kSetPacked,
    kSetPackedNode  // As kSetNode, and so never queued.
  };
  struct Latched {
    pages::WriteGuard guard;
    bool fresh;
  };
  struct Named {
    PageId id;
    bool fresh;
  };
  using NamedPages = absl::InlinedVector<Named, 4>;

  static bool sets_node(Edit kind) {
    return kind == Edit::kSetNode || kind == Edit::kSetPackedNode;
  }
  // Replaces `arguments` with those of the edit that sets a node.
  Edit describe_node(const NodeView& contents, std::string& arguments) const;
  static NamedPages read_page_list(ByteReader& record);

  template <typename WriteArguments>
  void edit(Page page, Edit kind, const WriteArguments& write_arguments);
  // `pages` has the record's pages in its order, with null for those to pass over.
  static void redo_edits(Forest& forest, std::string_view edits, Lsn position,
                         std::span<pages::WriteGuard* const> pages);
  enum class Parts : bool { kShort, kAny };
  static void describe_part(std::string_view edits, std::size_t index, std::string& part,
                            Parts parts = Parts::kShort);
  static void mark_changed(pages::WriteGuard& page, Lsn position, std::string_view edits,
                           std::size_t index);
  static std::optional<std::size_t> find_deferrable(Forest& forest, std::span<const Named> named,
                                                    std::string_view edits);
  static void apply_in_place(char* page, Edit kind, std::string_view arguments);
  static void apply(Forest& forest, pages::WriteGuard& page, Edit kind, std::string_view arguments);

  Forest& forest_;
  absl::InlinedVector<Latched, 4> pages_;
  std::string edits_;
  std::string arguments_;
  std::optional<Page> packed_;  // The page that those hold, if any.
  bool keeps_packed_ = false;
};

}  // namespace baton::tree
