// Recognizes jsonb's own text without building a tree, so at any size.
#include <rapidjson/memorystream.h>
#include <rapidjson/reader.h>

#include <optional>

#include "runtime/pace.h"
#include "types/json/json.h"
#include "types/numeric.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types::json {
namespace {

// Earlier releases could put one value of the greatest depth at the bottom of another.
constexpr std::size_t kMaxStoredDepth = 2 * kMaxDepth;

// RapidJSON's handler, hence the method names. It prints each token, and must find that next.
class Matcher : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, Matcher> {
 public:
  explicit Matcher(std::string_view text) : rest_(text) {}

  bool has_matched_all() const { return rest_.empty(); }

  bool Null() { return item("null"); }
  bool Bool(bool value) { return item(value ? "true" : "false"); }
  bool RawNumber(const char* digits, unsigned size, bool /*copy*/) {
    arena_.reset();
    std::string text;
    numeric::append_text(numeric::parse({digits, size}, arena_), text);
    return item(text);
  }
  bool String(const char* bytes, unsigned size, bool /*copy*/) {
    std::string text;
    append_string({bytes, size}, text);
    return utf8::valid_prefix({bytes, size}) == size && item(text);
  }
  bool Key(const char* bytes, unsigned size, bool copy) {
    const Order key{size, {bytes, size}};
    const bool matches = std::exchange(last_keys_.back(), key) < key && String(bytes, size, copy);
    separator_ = ": ";
    return matches;
  }
  bool StartObject() {
    last_keys_.emplace_back();
    return open("{");
  }
  bool EndObject(unsigned /*count*/) {
    last_keys_.pop_back();
    return close("}");
  }
  bool StartArray() { return open("["); }
  bool EndArray(unsigned /*count*/) { return close("]"); }

 private:
  using Order = std::pair<std::size_t, std::string>;

  bool skip(std::string_view text) {
    const bool is_next = rest_.starts_with(text);
    rest_.remove_prefix(is_next ? text.size() : 0);
    return is_next;
  }
  bool item(std::string_view text) {
    pace_.step(16);
    return skip(std::exchange(separator_, ", ")) && skip(text);
  }
  bool open(std::string_view bracket) {
    const bool matches = item(bracket);
    separator_ = "";
    return matches && ++depth_ <= kMaxStoredDepth;
  }
  bool close(std::string_view bracket) {
    --depth_;
    separator_ = "";
    return item(bracket);
  }

  std::string_view rest_;
  std::string_view separator_;
  std::size_t depth_ = 0;
  std::vector<std::optional<Order>> last_keys_;  // Of each open object.
  Arena arena_;
  runtime::Pace pace_;
};

}  // namespace

bool is_canonical(std::string_view text) {
  constexpr unsigned kFlags =
      rapidjson::kParseIterativeFlag | rapidjson::kParseNumbersAsStringsFlag;
  rapidjson::MemoryStream stream(text.data(), text.size());
  Matcher matcher(text);
  return !rapidjson::Reader().Parse<kFlags>(stream, matcher).IsError() && matcher.has_matched_all();
}

}  // namespace baton::types::json
