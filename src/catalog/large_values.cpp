#include "catalog/large_values.h"

#include <lz4.h>

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "catalog/keys.h"
#include "catalog/shape.h"
#include "runtime/heap.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;
constexpr std::size_t kChunkBytes = txn::kValuePieceBytes;
using BlockLength = std::uint32_t;

struct LargePointer {
  static LargePointer decode(std::string_view cell) {
    ByteReader in(cell);
    return {in.fixed<std::uint64_t>(), in.fixed<std::uint32_t>()};
  }

  std::string_view encode(Arena& arena) const {
    static_assert(kLargeCellBytes == sizeof number + sizeof length);
    char* const cell = arena.allocate(kLargeCellBytes);
    store(cell, number);
    store(cell + sizeof number, length);
    return {cell, kLargeCellBytes};
  }

  std::uint64_t number;
  std::uint32_t length;
};

std::string chunk_key(std::uint64_t number, std::uint64_t chunk) {
  std::string key;
  append_number(number, key);
  append_number(chunk, key);
  return key;
}

void append_block(std::string_view block, std::string& out) {
  const std::size_t at = out.size();
  const int bound = LZ4_compressBound(static_cast<int>(block.size()));
  out.resize(at + sizeof(BlockLength) + bound);
  const int length = LZ4_compress_default(block.data(), &out[at + sizeof(BlockLength)],
                                          static_cast<int>(block.size()), bound);
  CHECK(length > 0, "LZ4 failed within its own bound");
  store<BlockLength>(&out[at], length);
  out.resize(at + sizeof(BlockLength) + length);
}

[[noreturn]] void throw_damaged(LargePointer pointer) {
  throw SqlError(sqlstate::kDataCorrupted, "large value {} is incomplete or damaged",
                 pointer.number);
}

std::string_view read_chunks(const txn::View& view, TreeId tree, LargePointer pointer, Arena& arena,
                             SideScan* scan = nullptr) {
  if (pointer.length >= kBlockBytes) {
    runtime::heap::make_room(pointer.length);
  }
  char* const bytes = arena.allocate(pointer.length);
  std::string unread;
  std::string chunk;
  std::uint64_t chunks = 0;
  const auto fill = [&](std::size_t wanted) {
    while (unread.size() < wanted) {
      const std::string key = chunk_key(pointer.number, chunks++);
      const std::optional<std::string_view> found = scan != nullptr ? scan->find(key)
                                                    : side_tree_in(view, tree).read(key, chunk)
                                                        ? std::optional<std::string_view>(chunk)
                                                        : std::nullopt;
      if (!found) {
        throw_damaged(pointer);
      }
      unread += *found;
    }
  };
  for (std::size_t done = 0; done < pointer.length; done += kBlockBytes) {
    fill(sizeof(BlockLength));
    const auto length = load<BlockLength>(unread.data());
    fill(sizeof(BlockLength) + length);
    const auto expected = static_cast<int>(std::min(kBlockBytes, pointer.length - done));
    if (LZ4_decompress_safe(&unread[sizeof(BlockLength)], bytes + done, static_cast<int>(length),
                            expected) != expected) {
      throw_damaged(pointer);
    }
    unread.erase(0, sizeof(BlockLength) + length);
    runtime::yield_point();
  }
  return {bytes, pointer.length};
}

void insert_chunks(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                   std::uint64_t number, std::string_view bytes) {
  std::string unwritten;
  std::uint64_t chunks = 0;
  while (!bytes.empty()) {
    const std::string_view block = bytes.substr(0, kBlockBytes);
    bytes.remove_prefix(block.size());
    append_block(block, unwritten);
    std::string_view rest = unwritten;
    while (rest.size() >= (bytes.empty() ? 1 : kChunkBytes)) {
      const std::string_view chunk = rest.substr(0, kChunkBytes);
      const bool inserted = transaction.insert(view, tree, chunk_key(number, chunks++), chunk);
      CHECK(inserted, "large value number {} was given twice", number);
      rest.remove_prefix(chunk.size());
    }
    unwritten.erase(0, unwritten.size() - rest.size());
    runtime::yield_point();
  }
}

void erase_chunks(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                  std::uint64_t number) {
  std::string unused;
  for (std::uint64_t chunk = 0;
       transaction.erase(view, tree, chunk_key(number, chunk), txn::Basis::kNewest, unused) ==
       txn::Outcome::kDone;
       ++chunk) {
    runtime::yield_point();
  }
}

}  // namespace

bool may_have_large_values(const txn::View& view, const Table& table) {
  return table.large_value_tree != TreeId{} &&
         view.of(table.large_value_tree).estimate_entries({"", kSideKeyPrefix}) > 0;
}

std::uint64_t place_of_large_value(std::string_view cell) {
  return LargePointer::decode(cell).number;
}

std::size_t length_of_large_value(std::string_view cell) {
  return LargePointer::decode(cell).length;
}

std::string_view LargeValueSource::read(TreeId tree, std::string_view cell, Arena& arena) const {
  const LargePointer pointer = LargePointer::decode(cell);
  if (view_ != nullptr) {
    return read_chunks(*view_, tree, pointer, arena,
                       scan_ != nullptr ? scan_->for_chunks_of(pointer.number) : nullptr);
  }
  return read_chunks(transaction_->newest_view(), tree, pointer, arena);
}

std::string_view LargeValueSource::read_side(TreeId tree, std::string_view row_key,
                                             Arena& arena) const {
  if (view_ == nullptr) {
    return LargeValueSource(transaction_->newest_view()).read_side(tree, row_key, arena);
  }
  if (scan_ != nullptr) {
    if (const std::optional<std::string_view> value = scan_->find(row_key)) {
      return arena.copy(*value);
    }
  } else if (std::string value; side_tree_in(*view_, tree).read(side_key(row_key, arena), value)) {
    return arena.copy(value);
  }
  throw missing_side_entry();
}

void LargeValueSource::read_sides(TreeId tree, std::span<std::string_view> keys,
                                  Arena& arena) const {
  if (view_ == nullptr || scan_ != nullptr || keys.size() <= 1) {
    for (std::string_view& key : keys) {
      key = read_side(tree, key, arena);
    }
    return;
  }
  for (std::string_view& key : keys) {
    key = side_key(key, arena);
  }
  std::vector<std::optional<std::string_view>> values(keys.size());
  side_tree_in(*view_, tree).read_many(keys, arena, values);
  std::ranges::transform(values, keys.begin(), [](std::optional<std::string_view> value) {
    return value ? *value : throw missing_side_entry();
  });
}

std::string_view LargeValueChanges::add(std::uint64_t number, std::string_view bytes,
                                        Arena& arena) {
  added_.push_back({number, bytes});
  return LargePointer{number, static_cast<std::uint32_t>(bytes.size())}.encode(arena);
}

void LargeValueChanges::remove(std::string_view cell) {
  removed_.push_back(LargePointer::decode(cell).number);
}

std::optional<std::string_view> LargeValueChanges::find_added(std::string_view cell) const {
  const auto found = std::ranges::find(added_, LargePointer::decode(cell).number, &Added::number);
  return found != added_.end() ? std::optional(found->bytes) : std::nullopt;
}

void LargeValueChanges::write_chunks(txn::Transaction& transaction, const txn::View& view,
                                     TreeId tree) const {
  for (const std::uint64_t number : removed_) {
    erase_chunks(transaction, view, tree, number);
  }
  for (const Added& value : added_) {
    insert_chunks(transaction, view, tree, value.number, value.bytes);
  }
}

void LargeValueChanges::write_side_entry(txn::Transaction& transaction, const txn::View& view,
                                         TreeId tree, std::string_view old_key,
                                         std::string_view new_key) const {
  const bool is_replaced = had_side_ && !side_.empty() && old_key == new_key;
  if (std::string unused; had_side_ && !is_replaced) {
    transaction.erase(view, tree, side_key(old_key), txn::Basis::kNewest, unused);
  }
  if (!side_.empty()) {
    using enum txn::Expect;
    const std::string key = side_key(new_key);
    const txn::Entry entry{key, side_};
    const txn::Expect if_new = is_key_unused_ ? kUnusedKey : kNone;
    transaction.put_for_rows(view, tree, {&entry, 1}, is_replaced ? kEntry : if_new);
  }
}

}  // namespace baton::catalog
