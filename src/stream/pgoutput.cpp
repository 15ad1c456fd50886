#include "stream/pgoutput.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>

#include "base/error.h"
#include "catalog/virtual_table.h"
#include "stream/logical_message.h"
#include "stream/pginput.h"
#include "stream/publisher.h"
#include "types/type_oids.h"

namespace baton::stream {
namespace {

using catalog::ChangeKind;
using catalog::StreamShape;

constexpr int kNewestProtocol = 4;
constexpr std::int64_t kMicrosecondsFrom1970To2000 = 946'684'800'000'000;

// Names are separated by commas, and are folded to lower case unless they are quoted.
std::vector<std::string> split_names(std::string_view list) {
  std::vector<std::string> names(1);
  bool quoted = false;
  for (std::size_t at = 0; at < list.size(); ++at) {
    const char c = list[at];
    if (quoted && list.substr(at).starts_with("\"\"")) {
      names.back() += list[++at];
    } else if (c == '"') {
      quoted = !quoted;
    } else if (quoted) {
      names.back() += c;
    } else if (c == ',') {
      names.emplace_back();
    } else if (!absl::ascii_isspace(c)) {
      names.back() += absl::ascii_tolower(c);
    }
  }
  if (quoted || std::ranges::count(names, "") != 0) {
    throw SqlError(sqlstate::kInvalidName, "invalid publication_names syntax");
  }
  return names;
}

void check_protocol(const std::string& text) {
  int version = 0;
  if (!absl::SimpleAtoi(text, &version)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid proto_version");
  }
  if (version < 1 || version > kNewestProtocol) {
    throw unsupported(fmt::format("proto_version {}", version));
  }
}

// An update if there is none.
ChangeKind any_kind_of(catalog::ChangeKinds kinds) {
  return kinds != 0 ? static_cast<ChangeKind>(std::bit_floor(kinds)) : catalog::kUpdateChange;
}

void put_string(std::string_view text, std::string& out) { out.append(text).push_back('\0'); }

// PostgreSQL names a commit by its record's start, and skips it for a consumer that starts later.
Lsn before_end(const Commit& commit) { return Lsn{raw(commit.position) - 1}; }

}  // namespace

bool is_on(const NamedOptions::value_type& option) {
  const std::string text = absl::AsciiStrToLower(option.second.value_or("on"));
  bool on = text == "on";
  if (!on && text != "off" && !absl::SimpleAtob(text, &on)) {
    throw SqlError(sqlstate::kSyntaxError, "{} requires a Boolean value", option.first);
  }
  return on;
}

OutputOptions OutputOptions::parse(const NamedOptions& given) {
  OutputOptions options;
  for (const auto& option : given) {
    const auto& [name, value] = option;
    if (std::ranges::count(given, name, &NamedOptions::value_type::first) > 1) {
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
    if (name == "proto_version") {
      check_protocol(value.value_or(""));
    } else if (name == "publication_names") {
      options.publications = split_names(value.value_or(""));
    } else if (name == "binary") {
      options.binary = is_on(option);
    } else if (name == "messages") {
      options.messages = is_on(option);
    } else if (name == "baton_rewrites") {
      options.rewrites = is_on(option);
    } else if (name == "baton_passed") {
      options.passed = parse_position(value.value_or(""));
    } else if (name == "baton_former_names") {
      throw unsupported("a subscriber of release 0.5.0 that has given up a publication")
          .with_hint("Upgrade the subscriber.");
    } else if (name == "origin") {
      options.only_local = absl::AsciiStrToLower(value.value_or("")) == "none";
    } else if (name != "streaming" && name != "two_phase") {
      // Those two only permit kinds of message that never arise here.
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized pgoutput option: {}", name);
    }
  }
  for (const std::string_view name : {"proto_version", "publication_names"}) {
    if (std::ranges::count(given, name, &NamedOptions::value_type::first) == 0) {
      throw SqlError(sqlstate::kInvalidParameterValue, "option \"{}\" missing", name);
    }
  }
  return options;
}

Pgoutput::Pgoutput(const CommitReader& reader, OutputOptions options,
                   FollowedPublications& publications, const types::Context& printing,
                   MessageSink& sink)
    : reader_(reader),
      options_(std::move(options)),
      publications_(publications),
      printing_(printing),
      session_(printing.host),
      sink_(sink) {
  printing_.arena = &arena_;
}

bool Pgoutput::is_full() const {
  constexpr std::size_t kBatchBytes = 256 << 10;
  return sink_.queued_bytes() >= kBatchBytes;
}

void Pgoutput::change(const Commit& commit, Lsn position, std::string_view change) {
  change_position_ = position;
  ByteReader in(change);
  const auto kind = in.fixed<ChangeKind>();
  if (kind == catalog::kNamingChange) [[unlikely]] {
    publications_.take_naming(in, commit.position);
    return relations_.clear();
  }
  if (kind == catalog::kWriteMark) [[unlikely]] {
    return publications_.take_write(commit.position);
  }
  if (kind == kOriginMark || commit.position == left_out_) [[unlikely]] {
    left_out_ = options_.only_local ? commit.position : Lsn{};
    return;
  }
  if (kind == LogicalMessage::kKind) [[unlikely]] {
    return send_message(commit, in);
  }
  if (kind == catalog::kRewriteChange) [[unlikely]] {
    return send_rewrite(commit, in);
  }
  if (kind == catalog::kColumnChange) [[unlikely]] {
    return send_column_name(commit, in);
  }
  if (kind == catalog::kSourceChange) [[unlikely]] {
    return send_marker(commit, in);
  }
  if (kind == catalog::kTruncateChange) [[unlikely]] {
    return send_truncate(commit, in);
  }
  const Relation* relation = announce(commit, in.fixed<std::uint64_t>(), kind);
  if (relation == nullptr) {
    return;
  }
  const bool deletes = kind == catalog::kDeleteChange;
  const bool updates = kind == catalog::kUpdateChange;
  std::string& out = start(commit, deletes ? 'D' : updates ? 'U' : 'I');
  put_integer(relation->oid, out);
  if (deletes || (updates && in.varint<bool>())) {
    write_row(*relation, Row::kOld, in, out);
  }
  if (!deletes) {
    write_row(*relation, Row::kNew, in, out);
  }
  sink_.end_message();
  arena_.reset();
}

bool Pgoutput::end(const Commit& commit) {
  publications_.end(commit.position, std::exchange(has_more_than_markers_, false));
  if (!std::exchange(begun_, false)) {
    return last_sent_ != commit.position || sink_.wants_more();
  }
  std::string& out = sink_.begin_message(commit.position, commit.id);
  put_string("C", out);  // The zero is the flags.
  put_integer(raw(before_end(commit)), out);
  put_integer(raw(commit.position), out);
  put_integer(commit.time - kMicrosecondsFrom1970To2000, out);
  sink_.end_message();
  last_sent_ = commit.position;
  return sink_.wants_more();
}

Pgoutput::Relation& Pgoutput::relation_of(const Commit& commit, std::uint64_t shape_id,
                                          const StreamShape& shape) {
  Relation& relation = relations_[shape.oid];
  if (relation.shape_id != shape_id) [[unlikely]] {
    relation = plan(commit, shape_id, shape);
  }
  return relation;
}

// Null if the consumer does not want the change. Otherwise it is now ready for it.
const Pgoutput::Relation* Pgoutput::announce(const Commit& commit, std::uint64_t shape_id,
                                             ChangeKind kind) {
  const StreamShape& shape = reader_.shape(shape_id);
  Relation& relation = relation_of(commit, shape_id, shape);
  if ((relation.kinds & kind) == 0) {
    publications_.require_not_missed(shape, kind, commit);
    return nullptr;
  }
  begin_changes(commit);
  if (relation.root ? std::exchange(root_descriptions_[relation.oid], relation.root_description) !=
                          relation.root_description
                    : !std::exchange(relation.described, true)) [[unlikely]] {
    send_relation(commit, relation, shape);
  }
  return &relation;
}

Pgoutput::Relation Pgoutput::plan(const Commit& commit, std::uint64_t shape_id,
                                  const StreamShape& shape) {
  Relation relation{
      .shape_id = shape_id,
      .oid = shape.oid,
      .old_row_marker = shape.identity == catalog::ReplicaIdentity::kFull ? 'O' : 'K'};
  for (const StreamShape::Publication& followed : publications_.among(shape, commit)) {
    relation.kinds |= followed.kinds;
    if (followed.root && (!relation.root || followed.root->depth < relation.root->depth)) {
      relation.root = followed.root;
    }
  }
  if (relation.root) {
    go_via_root(shape, relation);
  } else if (shape.is_partitioned) {
    relation.kinds = 0;
  }
  for (const StreamShape::Column& column : shape.columns) {
    const types::Codec& codec = types::codec_of(column.type.id);
    relation.columns.push_back({types::Storage(column.type),
                                options_.binary ? codec.write_binary : codec.write_text,
                                column.identifies});
    if (shape.cells_have_labels) {
      relation.columns.back().labelled_by_cells = column.enum_type.oid;
      if (types::holds_rows(column.type.id) || catalog::holds_object_names(column.type.id)) {
        relation.columns.back().named_by_cells = column.type.id;
      }
    } else if (column.enum_type.oid != catalog::kNoOid) {
      relation.columns.back().labels = std::make_shared<types::OneEnum>(column.enum_type, session_);
    }
  }
  return relation;
}

// As in PostgreSQL, such a consumer does not hear that one partition was emptied.
void Pgoutput::go_via_root(const StreamShape& shape, Relation& relation) {
  const StreamShape::Root& root = relation.root.value();
  relation.oid = root.oid;
  if (root.oid != shape.oid) {
    relation.kinds &= ~catalog::kTruncateChange;
  }
  std::size_t hash = absl::HashOf(root.schema, root.name, shape.identity);
  for (const StreamShape::Column& column : shape.columns) {
    hash = absl::HashOf(hash, column.name, column.type.id, column.type.typmod, column.identifies,
                        column.enum_schema, column.enum_type.name);
  }
  relation.root_description = hash;
}

std::string& Pgoutput::start(const Commit& commit, char type) {
  std::string& out = sink_.begin_message(change_position_, commit.id);
  out.push_back(type);
  return out;
}

void Pgoutput::begin_changes(const Commit& commit) {
  has_more_than_markers_ = true;
  send_begin(commit);
}

void Pgoutput::send_begin(const Commit& commit) {
  if (std::exchange(begun_, true)) {
    return;
  }
  std::string& out = start(commit, 'B');
  put_integer(raw(before_end(commit)), out);
  put_integer(commit.time - kMicrosecondsFrom1970To2000, out);
  put_integer(static_cast<std::uint32_t>(raw(commit.id)), out);
  sink_.end_message();
}

void Pgoutput::send_relation(const Commit& commit, const Relation& relation,
                             const StreamShape& shape) {
  for (const StreamShape::Column& column : shape.columns) {
    if (column.enum_type.oid != catalog::kNoOid) {
      std::string& out = start(commit, 'Y');
      put_integer(types::oid_of(column.type.id), out);
      put_string(column.enum_schema, out);
      put_string((types::is_enum(column.type.id) ? "" : "_") + column.enum_type.name, out);
      sink_.end_message();
    }
  }
  std::string& out = start(commit, 'R');
  put_integer(relation.oid, out);
  put_string(relation.root ? relation.root->schema : shape.schema, out);
  put_string(relation.root ? relation.root->name : shape.name, out);
  out.push_back(raw(shape.identity));
  put_integer<std::uint16_t>(shape.columns.size(), out);
  for (const StreamShape::Column& column : shape.columns) {
    out.push_back(column.identifies ? 1 : 0);
    put_string(column.name, out);
    put_integer(types::oid_of(column.type.id), out);
    put_integer(column.type.typmod, out);
  }
  sink_.end_message();
}

void Pgoutput::send_message(const Commit& commit, ByteReader& in) {
  if (!options_.messages) {
    return;
  }
  const auto [transactional, position, prefix, content] = LogicalMessage::decode(in);
  if (!transactional) {
    last_sent_ = commit.position;
  } else {
    begin_changes(commit);
  }
  std::string& out = transactional ? sink_.begin_message(change_position_, commit.id)
                                   : sink_.begin_message(commit.position, TxnId{});
  out.push_back('M');
  put_integer<std::uint8_t>(transactional ? 1 : 0, out);
  put_integer(raw(transactional ? position : commit.position), out);
  put_string(prefix, out);
  put_integer<std::uint32_t>(content.size(), out);
  out += content;
  sink_.end_message();
}

void Pgoutput::send_truncate(const Commit& commit, ByteReader& in) {
  const auto options = in.fixed<std::uint8_t>();
  std::vector<catalog::Oid> tables;
  while (!in.done()) {
    if (const Relation* relation =
            announce(commit, in.fixed<std::uint64_t>(), catalog::kTruncateChange)) {
      tables.push_back(relation->oid);
    }
  }
  if (tables.empty()) {
    return;
  }
  std::string& out = start(commit, 'T');
  put_integer<std::uint32_t>(tables.size(), out);
  put_integer(options, out);
  for (const catalog::Oid table : tables) {
    put_integer(table, out);
  }
  sink_.end_message();
}

// Whichever kinds of change a consumer wants, the rows that it has are others now.
void Pgoutput::send_rewrite(const Commit& commit, ByteReader& in) {
  if (!options_.rewrites) {
    return;
  }
  const auto shape_id = in.fixed<std::uint64_t>();
  const catalog::ChangeKinds kinds = relation_of(commit, shape_id, reader_.shape(shape_id)).kinds;
  if (const Relation* relation = announce(commit, shape_id, any_kind_of(kinds))) {
    put_integer(relation->oid, start(commit, 'W'));
    sink_.end_message();
  }
}

// It changes no row, so a newer publication has missed nothing by it. A root speaks for the
// partitions that go by its name.
void Pgoutput::send_column_name(const Commit& commit, ByteReader& in) {
  if (!options_.rewrites) {
    return;
  }
  const auto shape_id = in.fixed<std::uint64_t>();
  const StreamShape& shape = reader_.shape(shape_id);
  if (const Relation& relation = relation_of(commit, shape_id, shape);
      relation.oid == shape.oid && relation.kinds != 0) {
    const catalog::Oid table = announce(commit, shape_id, any_kind_of(relation.kinds))->oid;
    std::string& out = start(commit, 'N');
    put_integer(table, out);
    put_string(in.rest(), out);
    sink_.end_message();
  }
}

void Pgoutput::send_marker(const Commit& commit, ByteReader& in) {
  if (!options_.rewrites) {
    return;
  }
  catalog::SourceChange change = catalog::SourceChange::decode(in);
  catalog::ChangeKinds before = 0;
  catalog::ChangeKinds after = 0;
  for (const catalog::SourceChange::Share& share : std::exchange(change.shares, {})) {
    if (publications_.follows(share.publication, share.name)) {
      before |= share.before;
      after |= share.after;
    }
  }
  if (before != after) {
    send_begin(commit);
    std::string& out = start(commit, 'M');
    out.push_back(input::SourceMarker::kFlags);
    put_integer(before, out);
    put_integer(after, out);
    put_integer(raw(publications_.dropped_at()), out);
    out += change.encode();
    sink_.end_message();
  }
}

types::Host* Pgoutput::read_inner_labels(types::TypeId type, types::Value value, ByteReader& in) {
  std::map<types::TypeId, std::vector<types::EnumLabel>> labels;
  types::Host* host = session_;
  cell_names_.emplace();
  for (const auto& [id, inner] : catalog::named_values_in(type, value)) {
    if (types::is_enum(id)) {
      std::ranges::move(catalog::decode_labels(in), std::back_inserter(labels[id]));
    } else {
      const auto* facts = dynamic_cast<const catalog::SessionFacts*>(session_);
      cell_names_->decode(in, facts != nullptr ? facts->search_path() : catalog::SearchPath());
      host = &*cell_names_;
    }
  }
  inner_labels_.clear();
  for (auto& [id, used] : labels) {
    std::ranges::sort(used, {}, &types::EnumLabel::rank);
    host = &inner_labels_.emplace_back(types::EnumType{.oid = raw(id), .labels = std::move(used)},
                                       host);
  }
  return host;
}

void Pgoutput::write_row(const Relation& relation, Row row, ByteReader& in, std::string& out) {
  out.push_back(row == Row::kOld ? relation.old_row_marker : 'N');
  put_integer<std::uint16_t>(relation.columns.size(), out);
  for (const Column& column : relation.columns) {
    const bool logged = row == Row::kNew || column.identifies;
    const std::uint64_t tag = logged ? in.varint() : std::uint64_t{catalog::kNullCell};
    if (tag < catalog::kBytesCell) {
      out.push_back(tag == catalog::kNullCell ? 'n' : 'u');
      continue;
    }
    out.push_back(options_.binary ? 'b' : 't');
    const types::Value value =
        catalog::read_cell(column.storage, in.bytes(tag - catalog::kBytesCell));
    printing_.host = column.labels ? column.labels.get() : session_;
    if (column.labelled_by_cells != catalog::kNoOid) {
      printing_.host = &cell_labels_.emplace(
          types::EnumType{.oid = column.labelled_by_cells, .labels = catalog::decode_labels(in)});
    } else if (column.named_by_cells != types::TypeId::kInvalid) {
      printing_.host = read_inner_labels(column.named_by_cells, value, in);
    }
    types::append_sized(value, column.write, printing_, out);
  }
}

}  // namespace baton::stream
