// An excerpt is what one reader needs of a leaf that another node or the disk has: one entry, or
// the columns that a scan wants. Of a page of versions, it is a few of those. It never enters the
// pool, so replay need not know of it.
//
// It is good for the reasons that a reader's own copy of a leaf is. It shows the leaf at some
// moment since the reader's snapshot was taken, and its stamps lead back from there. The page may
// have split or been freed by then, so it counts only if it is still a leaf of that tree, with
// fences around the key. Otherwise the reader goes through the pool.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "pages/buffer_pool.h"
#include "tree/descent.h"
#include "tree/leaf.h"

namespace baton::tree {

// What to take from each page of a loan.
struct Wish {
  TreeId tree{};
  std::optional<std::string_view> key;  // Only this entry.
  std::optional<Wanted> wanted;         // With the next, as in Need.
  TxnId seen_below{};
  std::vector<VersionAddress> versions;  // Only these, if there are any.

  std::string encode() const;
  static Wish decode(std::string_view bytes);
};

// For the lender. The first gives the page's log position, or appends nothing if the page has
// changed. The second is for a page that it cannot read.
std::optional<Lsn> append_excerpt(const pages::ReadGuard& page, const Wish& wish,
                                  std::string& lent);
void append_no_excerpt(PageId page, std::string& lent);

// As append_excerpt(), for a wish of leaves, of a page as this node stores it with its queued
// changes. It appends nothing if the page cannot be used packed, or is no leaf of that tree.
std::optional<Lsn> append_excerpt_of_stored(PageId page, std::string_view packed,
                                            std::string_view changes, const Wish& wish,
                                            std::string& lent);

// Of a page as this node stores it, with its queued changes. `excerpt` stays empty if the page
// cannot be used packed.
void make_excerpt_of_stored(std::string_view packed, std::string_view changes, TreeId tree,
                            const Need& need, std::string& excerpt);

// Waits, as a page's read does, and gives an excerpt for each of the loan's pages.
using Excerpts = absl::InlinedVector<std::string_view, 1>;
Excerpts await_excerpts(pages::Bypass& bypass, pages::Loan& loan);

// As copy_entry() and copy_needed(). The leaf has changed if it no longer covers the target.
Lookup copy_entry(std::string_view excerpt, Stamp& stamp, std::string& value);
bool copy_needed(std::string_view excerpt, const Target& target, const Need& need,
                 PageBuffer& copy);
// Each is sized, in the wish's order. Empty if the page could not be read.
std::string_view versions_in(std::string_view excerpt);

}  // namespace baton::tree
