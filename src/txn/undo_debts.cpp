#include "txn/undo_debts.h"

#include <memory>

#include "base/crypto.h"
#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"
#include "txn/counter_keys.h"
#include "txn/types.h"

namespace baton::txn {
namespace {

using tree::kValuePieceBytes;

// A key is the prefix, the writer's ID and one of these.
constexpr std::string_view kGap = "g";
constexpr std::string_view kRow = "r";      // And a hash of the value, which is the tree and key.
constexpr std::string_view kVersion = "v";  // And an address, and the number of a piece.

std::string encode(const UndoDebts::Row& row) {
  std::string value;
  ByteWriter(value).fixed(row.tree).bytes(row.key);
  return value;
}

std::string name_of(const UndoDebts::Row& row) { return std::string(kRow) + sha256(encode(row)); }

std::string name_of(tree::VersionAddress address, std::size_t piece) {
  std::string name(kVersion);
  ByteWriter(name).fixed(address).varint(piece);
  return name;
}

}  // namespace

std::string UndoDebts::full_key(std::string_view name) const {
  std::string key(kDebtPrefix);
  ByteWriter(key).fixed(writer_).bytes(name);
  return key;
}

std::optional<std::string> UndoDebts::next(std::string_view from) const {
  const std::string own = full_key("");
  const auto copy = std::make_unique<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  for (std::string key = full_key(from);
       key.starts_with(own) && tree::copy_leaf(forest_, kCounterTree, {key}, *copy);
       key = leaf.fences().upper.value_or("")) {
    if (const int slot = leaf.lower_bound(key); slot < leaf.count()) {
      const std::string_view found = leaf.key(slot);
      return found.starts_with(own) ? std::optional<std::string>(found.substr(own.size()))
                                    : std::nullopt;
    }
  }
  return std::nullopt;
}

std::optional<std::string> UndoDebts::read(std::string_view name) const {
  tree::Stamp stamp;
  std::string value;
  return tree::read_entry(forest_, kCounterTree, full_key(name), stamp, value)
             ? std::optional(std::move(value))
             : std::nullopt;
}

void UndoDebts::put(std::string_view name, std::string_view value) {
  const std::string key = full_key(name);
  tree::PageChange change(forest_);
  tree::LatchedEntry::find(forest_, kCounterTree, key, value.size()).value().put(change, {}, value);
  change.commit();
}

void UndoDebts::clear() {
  while (const std::optional<std::string> name = next("")) {
    tree::remove_entry(forest_, kCounterTree, full_key(*name));
  }
}

void UndoDebts::add(const Row& row) {
  forest_.pool.room().await();
  put(name_of(row), encode(row));
}

void UndoDebts::remove(const Row& row) {
  tree::remove_entry(forest_, kCounterTree, full_key(name_of(row)));
}

std::optional<UndoDebts::Row> UndoDebts::next_row(std::string& cursor) const {
  const std::optional<std::string> name = next(cursor.empty() ? kRow : cursor);
  if (!name || !name->starts_with(kRow)) {
    return std::nullopt;
  }
  cursor = *name + '\0';
  const std::string value = read(*name).value();
  ByteReader from(value);
  return Row{from.fixed<TreeId>(), std::string(from.rest())};
}

// The first piece is written last and cleared first, so a version that has it is whole.
bool UndoDebts::add_version(tree::VersionAddress address, std::string_view bytes) {
  if (read(name_of(address, 0))) {
    return false;
  }
  for (std::size_t piece = (bytes.size() + kValuePieceBytes - 1) / kValuePieceBytes; piece-- > 0;) {
    put(name_of(address, piece), bytes.substr(piece * kValuePieceBytes, kValuePieceBytes));
  }
  return true;
}

std::optional<std::string> UndoDebts::version(tree::VersionAddress address) const {
  std::string bytes;
  for (std::size_t piece = 0; const auto found = read(name_of(address, piece)); ++piece) {
    bytes += *found;
  }
  return !bytes.empty() && read(name_of(address, 0)) ? std::optional(std::move(bytes))
                                                     : std::nullopt;
}

void UndoDebts::set_gap(Gap gap) {
  std::string value;
  ByteWriter(value).varint(gap.first_page).fixed(gap.has_searched);
  put(kGap, value);
}

std::optional<UndoDebts::Gap> UndoDebts::gap() const {
  const std::optional<std::string> value = read(kGap);
  if (!value) {
    return std::nullopt;
  }
  ByteReader from(*value);
  return Gap{from.varint(), from.fixed<bool>()};
}

}  // namespace baton::txn
