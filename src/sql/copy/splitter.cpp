#include "sql/copy/splitter.h"

#include <optional>

#include "base/error.h"
#include "sql/copy/special_bytes.h"
#include "types/io.h"
#include "types/scan.h"

namespace baton::sql::copy {
namespace {

using Kind = SplitRow::Kind;

[[noreturn]] void throw_malformed(std::string_view message, std::string hint = "") {
  throw SqlError(sqlstate::kBadCopyFileFormat, "{}", message).with_hint(std::move(hint));
}

// What text and CSV share. `Syntax` has a byte that starts a special run (a backslash or a quote),
// skip() to pass such a run, check_run() to refuse it for what stands beside it, and
// decode() for a field that had one.
template <typename Syntax>
class LineSplitter final : public Splitter {
 public:
  LineSplitter(const Options& options, std::size_t columns)
      : syntax_(options),
        special_(options.delimiter, syntax_.opener),
        delimiter_(options.delimiter),
        null_(options.null),
        columns_(columns) {}

  SplitRow split(std::string_view input, bool last, Arena& arena,
                 std::vector<Field>& fields) override {
    if (input.starts_with("\\.") && (input.size() == 2 || input[2] == '\n' || input[2] == '\r')) {
      return {input.size() > 2 || last ? Kind::kEndMarker : Kind::kIncomplete, 2};
    }
    SplitRow row;
    const char* const end = input.end();
    const char* start = input.begin();
    bool plain = true;
    for (const char* at = start;;) {
      at = special_.find(at, end);
      if (at == end || *at == delimiter_ || *at == '\n' || *at == '\r') {
        if (fields.size() <= columns_ && (at != end || last)) {
          add_field({start, at}, plain, arena, fields);
        }
        if (at == end || *at != delimiter_) {
          const auto ending = line_ending({at, end}, last);
          return ending ? SplitRow{Kind::kFields, at - input.begin() + *ending, row.inner_lines}
                        : SplitRow{};
        }
        start = ++at;
        plain = true;
      } else if (*at == syntax_.opener) {
        const char* const opened = at;
        at = syntax_.skip(at, end, last, row.inner_lines);
        syntax_.check_run({start, opened}, {opened, at}, {at, end});
        plain = false;
      } else {
        ++at;
      }
    }
  }

 private:
  void add_field(std::string_view raw, bool plain, Arena& arena, std::vector<Field>& fields) const {
    Field& field = fields.emplace_back();
    field.null = raw == null_;
    field.quoted = !plain;
    field.bytes = plain || field.null ? raw : syntax_.decode(raw, arena);
  }

  // Its length, or nothing if that depends on input to come. LF and CRLF may be mixed. A lone CR
  // ends lines only if the first line ends that way, so that a stray one never splits a row.
  std::optional<std::size_t> line_ending(std::string_view rest, bool last) {
    if (rest.empty() || rest == "\r") {
      return last ? std::optional(rest.size()) : std::nullopt;
    }
    const bool lone_return = rest[0] == '\r' && rest[1] != '\n';
    if (lone_returns_.value_or(lone_return) != lone_return) {
      Syntax::throw_stray(lone_return ? "carriage return" : "newline", lone_return ? 'r' : 'n');
    }
    lone_returns_ = lone_return;
    return rest.starts_with("\r\n") ? 2 : 1;
  }

  Syntax syntax_;
  SpecialBytes special_;
  char delimiter_;
  std::string null_;
  std::size_t columns_;
  std::optional<bool> lone_returns_;
};

struct TextSyntax {
  explicit TextSyntax(const Options& /*options*/) {}

  static const char* skip(const char* at, const char* end, bool /*last*/, std::size_t& /*lines*/) {
    if (end - at >= 2 && at[1] == '.') {
      throw_malformed("end-of-copy marker is not alone on its line");
    }
    return end - at >= 2 ? at + 2 : end;
  }

  static void check_run(std::string_view /*before*/, std::string_view /*run*/,
                        std::string_view /*after*/) {}

  // Takes up to `most` digits in `base`.
  static std::optional<char> take_code(std::string_view& text, int base, std::size_t most) {
    unsigned code = 0;
    const char* stop =
        std::from_chars(text.begin(), text.begin() + std::min(most, text.size()), code, base).ptr;
    const std::size_t digits = stop - text.begin();
    text.remove_prefix(digits);
    return digits > 0 ? std::optional(static_cast<char>(code)) : std::nullopt;
  }

  // What follows a backslash.
  static char take_escaped(std::string_view& text) {
    if (const auto octal = take_code(text, 8, 3)) {
      return *octal;
    }
    const char letter = text[0];
    text.remove_prefix(1);
    if (letter == 'x') {
      return take_code(text, 16, 2).value_or('x');
    }
    const std::size_t control = kControlLetters.find(letter);
    return control == std::string_view::npos ? letter : static_cast<char>('\b' + control);
  }

  static std::string_view decode(std::string_view raw, Arena& arena) {
    char* const start = arena.allocate(raw.size());
    char* to = start;
    while (!raw.empty()) {
      if (!types::take(raw, '\\')) {
        *to++ = raw[0];
        raw.remove_prefix(1);
      } else if (!raw.empty()) {
        *to++ = take_escaped(raw);
      }
    }
    types::check_utf8({start, to});
    return {start, to};
  }

  [[noreturn]] static void throw_stray(std::string_view what, char letter) {
    throw_malformed(fmt::format("literal {} found in data", what),
                    fmt::format("Use \"\\{}\" to represent {}.", letter, what));
  }

  char opener = '\\';
};

struct CsvSyntax {
  explicit CsvSyntax(const Options& options)
      : opener(options.quote),
        escape(options.escape),
        delimiter(options.delimiter),
        special(opener, escape) {}

  bool is_escaped_pair(const char* at, const char* end) const {
    return *at == escape && end - at >= 2 && (at[1] == opener || at[1] == escape);
  }

  const char* skip(const char* at, const char* end, bool last, std::size_t& lines) const {
    for (++at; (at = special.find(at, end)) != end; ++at) {
      if (is_escaped_pair(at, end)) {
        ++at;
      } else if (*at == opener) {
        return at + 1;
      } else if (*at == '\n') {
        ++lines;
      }
    }
    if (last) {
      throw_malformed("unterminated CSV quoted field");
    }
    return end;
  }

  // Two stray quotes, such as inch marks, would swallow every row between them.
  void check_run(std::string_view before, std::string_view run, std::string_view after) const {
    const auto is_text = [&](char c) {
      return c != opener && c != delimiter && c != '\r' && c != '\n';
    };
    const auto is_blank = [&](char c) { return c != delimiter && (c == ' ' || c == '\t'); };
    const auto last = std::find_if_not(before.rbegin(), before.rend(), is_blank);
    const auto* const next = std::ranges::find_if_not(after, is_blank);
    if (((last != before.rend() && is_text(*last)) || (next != after.end() && is_text(*next))) &&
        run.find_first_of("\r\n") != std::string_view::npos) {
      throw_malformed("quotes in the middle of a field enclose a line break",
                      "Put quotes around the whole field, and double those inside it.");
    }
  }

  std::string_view decode(std::string_view raw, Arena& arena) const {
    if (raw.front() == opener && raw.back() == opener &&
        !special.occur_in(raw.substr(1, raw.size() - 2))) {
      return raw.substr(1, raw.size() - 2);
    }
    char* const start = arena.allocate(raw.size());
    char* to = start;
    bool inside = false;
    for (const char* at = raw.begin(); at != raw.end(); ++at) {
      if (inside && is_escaped_pair(at, raw.end())) {
        *to++ = *++at;
      } else if (*at == opener) {
        inside = !inside;
      } else {
        *to++ = *at;
      }
    }
    return {start, to};
  }

  [[noreturn]] static void throw_stray(std::string_view what, char /*letter*/) {
    throw_malformed(fmt::format("unquoted {} found in data", what),
                    fmt::format("Use quoted CSV field to represent {}.", what));
  }

  char opener;
  char escape;
  char delimiter;
  SpecialBytes special;
};

class BinarySplitter final : public Splitter {
 public:
  explicit BinarySplitter(std::size_t columns) : columns_(columns) {}

  SplitRow split(std::string_view input, bool last, Arena& /*arena*/,
                 std::vector<Field>& fields) override {
    rest_ = input;
    const Kind kind = started_ ? read_row(fields) : read_preamble(last);
    if (kind == Kind::kIncomplete && last) {
      throw_malformed("unexpected EOF in COPY data");
    }
    return {kind, input.size() - rest_.size()};
  }

 private:
  std::optional<std::string_view> take(std::size_t count) {
    if (count > rest_.size()) {
      return std::nullopt;
    }
    const std::string_view taken(rest_.data(), count);
    rest_.remove_prefix(count);
    return taken;
  }

  template <typename T>
  std::optional<T> take_integer() {
    const auto bytes = take(sizeof(T));
    return bytes ? std::optional(types::swap_bytes(load<T>(bytes->data()))) : std::nullopt;
  }

  Kind read_preamble(bool last) {
    const auto signature = take(kBinarySignature.size());
    if ((signature || last) && signature != kBinarySignature) {
      throw_malformed("COPY file signature not recognized");
    }
    const auto flags = signature ? take_integer<std::uint32_t>() : std::nullopt;
    if (flags.value_or(0) >> 16 != 0) {
      throw_malformed("unrecognized critical flags in COPY file header");
    }
    const auto extension_bytes = flags ? take_integer<std::uint32_t>() : std::nullopt;
    started_ = extension_bytes && take(*extension_bytes);
    return started_ ? Kind::kPreamble : Kind::kIncomplete;
  }

  Kind read_row(std::vector<Field>& fields) {
    const auto count = take_integer<std::int16_t>();
    if (!count || *count == -1) {
      return count ? Kind::kEndMarker : Kind::kIncomplete;
    }
    if (static_cast<std::size_t>(*count) != columns_) {
      throw_malformed(fmt::format("row field count is {}, expected {}", *count, columns_));
    }
    while (fields.size() < columns_) {
      const auto size = take_integer<std::int32_t>();
      if (size && *size < -1) {
        throw_malformed("invalid field size");
      }
      const auto bytes = size ? take(std::max(*size, 0)) : std::nullopt;
      if (!bytes) {
        return Kind::kIncomplete;
      }
      fields.push_back({*bytes, *size == -1});
    }
    return Kind::kFields;
  }

  std::size_t columns_;
  bool started_ = false;
  std::string_view rest_;
};

}  // namespace

std::unique_ptr<Splitter> Splitter::make(const Options& options, std::size_t columns) {
  switch (options.format) {
    case Format::kText:
      return std::make_unique<LineSplitter<TextSyntax>>(options, columns);
    case Format::kCsv:
      return std::make_unique<LineSplitter<CsvSyntax>>(options, columns);
    default:
      return std::make_unique<BinarySplitter>(columns);
  }
}

}  // namespace baton::sql::copy
