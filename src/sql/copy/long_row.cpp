#include "sql/copy/long_row.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/heap.h"
#include "types/codecs/codecs.h"
#include "types/scan.h"

namespace baton::sql::copy {

LongRow::LongRow(std::span<const Column> columns, const Options& options)
    : delimiter_(options.delimiter), margin_(std::max<std::size_t>(3, options.null.size() + 1)) {
  for (const Column& column : columns) {
    is_bytea_.push_back(column.type.id == types::TypeId::kBytea);
  }
}

std::size_t LongRow::find_cut(std::string_view text) const {
  std::size_t ordinary = 0;  // How many bytes from `at` on have no special meaning.
  for (std::size_t at = text.size(); at-- > 0;) {
    const char c = text[at];
    ordinary = c == '\\' || c == delimiter_ || c == '\r' || c == '\n' ? 0 : ordinary + 1;
    if (ordinary >= 2 * margin_ && (text[at + margin_] & 0xC0) != 0x80) {
      return at + margin_;
    }
  }
  return 0;
}

void LongRow::add(std::span<const Field> fields) {
  for (const Field& field : fields) {
    std::string_view bytes = field.bytes;
    if (empty() || &field != fields.data()) {
      if (fields_.size() > is_bytea_.size()) {
        return;  // One too many is enough for the error.
      }
      const bool is_hex = fields_.size() < is_bytea_.size() && is_bytea_[fields_.size()] &&
                          !field.null && bytes.starts_with("\\x");
      bytes.remove_prefix(is_hex ? 2 : 0);
      fields_.push_back({.form = {.null = field.null, .is_value = is_hex}});
    }
    append(fields_.back(), bytes);
  }
}

void LongRow::append(Gathered& field, std::string_view bytes) {
  runtime::heap::make_room(bytes.size());
  if (field.form.is_value) {
    std::string digits = std::exchange(field.odd_digit, {}).append(bytes);
    if ((digits.size() - std::ranges::count_if(digits, types::is_space)) % 2 != 0) {
      field.odd_digit = digits.back();
      digits.pop_back();
    }
    field.pieces.push_back(types::codecs::decode_hex(digits));
    field.pieces.back().shrink_to_fit();
  } else {
    field.pieces.emplace_back(bytes);
  }
  bytes_ += field.pieces.back().size();
  if (bytes_ > kMaxLongRowBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "COPY row is longer than the limit of {} GiB",
                   kMaxLongRowBytes >> 30);
  }
}

void LongRow::finish(std::vector<Field>& fields, Arena& arena) {
  add(fields);
  fields.clear();
  bytes_ = 0;
  for (Gathered& field : std::exchange(fields_, {})) {
    types::codecs::decode_hex(field.odd_digit);  // Throws if there is one.
    std::size_t size = 0;
    for (const std::string& piece : field.pieces) {
      size += piece.size();
    }
    runtime::heap::make_room(size);
    char* to = arena.allocate(size);
    field.form.bytes = {to, size};
    for (const std::string& piece : std::exchange(field.pieces, {})) {
      to += piece.copy(to, piece.size());
    }
    fields.push_back(field.form);
  }
}

}  // namespace baton::sql::copy
