#include "sql/copy/transcoder.h"

#include <cerrno>
#include <cstdint>

#include "base/error.h"
#include "runtime/task.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::sql::copy {
namespace {

// iconv joins these charsets' letters and accents into one character, and parts them again.
bool composes(std::string_view charset) { return charset == "CP1255" || charset == "CP1258"; }

}  // namespace

std::string charset_of(std::string_view encoding) {
  static constexpr std::pair<std::string_view, std::string_view> kCharsets[] = {
      {"utf8", ""},           {"unicode", ""},     {"sqlascii", ""},      {"latin1", "L1"},
      {"latin2", "L2"},       {"latin3", "L3"},    {"latin4", "L4"},      {"latin5", "L5"},
      {"latin6", "L6"},       {"latin7", "L7"},    {"latin8", "L8"},      {"latin9", "LATIN9"},
      {"latin10", "L10"},     {"win866", "CP866"}, {"win874", "CP874"},   {"koi8r", "KOI8-R"},
      {"koi8u", "KOI8-U"},    {"sjis", "CP932"},   {"shiftjis", "CP932"}, {"eucjp", "EUC-JP-MS"},
      {"euckr", "EUC-KR"},    {"euccn", "EUC-CN"}, {"gbk", "GBK"},        {"big5", "BIG5"},
      {"gb18030", "GB18030"}, {"uhc", "CP949"}};
  std::string name = types::to_lower(encoding);
  std::erase_if(name, [](char c) { return !absl::ascii_isalnum(c); });
  for (const auto& [known, charset] : kCharsets) {
    if (name == known) {
      return std::string(charset);
    }
  }
  for (int page = 1250; page <= 1258; ++page) {
    if (name == fmt::format("win{}", page) || name == fmt::format("windows{}", page)) {
      return fmt::format("CP{}", page);
    }
  }
  for (const int part : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 13, 14, 15, 16}) {
    if (name == fmt::format("iso8859{}", part)) {
      return fmt::format("ISO-8859-{}", part);
    }
  }
  throw SqlError(sqlstate::kInvalidParameterValue,
                 "argument to option \"encoding\" must be a valid encoding name");
}

Transcoder::Transcoder(const std::string& from, const std::string& to) : from_(from), to_(to) {
  // This may load a module from disk.
  runtime::run_blocking([&] { converter_ = iconv_open(to.c_str(), from.c_str()); });
  if (reinterpret_cast<std::intptr_t>(converter_) == -1) {
    throw unsupported(fmt::format("conversion from {} to {}", from, to));
  }
}

Transcoder::~Transcoder() { iconv_close(converter_); }

std::string_view Transcoder::respell(std::string_view text, std::string& room) {
  room.clear();
  for (std::string converted; !text.empty(); converted.clear()) {
    const std::string_view character = types::utf8::prefix(text, 1);
    std::string_view input = character;
    const bool is_ascii = character.size() == 1;
    if (!is_ascii && (!convert(input, converted) || converted.empty() ||
                      (composes(to_) && converted.size() > 1))) {
      throw_no_equivalent(text);
    }
    const bool turns_ascii = converted.size() == 1 && absl::ascii_isascii(converted[0]);
    if (turns_ascii && to_ != "CP932") {
      throw_no_equivalent(text);
    }
    room.append(turns_ascii ? converted : character);
    text.remove_prefix(character.size());
  }
  return room;
}

void Transcoder::throw_no_equivalent(std::string_view text) const {
  throw SqlError(sqlstate::kUntranslatableCharacter,
                 "character \"{}\" has no equivalent in encoding \"{}\"",
                 types::utf8::prefix(text, 1), to_);
}

bool Transcoder::convert(std::string_view& input, std::string& out) {
  if (!composes(from_)) {
    return convert_at_once(input, out);
  }
  for (; !input.empty(); input.remove_prefix(1)) {
    if (std::string_view byte = input.substr(0, 1); !convert_at_once(byte, out)) {
      return false;
    }
  }
  return true;
}

bool Transcoder::convert_at_once(std::string_view& input, std::string& out) {
  constexpr std::size_t kMostGrowth = 4;
  char* from = const_cast<char*>(input.data());
  std::size_t unread = input.size();
  std::size_t room = kMostGrowth * (input.size() + 1);
  out.resize(out.size() + room);
  char* to = out.data() + out.size() - room;
  const bool failed = iconv(converter_, &from, &unread, &to, &room) == SIZE_MAX && errno == EILSEQ;
  // Some charsets hold a letter back in case an accent follows it.
  iconv(converter_, nullptr, nullptr, &to, &room);
  out.resize(out.size() - room);
  input.remove_prefix(input.size() - unread);
  return !failed;
}

}  // namespace baton::sql::copy
