#include "txn/token.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "base/crypto.h"
#include "base/error.h"
#include "base/forms.h"
#include "tree/descent.h"
#include "txn/commit_time.h"
#include "txn/kept_snapshots.h"
#include "txn/transaction.h"

// A token is the prefix, then in base64: the cluster's tag, the snapshot, the epoch of its
// position with its nonce, the log's checksum there, its last commit's time, its origin, and their
// code.

namespace baton::txn {
namespace {

constexpr std::string_view kTokenPrefix = "baton1-";
constexpr std::size_t kKeyBytes = 32;
constexpr std::size_t kTagBytes = 6;
constexpr std::size_t kCodeBytes = 16;
constexpr Duration kLogWait = std::chrono::seconds(30);

std::string read_key(tree::Forest& forest) {
  tree::Stamp stamp;
  std::string key;
  if (!tree::read_entry(forest, kTokenKeyTree, {}, stamp, key)) {
    throw SqlError(sqlstate::kCannotConnectNow, "this node has not caught up yet");
  }
  return key;
}

std::string authenticate(std::string_view bytes, std::string_view key, std::size_t length) {
  return hmac_sha256(key, bytes).substr(0, length);
}

std::string tag_of(std::string_view key) { return authenticate({}, key, kTagBytes); }

// Empty if it is not one.
std::string bytes_of_token(std::string_view token) {
  std::string bytes;
  const bool is_whole =
      looks_like_token(token) &&
      absl::WebSafeBase64Unescape(std::string(token.substr(kTokenPrefix.size())), &bytes) &&
      bytes.size() >= kTagBytes + kCodeBytes;
  return is_whole ? bytes : "";
}

struct Contents {
  Snapshot snapshot;
  Epoch epoch{};
  log::Nonce nonce{};
  log::Checksum checksum{};
  TokenOrigin origin;
};

std::string seal(tree::Forest& forest, const Contents& contents) {
  const std::string key = read_key(forest);
  std::string bytes = tag_of(key);
  ByteWriter to(bytes);
  contents.snapshot.encode(to);
  to.varint(contents.epoch).fixed(contents.nonce).fixed(contents.checksum);
  if (admits(forest.log.version(), NewForm::kKeptSnapshots)) {
    to.varint(contents.snapshot.commit_time);
  }
  if (admits(forest.log.version(), NewForm::kTokenOrigins)) {
    const TokenOrigin& origin = contents.origin;
    to.varint(origin.is_lasting);
    origin.is_lasting ? to.varint(origin.owner) : to.varint(origin.exported_at);
  }
  to.bytes(authenticate(bytes, key, kCodeBytes));
  return std::string(kTokenPrefix) + absl::WebSafeBase64Escape(bytes);
}

Contents unseal(tree::Forest& forest, std::string_view token) {
  const std::string key = read_key(forest);
  const std::string bytes = bytes_of_token(token);
  if (bytes.empty()) {
    throw invalid_token("It is not a whole value returned by pg_export_snapshot().");
  }
  if (!bytes.starts_with(tag_of(key))) {
    throw invalid_token("It was exported by another cluster.");
  }
  const std::string_view body(bytes.data(), bytes.size() - kCodeBytes);
  const std::string code = authenticate(body, key, kCodeBytes);
  if (CRYPTO_memcmp(code.data(), body.end(), kCodeBytes) != 0) {
    throw invalid_token("It was altered or cut short after it was exported.");
  }
  ByteReader from(body.substr(kTagBytes));
  Contents contents{Snapshot::decode(from), from.varint<Epoch>()};
  contents.nonce = from.done() ? log::Nonce{} : from.fixed<log::Nonce>();
  contents.checksum = from.done() ? log::Checksum{} : from.fixed<log::Checksum>();
  contents.snapshot.commit_time = from.done() ? 0 : from.varint<std::int64_t>();
  if (!from.done()) {
    contents.origin = from.varint<bool>()
                          ? TokenOrigin{.is_lasting = true, .owner = from.varint<std::uint32_t>()}
                          : TokenOrigin{.exported_at = from.varint<std::int64_t>()};
  }
  return contents;
}

// Saved log changes only when an operator gives some up, and another epoch then has its positions.
void require_in_log(log::Log& log, const Contents& token, Deadline deadline) {
  const auto& [snapshot, epoch, nonce, checksum, origin] = token;
  const Lsn position = snapshot.position;
  const bool has_moved_on = log.history().epoch_at(std::min(position, log.saved())) > epoch;
  if (!has_moved_on && !log.wait_saved(position, deadline, runtime::Interruptible::kYes)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "could not import the requested snapshot")
        .with_detail("This node has not received the log up to the snapshot's position.");
  }
  const log::EpochStart ours = log.history().writer_of(position);
  if (has_moved_on || ours.epoch != epoch || ours.nonce != nonce) {
    throw invalid_token("It has commits that were given up when the cluster was recovered.");
  }
  if (log.contradicts({position, checksum})) {
    throw invalid_token("It has commits that this node's log lacks.");
  }
}

}  // namespace

void make_token_key(tree::PageChange& change, tree::PageChange::Page root) {
  std::string payload;
  tree::make_payload({}, random_bytes(kKeyBytes), payload);
  change.insert(root, 0, {}, payload);
}

void replace_token_key(Store& store) {
  Transaction transaction(store);
  transaction.begin(Isolation::kReadCommitted);
  std::string old;
  const Outcome outcome =
      transaction.update(transaction.begin_statement(Transaction::Intent::kWrite), kTokenKeyTree,
                         {}, random_bytes(kKeyBytes), Basis::kView, old);
  CHECK(outcome == Outcome::kDone, "the key for tokens is missing");
  transaction.commit();
}

std::uint64_t cluster_number(tree::Forest& forest) {
  return load<std::uint64_t>(authenticate({}, read_key(forest), sizeof(std::uint64_t)).data()) >> 1;
}

std::string make_token(tree::Forest& forest, const Snapshot& snapshot) {
  const log::EpochStart writer = forest.log.history().writer_of(snapshot.position);
  return seal(forest, {snapshot,
                       writer.epoch,
                       writer.nonce,
                       forest.log.mark_at(snapshot.position).checksum,
                       {.exported_at = wall_micros()}});
}

TokenOrigin origin_of(tree::Forest& forest, std::string_view token) {
  return unseal(forest, token).origin;
}

std::string with_origin(tree::Forest& forest, std::string_view token, const TokenOrigin& origin) {
  Contents contents = unseal(forest, token);
  contents.origin = origin;
  return seal(forest, contents);
}

Snapshot snapshot_of(tree::Forest& forest, std::string_view token) {
  return unseal(forest, token).snapshot;
}

bool looks_like_token(std::string_view text) { return text.starts_with(kTokenPrefix); }

bool is_own_token(tree::Forest& forest, std::string_view token) {
  return bytes_of_token(token).starts_with(tag_of(read_key(forest)));
}

SqlError invalid_token(std::string detail) {
  return SqlError(sqlstate::kInvalidParameterValue, "invalid snapshot identifier")
      .with_detail(std::move(detail));
}

Snapshot read_token(tree::Forest& forest, std::string_view token, Deadline deadline) {
  Contents contents = unseal(forest, token);
  require_in_log(forest.log, contents, std::min(deadline, after(kLogWait)));
  return std::move(contents.snapshot);
}

}  // namespace baton::txn
