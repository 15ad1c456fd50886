#include "tree/short_write.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::tree {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kLongestShortened = 400;
constexpr std::uint64_t kKeySignBit = std::uint64_t{1} << 63;
constexpr std::size_t kStatementFollows = 7;
constexpr int kGiven = -1;

struct WriteForm {
  // What the rest belongs to. For both, the version's length is given.
  enum class Rest { kChange, kVersion, kBoth };

  int parts;                 // The version's first byte.
  int flags;                 // Of the new stamp.
  std::string_view implied;  // What follows the version's key.
  Rest rest;
};

// A form's place here is stored. They are an insert; updates of a row that every snapshot sees,
// without and with a base; any other plain update; and anything.
constexpr std::array<WriteForm, 7> kWriteForms{{
    {0, 0, "", WriteForm::Rest::kChange},
    {2, 0x14, "\0\0\0\0"sv, WriteForm::Rest::kVersion},
    {2, 0x14, "\0\0\4\0"sv, WriteForm::Rest::kVersion},
    {14, 4, "\0\0\0\0\0\0\1\0"sv, WriteForm::Rest::kBoth},
    {14, 4, "\0\0\4\0\0\0\1\0"sv, WriteForm::Rest::kBoth},
    {2, kGiven, "", WriteForm::Rest::kVersion},
    {kGiven, kGiven, "", WriteForm::Rest::kBoth},
}};

struct KeyForm {
  std::string_view lead;
  std::size_t integers;  // None for a key that is spelt out.
};

// These places are stored too. They are a table's keys, an index's on one integer, and anything.
constexpr std::array<KeyForm, 4> kKeyForms{{{"", 1}, {"", 2}, {"\1", 2}, {"", 0}}};

// Like ByteWriter, without its checks for room. Neither direction makes more than eight bytes of
// one, beside a few for the form.
class Spelling {
 public:
  void byte(std::size_t value) { *end_++ = static_cast<char>(value); }
  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      byte(value | 0x80);
    }
    byte(value);
  }
  void bytes(std::string_view data) { end_ += data.copy(end_, data.size()); }
  void integer(std::uint64_t value) {
    store(end_, __builtin_bswap64(value ^ kKeySignBit));
    end_ += sizeof value;
  }

  // Each run is a byte with its length and the number of zeros after it, and then its bytes.
  void count_zeros(std::string_view data) {
    for (const char* from = data.begin(); from != data.end();) {
      const char* stop = from;
      for (const char* most = from + std::min<std::ptrdiff_t>(data.end() - from, 31);
           stop != most && (*stop != 0 || (stop + 1 != data.end() && stop[1] != 0));) {
        ++stop;
      }
      const char* next = stop;
      while (next != data.end() && next - stop < 7 && *next == 0) {
        ++next;
      }
      byte((stop - from) << 3 | (next - stop));
      bytes({from, stop});
      from = next;
    }
  }
  void restore_zeros(std::string_view runs) {
    for (ByteReader from(runs); !from.done();) {
      const auto head = from.fixed<std::uint8_t>();
      bytes(from.bytes(head >> 3));
      store(end_, std::uint64_t{0});
      end_ += head & 7;
    }
  }

  std::string_view text() const { return {buffer_.data(), end_}; }

 private:
  std::array<char, 9 * kLongestShortened> buffer_;
  char* end_ = buffer_.data();
};

std::string_view take_varints(ByteReader& from, int count) {
  ByteReader ahead = from;
  while (count > 0) {
    count -= ahead.fixed<std::uint8_t>() < 0x80 ? 1 : 0;
  }
  return from.bytes(from.remaining() - ahead.remaining());
}

std::uint64_t key_integer(std::string_view key, std::size_t index) {
  return __builtin_bswap64(load<std::uint64_t>(&key[8 * index])) ^ kKeySignBit;
}

// Its integers must be ones that a varint makes no longer.
bool has_form(std::string_view key, const KeyForm& form) {
  bool fits = key.size() == form.lead.size() + 8 * form.integers && key.starts_with(form.lead);
  for (std::size_t index = 0; fits && index < form.integers; ++index) {
    fits = key_integer(key.substr(form.lead.size()), index) >> 56 == 0;
  }
  return fits || form.integers == 0;
}

}  // namespace

bool shorten_write(std::string& record) {
  if (record.size() > kLongestShortened) {
    return false;
  }
  ByteReader from(record);
  const std::string_view place = take_varints(from, 3);
  const std::size_t statement = from.varint();
  const int flags = from.fixed<std::uint8_t>();
  ByteReader version(from.sized());
  const int parts = version.fixed<std::uint8_t>();
  const std::string_view writer_and_tree = take_varints(version, 2);
  const std::string_view key = version.sized();
  const std::string_view end = version.rest();
  const WriteForm& form = *std::ranges::find_if(kWriteForms, [&](const WriteForm& each) {
    return (each.parts == parts || each.parts == kGiven) &&
           (each.flags == flags || each.flags == kGiven) && end.starts_with(each.implied) &&
           (each.rest != WriteForm::Rest::kChange || end.empty()) &&
           (each.rest != WriteForm::Rest::kVersion || from.done());
  });
  const KeyForm& key_form =
      *std::ranges::find_if(kKeyForms, [&](const KeyForm& each) { return has_form(key, each); });

  Spelling to;
  to.byte((&form - kWriteForms.data()) << 5 | std::min(statement, kStatementFollows) << 2 |
          (&key_form - kKeyForms.data()));
  if (statement >= kStatementFollows) {
    to.varint(statement);
  }
  if (form.flags == kGiven) {
    to.byte(flags);
  }
  if (form.parts == kGiven) {
    to.byte(parts);
  }
  to.bytes(place);
  to.bytes(writer_and_tree);
  for (std::size_t index = 0; index < key_form.integers; ++index) {
    to.varint(key_integer(key.substr(key_form.lead.size()), index));
  }
  if (key_form.integers == 0) {
    to.varint(key.size());
    to.bytes(key);
  }
  if (form.rest == WriteForm::Rest::kBoth) {
    to.varint(end.size() - form.implied.size());
  }
  const std::string_view rest(end.data() + form.implied.size(), record.data() + record.size());
  form.rest == WriteForm::Rest::kVersion ? to.bytes(rest) : to.count_zeros(rest);
  const bool is_shorter = to.text().size() < record.size();
  if (is_shorter) {
    record = to.text();
  }
  return is_shorter;
}

void restore_write(std::string_view shortened, std::string& record) {
  ByteReader from(shortened);
  const std::size_t head = from.fixed<std::uint8_t>();
  if (shortened.size() > kLongestShortened || head >> 5 >= kWriteForms.size()) {
    throw SqlError(sqlstate::kDataCorrupted, "a log record is malformed");
  }
  const WriteForm& form = kWriteForms[head >> 5];
  const std::size_t statement =
      (head >> 2 & 7) == kStatementFollows ? from.varint() : head >> 2 & 7;
  const int flags = form.flags == kGiven ? from.fixed<std::uint8_t>() : form.flags;

  Spelling body;  // The version, and then the change.
  body.byte(form.parts == kGiven ? from.fixed<std::uint8_t>() : form.parts);
  const std::string_view place = take_varints(from, 3);
  body.bytes(take_varints(from, 2));
  const auto [lead, integers] = kKeyForms[head & 3];
  const std::string_view key = integers == 0 ? from.sized() : lead;
  body.varint(key.size() + 8 * integers);
  body.bytes(key);
  for (std::size_t index = 0; index < integers; ++index) {
    body.integer(from.varint());
  }
  body.bytes(form.implied);
  std::size_t version_bytes = body.text().size();
  if (form.rest == WriteForm::Rest::kVersion) {
    version_bytes += from.remaining();
    body.bytes(from.rest());
  } else {
    version_bytes += form.rest == WriteForm::Rest::kBoth ? from.varint() : 0;
    body.restore_zeros(from.rest());
  }

  Spelling front;
  front.bytes(place);
  front.varint(statement);
  front.byte(flags);
  front.varint(version_bytes);
  record.assign(front.text()).append(body.text());
}

}  // namespace baton::tree
