#include "catalog/keys.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::catalog {

bool skip_past(std::string& key) {
  while (!key.empty() && key.back() == '\xFF') {
    key.pop_back();
  }
  if (key.empty()) {
    return false;
  }
  key.back() = static_cast<char>(static_cast<unsigned char>(key.back()) + 1);
  return true;
}

namespace {

bool ends_with_primary_key(const Table& table, const Index& index) {
  const Index* primary = table.primary_key();
  if (primary == nullptr || primary->parts.size() > index.parts.size()) {
    return false;
  }
  return std::ranges::equal(std::span(index.parts).last(primary->parts.size()), primary->parts,
                            [](const IndexPart& part, const IndexPart& key) {
                              return part.column == key.column && !part.descending &&
                                     !part.nullable;
                            });
}

}  // namespace

types::KeyColumn key_column(const IndexPart& part) {
  return {part.type.id, {part.nullable, part.descending, part.nulls_first}};
}

void append_key(const Index& index, std::span<const types::Value> values, std::string& key) {
  for (std::size_t i = 0; i < values.size(); ++i) {
    key_column(index.parts[i]).append(values[i], key);
  }
}

txn::KeyRange RangeBuilder::build(const Index& index, std::span<const types::Value> prefix,
                                  const std::optional<Bound>& low,
                                  const std::optional<Bound>& high) {
  constexpr txn::KeyRange kNothing{"", ""};
  for (std::size_t i = 0; i < prefix.size(); ++i) {
    if (prefix[i].is_null() && !index.parts[i].nullable) {
      return kNothing;
    }
  }
  lower_.clear();
  append_key(index, prefix, lower_);
  upper_ = lower_;
  bool includes_lower = true;
  bool includes_upper = true;
  if (low || high) {
    const IndexPart& part = index.parts[prefix.size()];
    const types::KeyColumn column = key_column(part);
    // An open end stops short of the NULLs, if they lie at that end.
    const auto limit = [&](const std::optional<Bound>& bound, bool has_nulls, std::string& key) {
      if (bound || has_nulls) {
        column.append(bound ? bound->value : types::Value::null(), key);
      }
      return bound ? bound->inclusive : !has_nulls;
    };
    includes_lower = limit(part.descending ? high : low, part.nullable && part.nulls_first, lower_);
    includes_upper =
        limit(part.descending ? low : high, part.nullable && !part.nulls_first, upper_);
  }
  if (!includes_lower && !skip_past(lower_)) {
    return kNothing;
  }
  if (includes_upper && !skip_past(upper_)) {
    return {lower_, std::nullopt};
  }
  return lower_ < upper_ ? txn::KeyRange{lower_, upper_} : kNothing;
}

std::string_view row_key_of(const Index& index, const txn::Entry& entry) {
  if (index.is_declared_unique()) {
    return entry.value;
  }
  return entry.key.substr(entry.key.size() - ByteReader(entry.value).varint());
}

std::string_view included_in(const txn::Entry& entry) {
  ByteReader value(entry.value);
  value.varint();
  return value.rest();
}

txn::Entry add_included(const Index& index, std::span<const types::Value> row,
                        const txn::Entry& entry, std::string& buffer) {
  // Longer ones would leave a leaf only a few entries. Stored data depends on this.
  constexpr std::size_t kMostIncludedBytes = 2000;
  const std::size_t key_bytes = entry.key.size();
  const std::size_t plain_bytes = buffer.size();
  for (const ColumnPosition column : index.included) {
    const types::Value value = row[column];
    const bool is_long = value.has_bytes() && value.as_bytes().size() > kMostIncludedBytes;
    if (!is_long) {
      types::pack_value(value, buffer);
    }
    if (is_long || buffer.size() > plain_bytes + kMostIncludedBytes) {
      buffer.resize(plain_bytes);
      break;
    }
  }
  const std::string_view both = buffer;
  return {both.substr(0, key_bytes), both.substr(key_bytes)};
}

IndexEntryBuilder::IndexEntryBuilder(const Table& table, const Index& index)
    : index_(index),
      is_unique_(index.is_declared_unique()),
      ends_with_row_key_(ends_with_primary_key(table, index)) {
  if (!index.is_inverted()) {
    columns_.reserve(index.parts.size());
    std::ranges::transform(index.parts, std::back_inserter(columns_), key_column);
  }
}

txn::Entry IndexEntryBuilder::build(std::span<const types::Value> parts, std::string_view row_key,
                                    std::string& buffer) const {
  buffer.clear();
  bool identifies_row = is_unique_;
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    columns_[i].append(parts[i], buffer);
    identifies_row &= !parts[i].is_null() || !index_.nulls_distinct;
  }
  if (!identifies_row && !ends_with_row_key_) {
    buffer += row_key;
  }
  return with_value(row_key, buffer);
}

txn::Entry IndexEntryBuilder::build(std::uint64_t token, std::string_view row_key,
                                    std::string& buffer) const {
  buffer.clear();
  append_number(token, buffer);
  return with_value(row_key, buffer += row_key);
}

txn::Entry IndexEntryBuilder::with_value(std::string_view row_key, std::string& buffer) const {
  check_key_size(index_, buffer);
  const std::size_t key_bytes = buffer.size();
  if (is_unique_) {
    buffer += row_key;
  } else {
    ByteWriter(buffer).varint(row_key.size());
  }
  const std::string_view both = buffer;
  return {both.substr(0, key_bytes), both.substr(key_bytes)};
}

void append_number(std::uint64_t number, std::string& key) {
  ByteWriter(key).fixed(__builtin_bswap64(number));
}

void check_key_size(const Index& index, std::string_view key) {
  if (key.size() > txn::kMaxKeyBytes) [[unlikely]] {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "index row size {} exceeds maximum {} for index \"{}\"", key.size(),
                   txn::kMaxKeyBytes, index.name)
        .with_hint("Index a hash of the value instead, such as md5(column).");
  }
}

}  // namespace baton::catalog
