#include "sql/copy/loader.h"

#include <algorithm>

#include "runtime/heap.h"
#include "runtime/task.h"
#include "sql/exec/bulk_insert.h"
#include "types/record.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::sql::copy {
namespace {

// Enough input for a batch of ordinary rows.
constexpr std::size_t kReadBytes = std::size_t{64} << 10;
constexpr std::size_t kLongRowBytes = std::size_t{256} << 10;
constexpr std::size_t kShownBytes = 100;

template <typename... Args>
SqlError malformed(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kBadCopyFileFormat, format, std::forward<Args>(args)...};
}

std::string excerpt(std::string_view text) {
  const std::string_view shown = types::utf8::clip(text, kShownBytes);
  return fmt::format(": \"{}{}\"", shown, shown.size() < text.size() ? "..." : "");
}

std::string hint_for_one_field(std::string_view field) {
  if (types::trim_spaces(field).empty()) {
    return "A blank line is a row. Remove it.";
  }
  return field.find_first_of(",;|\t") == std::string_view::npos
             ? ""
             : "The line has no delimiter. Check the FORMAT and DELIMITER options.";
}

}  // namespace

Loader::Loader(std::string table, std::vector<Column> columns, const Options& options,
               const types::Context& context, ChunkSource source)
    : table_(std::move(table)),
      options_(options),
      context_(context),
      input_(options, std::move(source)),
      splitter_(Splitter::make(options, columns.size())),
      long_row_(columns, options),
      header_pending_(options.header != Header::kNone),
      values_(columns.size() * exec::kBatchRows) {
  context_.arena = &arena_;
  const auto never_null = chosen_columns(options.force_not_null, columns, "FORCE_NOT_NULL");
  const auto null_if_quoted = chosen_columns(options.force_null, columns, "FORCE_NULL");
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const types::Codec& codec = types::codec_of(columns[i].type.id);
    targets_.push_back({std::move(columns[i]),
                        options.format == Format::kBinary ? codec.read_binary : codec.read_text,
                        never_null[i], null_if_quoted[i]});
    columns_.push_back(&values_[i * exec::kBatchRows]);
  }
}

// A batch's values point into the input, so it is refilled only while the batch is empty.
exec::Batch Loader::next(std::size_t limit) {
  rows_before_ += std::exchange(rows_, 0);
  while (jumps_.size() > 1 && jumps_[1].row + exec::kMostRowsHeldBack < rows_before_) {
    jumps_.pop_front();
  }
  arena_.reset();
  runtime::yield_point();
  const runtime::heap::Refusable refusable;
  try {
    while (rows_ < limit) {
      if (read_line()) {
        continue;
      }
      if (rows_ != 0 || (input_.ended() && !marker_seen_)) {
        break;
      }
      if (marker_seen_) {
        require_end();
        break;
      }
      read_more();
    }
  } catch (SqlError& error) {
    add_context(error);
    throw;
  }
  return {rows_, columns_.data()};
}

bool Loader::read_line() {
  const std::string_view data = input_.unused();
  const bool needs_preamble = !started_ && input_.ended() && options_.format == Format::kBinary;
  if (marker_seen_ || (data.empty() && !needs_preamble)) {
    return false;
  }
  fields_.clear();
  line_text_ = {};
  const SplitRow row = splitter_->split(data, input_.ended(), arena_, fields_);
  if (row.kind == SplitRow::Kind::kIncomplete) {
    return false;
  }
  started_ = true;
  line_ += row.inner_lines;
  input_.consume(row.bytes);
  marker_seen_ = row.kind == SplitRow::Kind::kEndMarker;
  if (row.kind == SplitRow::Kind::kFields) {
    if (long_row_.empty()) {
      line_text_ = data.substr(0, row.bytes);
    } else {
      long_row_.finish(fields_, arena_);
    }
    use_fields();
    line_text_ = {};
    ++line_;
  }
  return true;
}

void Loader::use_fields() {
  if (std::exchange(header_pending_, false)) {
    check_header();
    return;
  }
  check_field_count();
  convert_fields();
  const std::uint64_t row = rows_before_ + rows_++;
  if (line_ - row != jumps_.back().line - jumps_.back().row) [[unlikely]] {
    jumps_.push_back({row, line_});
  }
}

void Loader::check_field_count() const {
  if (fields_.size() < targets_.size()) {
    throw malformed("missing data for column \"{}\"", targets_[fields_.size()].column.name)
        .with_hint(fields_.size() == 1 ? hint_for_one_field(fields_[0].bytes) : "");
  }
  // An empty line is one empty field, and also the row of a table without columns.
  if (fields_.size() > targets_.size() && !(targets_.empty() && fields_[0].bytes.empty())) {
    throw malformed("extra data after last expected column");
  }
}

void Loader::check_header() const {
  if (options_.header != Header::kMustMatch) {
    return;
  }
  if (fields_.size() != targets_.size()) {
    throw malformed("wrong number of fields in header line: got {}, expected {}",
                    fields_.size() < targets_.size() ? std::to_string(fields_.size()) : "more",
                    targets_.size());
  }
  for (std::size_t i = 0; i < fields_.size(); ++i) {
    if (fields_[i].bytes != targets_[i].column.name) {
      throw malformed("column name mismatch in header line field {}: got \"{}\", expected \"{}\"",
                      i + 1, fields_[i].bytes, targets_[i].column.name);
    }
  }
}

void Loader::convert_fields() {
  const Field* field = fields_.data();
  std::size_t slot = rows_;
  for (const Target& target : targets_) {
    const bool null =
        field->null ? !target.never_null : target.null_if_quoted && field->bytes == options_.null;
    converting_ = &target;
    values_[slot] = null              ? types::Value::null()
                    : field->is_value ? types::Value::of_bytes(field->bytes)
                                      : target.read(field->bytes, target.column.type, context_);
    if (field->bytes.size() > types::kMaxValueBytes) [[unlikely]] {
      types::check_value_size(types::is_array(target.column.type.id)
                                  ? values_[slot].as_bytes().size()
                                  : field->bytes.size());
    }
    if (target.column.type.has_domain()) [[unlikely]] {
      values_[slot] = types::fit_domain(values_[slot], target.column.type, context_);
    }
    slot += exec::kBatchRows;
    ++field;
  }
  converting_ = nullptr;
}

// The unused input is part of one row. Doubling it keeps the rescanning of a long row linear.
void Loader::read_more() {
  if (options_.format == Format::kText && !header_pending_ &&
      input_.unused().size() >= kLongRowBytes) {
    set_aside_start_of_row();
  }
  const std::size_t have = input_.unused().size();
  if (have >= kMaxRowBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "COPY row is longer than the limit of {} MiB",
                   kMaxRowBytes >> 20)
        .with_hint("Look for an unclosed quote, or for the wrong format.");
  }
  arena_.reset();
  input_.fill(std::clamp(2 * have, kReadBytes, kMaxRowBytes));
}

void Loader::set_aside_start_of_row() {
  const std::string_view text = input_.unused();
  if (const std::size_t cut = long_row_.find_cut(text); cut != 0) {
    input_.consume(cut);
    fields_.clear();
    splitter_->split(text.substr(0, cut), /*last=*/true, arena_, fields_);
    long_row_.add(fields_);
  }
}

// Rows after the marker would be lost without a word, so they are refused.
void Loader::require_end() {
  for (; !input_.unused().empty() || !input_.ended(); input_.fill(kReadBytes)) {
    const std::string_view rest = input_.unused();
    if (!(options_.format == Format::kBinary ? rest : types::trim_spaces(rest)).empty()) {
      throw malformed("received copy data after EOF marker");
    }
    input_.consume(rest.size());
  }
}

std::string Loader::describe_line(std::uint64_t line) const {
  return fmt::format("COPY {}, line {}", table_, line);
}

void Loader::add_context(SqlError& error) const {
  const bool is_text = options_.format != Format::kBinary;
  error.context = describe_line(line_);
  if (converting_ != nullptr) {
    error.context += ", column " + converting_->column.name;
    error.context += is_text ? excerpt(fields_[converting_ - targets_.data()].bytes) : "";
  } else if (is_text && !line_text_.empty()) {
    error.context += excerpt(line_text_.substr(0, line_text_.find_last_not_of("\r\n") + 1));
  }
}

void Loader::locate(SqlError& error, std::uint64_t row) const {
  const auto next = std::ranges::upper_bound(jumps_, row, {}, &Jump::row);
  if (error.context.empty() && next != jumps_.begin() && row < rows_before_ + rows_) {
    error.context = describe_line(std::prev(next)->line + row - std::prev(next)->row);
  }
}

}  // namespace baton::sql::copy
