#include "stream/pginput.h"

#include "base/error.h"
#include "catalog/change_format.h"
#include "stream/pgoutput.h"

namespace baton::stream::input {
namespace {

class Fields {
 public:
  explicit Fields(std::string_view bytes) : rest_(bytes) {}

  std::string_view bytes(std::size_t count) {
    if (count > rest_.size()) [[unlikely]] {
      throw violation("a message that ends too soon");
    }
    const std::string_view taken(rest_.data(), count);
    rest_.remove_prefix(count);
    return taken;
  }
  std::string_view rest() { return bytes(rest_.size()); }
  char letter() { return bytes(1).front(); }

  template <typename T>
  T number() {
    std::uint64_t value = 0;
    for (const char byte : bytes(sizeof(T))) {
      value = value << 8 | static_cast<std::uint8_t>(byte);
    }
    return static_cast<T>(value);
  }

  std::string name() {
    const std::string_view text = bytes(rest_.find('\0'));
    types::check_utf8(text);
    letter();
    return std::string(text);
  }

  void expect_end() const {
    if (!rest_.empty()) [[unlikely]] {
      throw violation("a message that goes on after its end");
    }
  }

 private:
  std::string_view rest_;
};

void decode_cells(Fields& in, Cells& cells) {
  for (auto left = in.number<std::uint16_t>(); left > 0; --left) {
    const Cell::Kind kind{in.letter()};
    const bool has_bytes = kind == Cell::kText || kind == Cell::kBinary;
    if (!has_bytes && kind != Cell::kNull && kind != Cell::kUnchanged) [[unlikely]] {
      throw violation("a value of an unknown kind");
    }
    cells.push_back({kind, in.bytes(has_bytes ? in.number<std::uint32_t>() : 0)});
  }
}

void decode_change(Fields& in, catalog::ChangeKind kind, RowChange& change) {
  change.kind = kind;
  change.relation = in.number<catalog::Oid>();
  char part = in.letter();
  change.has_old_row = kind != catalog::kInsertChange && (part == 'K' || part == 'O');
  if (change.has_old_row) {
    decode_cells(in, change.old_row);
    if (kind == catalog::kDeleteChange) {
      return;
    }
    part = in.letter();
  }
  if (part != 'N' || kind == catalog::kDeleteChange) [[unlikely]] {
    throw violation("a change without its row");
  }
  decode_cells(in, change.new_row);
}

Relation decode_relation(Fields& in) {
  Relation relation{in.number<catalog::Oid>(), in.name(), in.name()};
  relation.has_key = in.letter() != raw(catalog::ReplicaIdentity::kFull);
  for (auto left = in.number<std::uint16_t>(); left > 0; --left) {
    const bool identifies = (in.letter() & 1) != 0;
    relation.columns.push_back(
        {in.name(), in.number<catalog::Oid>(), identifies, in.number<std::int32_t>()});
  }
  return relation;
}

Truncation decode_truncation(Fields& in) {
  auto left = in.number<std::uint32_t>();
  const char options = in.letter();
  Truncation truncation{(options & catalog::kTruncateCascade) != 0,
                        (options & catalog::kTruncateRestartIdentity) != 0};
  for (; left > 0; --left) {
    truncation.relations.push_back(in.number<catalog::Oid>());
  }
  return truncation;
}

SourceMarker decode_marker(Fields& in) {
  SourceMarker marker{in.number<catalog::ChangeKinds>(), in.number<catalog::ChangeKinds>(),
                      in.number<Lsn>()};
  try {
    ByteReader rest(in.rest());
    marker.change = catalog::SourceChange::decode(rest);
  } catch (const SqlError&) {
    throw violation("a marker that is cut short");
  }
  for (const catalog::SourceChange& change = marker.change;
       const std::string* text : {&change.object, &change.old_label, &change.new_label}) {
    types::check_utf8(*text);
  }
  return marker;
}

}  // namespace

SqlError violation(std::string_view what) {
  return {sqlstate::kProtocolViolation, "the publisher has sent {}", what};
}

Frame decode_frame(std::string_view bytes) {
  Fields in(bytes);
  const char kind = in.letter();
  if (kind == 'k') {
    return {in.number<Lsn>(), in.number<std::int64_t>(), in.letter() != 0};
  }
  in.number<Lsn>();  // Of this message.
  const Frame frame{in.number<Lsn>(), in.number<std::int64_t>(), false, in.rest()};
  if (kind != 'w' || frame.message.empty()) [[unlikely]] {
    throw violation("neither a change nor a keepalive");
  }
  return frame;
}

Message decode_message(std::string_view bytes) {
  Fields in(bytes);
  Message message;
  switch (in.letter()) {
    case 'B':
      message = Begin{in.number<Lsn>(), in.number<std::int64_t>(), in.number<std::uint32_t>()};
      break;
    case 'C':
      in.letter();  // Unused flags.
      message = End{in.number<Lsn>(), in.number<Lsn>(), in.number<std::int64_t>()};
      break;
    case 'R':
      message = decode_relation(in);
      break;
    case 'I':
      decode_change(in, catalog::kInsertChange, message.emplace<RowChange>());
      break;
    case 'U':
      decode_change(in, catalog::kUpdateChange, message.emplace<RowChange>());
      break;
    case 'D':
      decode_change(in, catalog::kDeleteChange, message.emplace<RowChange>());
      break;
    case 'T':
      message = decode_truncation(in);
      break;
    case 'W':
      message = Rewrite{in.number<catalog::Oid>()};
      break;
    case 'N':
      message = ColumnName{in.number<catalog::Oid>(), in.name(), in.name()};
      break;
    case 'M':
      if (in.letter() == SourceMarker::kFlags) {
        message = decode_marker(in);
      }
      [[fallthrough]];
    case 'O':
    case 'Y':
      in.rest();
      break;
    default:
      throw violation("a message of an unknown kind");
  }
  in.expect_end();
  return message;
}

std::string encode_feedback(Lsn received, Lsn saved, bool wants_reply) {
  std::string reply = "r";
  for (const Lsn position : {received, saved, saved}) {
    put_integer(raw(position), reply);
  }
  put_integer(types::current_timestamp(), reply);
  reply.push_back(wants_reply ? 1 : 0);
  return reply;
}

}  // namespace baton::stream::input
