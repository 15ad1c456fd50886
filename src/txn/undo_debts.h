// What one transaction's rollback still owes because of damaged pages: the rows that may have its
// stamp, and copies of the versions that undo them. With these, cleanup may drop the originals.
//
// Every session needs the catalog, so a change to a fixed tree has its version copied here at once,
// while that can still be read. Cleanup clears those once the floor has passed their writer.
//
// They are entries among the counters, so they are logged, and a next primary finds them. One
// thread at a time may change them, on the primary. Every call throws SqlError if a page is not to
// be had.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tree/forest.h"

namespace baton::txn {

class UndoDebts {
 public:
  struct Row {
    TreeId tree;
    std::string key;
  };
  // Some of its versions could not be read, so none from this page on has been copied for sure.
  struct Gap {
    tree::VersionPageNumber first_page;
    bool has_searched;  // Every tree, for the rows that those versions would have named.
  };

  UndoDebts(tree::Forest& forest, TxnId writer) : forest_(forest), writer_(writer) {}

  bool any() const { return next("").has_value(); }
  void clear();

  void add(const Row& row);
  void remove(const Row& row);
  // Goes through the rows, in no useful order. `cursor` starts empty.
  std::optional<Row> next_row(std::string& cursor) const;

  // Returns false if it had that one.
  bool add_version(tree::VersionAddress address, std::string_view bytes);
  std::optional<std::string> version(tree::VersionAddress address) const;

  void set_gap(Gap gap);
  std::optional<Gap> gap() const;

 private:
  // These take and give what follows the writer's ID in a key.
  std::string full_key(std::string_view name) const;
  std::optional<std::string> next(std::string_view from) const;
  std::optional<std::string> read(std::string_view name) const;
  void put(std::string_view name, std::string_view value);

  tree::Forest& forest_;
  const TxnId writer_;
};

}  // namespace baton::txn
