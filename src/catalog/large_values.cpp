#include "catalog/large_values.h"

#include <lz4.h>

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "catalog/keys.h"
#include "runtime/heap.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kBlockBytes = 64 << 10;
constexpr std::size_t kChunkBytes = txn::kValuePieceBytes;
using BlockLength = std::uint32_t;

std::string chunk_key(LargePointer pointer, std::uint64_t chunk) {
  std::string key;
  append_number(pointer.number, key);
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

std::string_view read_chunks(const txn::View& view, TreeId tree, LargePointer pointer,
                             Arena& arena) {
  if (pointer.length >= kBlockBytes) {
    runtime::heap::make_room(pointer.length);
  }
  char* const bytes = arena.allocate(pointer.length);
  std::string unread;
  std::string chunk;
  std::uint64_t chunks = 0;
  const auto fill = [&](std::size_t wanted) {
    while (unread.size() < wanted) {
      if (!view.of(tree).read(chunk_key(pointer, chunks++), chunk)) {
        throw_damaged(pointer);
      }
      unread += chunk;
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

}  // namespace

LargePointer LargePointer::decode(std::string_view stored) {
  ByteReader in(stored);
  return {in.fixed<std::uint64_t>(), in.fixed<std::uint32_t>()};
}

std::string_view LargePointer::encode(Arena& arena) const {
  char* const stored = arena.allocate(kBytes);
  store(stored, number);
  store(stored + sizeof number, length);
  return {stored, kBytes};
}

void write_large_value(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                       LargePointer pointer, std::string_view bytes) {
  std::string unwritten;
  std::uint64_t chunks = 0;
  while (!bytes.empty()) {
    const std::string_view block = bytes.substr(0, kBlockBytes);
    bytes.remove_prefix(block.size());
    append_block(block, unwritten);
    std::string_view rest = unwritten;
    while (rest.size() >= (bytes.empty() ? 1 : kChunkBytes)) {
      const std::string_view chunk = rest.substr(0, kChunkBytes);
      const bool inserted = transaction.insert(view, tree, chunk_key(pointer, chunks++), chunk);
      CHECK(inserted, "large value number {} was given twice", pointer.number);
      rest.remove_prefix(chunk.size());
    }
    unwritten.erase(0, unwritten.size() - rest.size());
    runtime::yield_point();
  }
}

void erase_large_value(txn::Transaction& transaction, const txn::View& view, TreeId tree,
                       LargePointer pointer) {
  std::string unused;
  for (std::uint64_t chunk = 0;
       transaction.erase(view, tree, chunk_key(pointer, chunk), txn::Basis::kNewest, unused) ==
       txn::Outcome::kDone;
       ++chunk) {
    runtime::yield_point();
  }
}

std::string_view LargeValueSource::read(TreeId tree, LargePointer pointer, Arena& arena) const {
  if (view_ != nullptr) {
    return read_chunks(*view_, tree, pointer, arena);
  }
  return read_chunks(transaction_->newest_view(), tree, pointer, arena);
}

}  // namespace baton::catalog
