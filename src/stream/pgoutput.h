// Turns changes into the messages of PostgreSQL's pgoutput plugin. Only those of its first protocol
// version are needed, since a transaction is sent whole, after its commit. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/arena.h"
#include "catalog/logged_names.h"
#include "stream/commit_reader.h"
#include "stream/followed.h"
#include "types/io.h"
#include "types/storage.h"

namespace baton::stream {

// A change of this one byte says that the rest of its transaction came from a subscription.
inline constexpr char kOriginMark = 64;

using NamedOptions = std::vector<std::pair<std::string, std::optional<std::string>>>;

struct OutputOptions {
  // From what a consumer gives START_REPLICATION. Throws SqlError for what it does not know.
  static OutputOptions parse(const NamedOptions& given);

  std::vector<std::string> publications;
  bool binary = false;
  bool messages = false;
  bool only_local = false;  // Leaves out what subscriptions have applied.
  bool rewrites =
      false;  // The consumer knows input::Rewrite and the other messages of Baton's own.
  std::optional<Lsn>
      passed;  // The consumer lacks all later commits, so the slot may be no further.
};

// Throws 42601 unless the value is a boolean. An option without a value is true.
bool is_on(const NamedOptions::value_type& option);

class MessageSink {
 public:
  virtual ~MessageSink() = default;
  // The message is then appended to the result. A consumer that has it may confirm `position`.
  virtual std::string& begin_message(Lsn position, TxnId transaction) = 0;
  virtual void end_message() = 0;
  // Of the messages that have yet to be passed on.
  virtual std::size_t queued_bytes() const = 0;
  // Asked after each commit.
  virtual bool wants_more() const { return true; }
};

class Pgoutput final : public ChangeSink {
 public:
  Pgoutput(const CommitReader& reader, OutputOptions options, FollowedPublications& publications,
           const types::Context& printing, MessageSink& sink);

  void change(const Commit& commit, Lsn position, std::string_view change) override;
  bool is_full() const override;
  bool end(const Commit& commit) override;

  // Of the last commit that had anything to send.
  Lsn last_sent() const { return last_sent_; }

 private:
  struct Column {
    types::Storage storage;
    types::Writer write;
    bool identifies;
    // For an enum, its labels as they were at the change: from the shape, or from each cell.
    std::shared_ptr<types::OneEnum> labels;
    catalog::Oid labelled_by_cells = catalog::kNoOid;
    types::TypeId named_by_cells = types::TypeId::kInvalid;  // Its type, if it has rows or names.
  };
  // A table as the consumer was last told of it.
  struct Relation {
    std::uint64_t shape_id = 0;
    catalog::Oid oid = catalog::kNoOid;
    catalog::ChangeKinds kinds = 0;
    bool described = false;
    std::optional<catalog::StreamShape::Root> root;
    std::size_t root_description = 0;  // A hash, which alike partitions share.
    char old_row_marker = 'K';
    std::vector<Column> columns;
  };
  enum class Row : bool { kNew, kOld };

  Relation& relation_of(const Commit& commit, std::uint64_t shape_id,
                        const catalog::StreamShape& shape);
  const Relation* announce(const Commit& commit, std::uint64_t shape_id, catalog::ChangeKind kind);
  Relation plan(const Commit& commit, std::uint64_t shape_id, const catalog::StreamShape& shape);
  static void go_via_root(const catalog::StreamShape& shape, Relation& relation);
  void begin_changes(const Commit& commit);
  void send_begin(const Commit& commit);
  void send_relation(const Commit& commit, const Relation& relation,
                     const catalog::StreamShape& shape);
  void send_message(const Commit& commit, ByteReader& in);
  void send_truncate(const Commit& commit, ByteReader& in);
  void send_rewrite(const Commit& commit, ByteReader& in);
  void send_column_name(const Commit& commit, ByteReader& in);
  void send_marker(const Commit& commit, ByteReader& in);
  types::Host* read_inner_labels(types::TypeId type, types::Value value, ByteReader& in);
  void write_row(const Relation& relation, Row row, ByteReader& in, std::string& out);
  std::string& start(const Commit& commit, char type);

  const CommitReader& reader_;
  const OutputOptions options_;
  FollowedPublications& publications_;
  Arena arena_;
  types::Context printing_;
  types::Host* const session_;
  std::optional<types::OneEnum> cell_labels_;
  std::deque<types::OneEnum> inner_labels_;  // Each leaves other enums to the one before it.
  std::optional<catalog::LoggedNames> cell_names_;
  MessageSink& sink_;
  absl::flat_hash_map<catalog::Oid, Relation> relations_;
  absl::flat_hash_map<catalog::Oid, std::size_t> root_descriptions_;  // The last that were sent.
  bool begun_ = false;
  bool has_more_than_markers_ = false;
  Lsn change_position_{};
  Lsn last_sent_{};
  Lsn left_out_{};  // A commit that is not local.
};

// The protocol's integers are big-endian.
template <std::integral T>
void put_integer(T value, std::string& out) {
  const std::uint64_t swapped = __builtin_bswap64(static_cast<std::uint64_t>(value));
  out.append(reinterpret_cast<const char*>(&swapped) + sizeof swapped - sizeof(T), sizeof(T));
}

}  // namespace baton::stream
