#include <rapidjson/error/en.h>
#include <rapidjson/memorystream.h>
#include <rapidjson/reader.h>

#include <algorithm>
#include <optional>

#include "runtime/heap.h"
#include "runtime/task.h"
#include "types/json/json.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types::json {
namespace {

constexpr std::size_t kNodesBetweenYields = 2048;

// RapidJSON decodes escapes even to validate, and refuses half of a surrogate pair. The grammar
// allows that, so this shows it another escape.
struct StreamWithoutSurrogates : rapidjson::MemoryStream {
  using MemoryStream::MemoryStream;

  char Peek() const {
    const char next = MemoryStream::Peek();
    return (next == 'd' || next == 'D') && Tell() >= 2 && src_[-1] == 'u' && src_[-2] == '\\'
               ? '1'
               : next;
  }
};

template <unsigned kFlags, typename Stream, typename Handler>
void read(Stream& stream, Handler& handler) {
  const auto result = rapidjson::Reader().Parse < kFlags |
                      rapidjson::kParseNumbersAsStringsFlag > (stream, handler);
  if (result.IsError()) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json")
        .with_detail(fmt::format("At byte {}: {}", result.Offset() + 1,
                                 rapidjson::GetParseError_En(result.Code())));
  }
}

void count_node(std::size_t& nodes) {
  if (++nodes % kNodesBetweenYields == 0) {
    runtime::heap::make_room();
    runtime::yield_point();
  }
}

struct Validator : rapidjson::BaseReaderHandler<rapidjson::UTF8<>, Validator> {
  bool Default() {
    count_node(nodes);
    return true;
  }
  std::size_t nodes = 0;
};

// RapidJSON's handler, hence the method names. The stream is always just past the token.
class TreeBuilder : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, TreeBuilder> {
 public:
  using Visit = std::optional<absl::FunctionRef<void(Node&)>>;
  explicit TreeBuilder(std::string_view text, Visit visit = std::nullopt)
      : text_(text), stream_(text.data(), text.size()), visit_(visit) {}

  Node build() {
    open_.emplace_back();
    read<rapidjson::kParseNoFlags>(stream_, *this);
    return std::move(open_[0].children[0]);
  }

  bool Null() { return add(start(Kind::kNull)); }
  bool Bool(bool /*value*/) { return add(start(Kind::kBoolean)); }
  bool RawNumber(const char* /*digits*/, unsigned /*size*/, bool /*copy*/) {
    return add(start(Kind::kNumber));
  }
  bool String(const char* bytes, unsigned size, bool /*copy*/) {
    Node node = start(Kind::kString);
    node.text = checked({bytes, size});
    return add(std::move(node));
  }
  bool Key(const char* bytes, unsigned size, bool /*copy*/) {
    key_ = checked({bytes, size});
    token_end_ = stream_.Tell();
    return true;
  }
  bool StartObject() { return open(Kind::kObject); }
  bool StartArray() { return open(Kind::kArray); }
  bool EndObject(unsigned /*count*/) { return close(); }
  bool EndArray(unsigned /*count*/) { return close(); }

 private:
  static std::string_view checked(std::string_view text) {
    if (utf8::valid_prefix(text) != text.size()) {
      throw SqlError(sqlstate::kUntranslatableCharacter, "unsupported Unicode escape sequence")
          .with_detail("\\u0000 and unpaired surrogates cannot be converted to text.");
    }
    return text;
  }

  Node start(Kind kind) {
    count_node(nodes_);
    check_limits(0, nodes_ - nodes_gone_);
    return {kind, text_.substr(text_.find_first_not_of(" \t\r\n,:", token_end_)),
            std::exchange(key_, {})};
  }

  bool add(Node node) {
    token_end_ = stream_.Tell();
    node.source = {node.source.data(), text_.data() + token_end_};
    if (visit_ && open_.size() == 2 && open_.back().kind == Kind::kArray) {
      nodes_gone_ = nodes_;
      (*visit_)(node);
    } else {
      open_.back().children.push_back(std::move(node));
    }
    return true;
  }

  bool open(Kind kind) {
    check_limits(open_.size(), 0);
    open_.push_back(start(kind));
    token_end_ = stream_.Tell();
    return true;
  }

  bool close() {
    Node node = std::move(open_.back());
    open_.pop_back();
    return add(std::move(node));
  }

  std::string_view text_;
  rapidjson::MemoryStream stream_;
  const Visit visit_;
  std::vector<Node> open_;  // The first only holds the root.
  std::string key_;
  std::size_t token_end_ = 0;
  std::size_t nodes_ = 0;
  std::size_t nodes_gone_ = 0;  // To `visit_`.
};

}  // namespace

void check_limits(std::size_t depth, std::size_t nodes) {
  if (depth > kMaxDepth) {
    throw SqlError(sqlstate::kStatementTooComplex, "JSON is nested more than {} deep", kMaxDepth);
  }
  if (nodes > kMaxNodes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "JSON has more than {} values", kMaxNodes);
  }
}

Node parse(std::string_view text) { return TreeBuilder(text).build(); }

Kind parse_elements(std::string_view text, absl::FunctionRef<void(Node&)> visit) {
  return TreeBuilder(text, visit).build().kind;
}

Kind kind_of(std::string_view text) {
  take_while(text, is_space);
  switch (text.empty() ? 'n' : text.front()) {
    case '{':
      return Kind::kObject;
    case '[':
      return Kind::kArray;
    case '"':
      return Kind::kString;
    case 't':
    case 'f':
      return Kind::kBoolean;
    case 'n':
      return Kind::kNull;
    default:
      return Kind::kNumber;
  }
}

void validate(std::string_view text) {
  StreamWithoutSurrogates stream(text.data(), text.size());
  Validator validator;
  read<rapidjson::kParseIterativeFlag>(stream, validator);
}

Node* Node::member(std::string_view name) {
  const auto found = std::ranges::find(children.rbegin(), children.rend(), name, &Node::key);
  return kind == Kind::kObject && found != children.rend() ? &*found : nullptr;
}

Node* Node::element(std::int64_t index) {
  const std::int64_t size = std::ssize(children);
  return kind == Kind::kArray && index >= -size && index < size
             ? &children[index < 0 ? index + size : index]
             : nullptr;
}

bool parse_index(std::string_view step, std::int64_t* index) {
  take_while(step, is_space);
  return !(take(step, '+') && step.starts_with('-')) && parse_whole(step, index) &&
         *index == static_cast<std::int32_t>(*index);
}

Node* Node::step(std::string_view name_or_index) {
  std::int64_t index = 0;
  return kind == Kind::kArray && parse_index(name_or_index, &index) ? element(index)
                                                                    : member(name_or_index);
}

}  // namespace baton::types::json
