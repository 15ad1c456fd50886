#include "sql/copy/dumper.h"

#include "types/array.h"
#include "types/codecs/codecs.h"
#include "types/declared_binary.h"
#include "types/scan.h"

namespace baton::sql::copy {
namespace {

constexpr std::string_view kMessageHeader{"d\0\0\0\0", 5};

constexpr std::size_t kSliceBytes = std::size_t{64} << 10;

// Whether numbers and times can go out unchecked: no character of theirs has a special meaning.
bool short_text_is_safe(const Options& options, const types::Context& context) {
  const auto is_ordinary = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("+-.: ").find(c) != std::string_view::npos;
  };
  return context.date_style.form == types::DateStyle::Form::kIso &&
         !is_ordinary(options.delimiter) && !is_ordinary(options.quote) &&
         (options.format == Format::kText || options.null.empty());
}

}  // namespace

Dumper::Dumper(const std::vector<Column>& columns, const Options& options,
               const types::Context& context, Sink sink)
    : options_(options),
      context_(context),
      sink_(std::move(sink)),
      special_(options.delimiter, options.format == Format::kCsv ? options.quote : '\\') {
  const bool binary = options.format == Format::kBinary;
  const auto quoted = chosen_columns(options.force_quote, columns, "FORCE_QUOTE");
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const types::TypeId type = columns[i].type.id;
    const types::Codec& codec = types::codec_of(type);
    const bool is_string = types::type_info(type).category == types::Category::kString;
    sources_.push_back(
        {binary ? codec.write_binary : codec.write_text,
         !quoted[i] && short_text_is_safe(options, context) ? codec.write_short_text : nullptr,
         is_string, is_string && options.format == Format::kText && options.charset.empty(),
         quoted[i]});
    sources_.back().type = type;
    if (options.split_rows && type == types::TypeId::kBytea) {
      sources_.back().slices = Source::Slices::kHex;
    } else if (options.split_rows &&
               (is_string || type == types::TypeId::kJson || type == types::TypeId::kJsonb)) {
      sources_.back().slices = Source::Slices::kText;
    } else if (options.split_rows && codec.write_text == types::codecs::kArray.write_text) {
      sources_.back().slices = Source::Slices::kElements;
    }
  }
  if (binary) {
    preamble_.assign(kBinarySignature).append(8, '\0');  // No flags and no extension.
  } else if (!options.charset.empty()) {
    transcoder_.emplace("UTF-8", options.charset);
  }
  if (options.header != Header::kNone) {
    const std::size_t start = begin_message();
    for (const Column& column : columns) {
      add_protected(column.name, false);
      add_bytes({&options_.delimiter, 1});
    }
    end_line(start);
  }
}

void Dumper::add_row(const exec::Batch& batch, std::size_t row) {
  if (options_.format == Format::kBinary) {
    add_binary_row(batch, row);
  } else {
    add_line(batch, row);
  }
}

void Dumper::add_end() {
  if (options_.format == Format::kBinary) {
    const std::size_t start = begin_message();
    add_bytes(preamble_ + "\xFF\xFF");
    end_message(start);
  }
}

// Most fields need no quotes or escapes, and go straight into room that is reserved once.
void Dumper::add_line(const exec::Batch& batch, std::size_t row) {
  std::size_t start = begin_message();
  const std::size_t short_line_bytes = sources_.size() * (types::kShortTextBytes + 1);
  const SpecialBytes special = special_;
  const char delimiter = options_.delimiter;
  const types::Value* const* column = batch.columns;
  char* to = reserve(short_line_bytes);
  for (const Source& source : sources_) {
    const types::Value value = (*column++)[row];
    char* end = nullptr;
    if (source.write_short != nullptr && !value.is_null()) {
      end = source.write_short(value, context_, to);
    } else if (source.slices != Source::Slices::kNever && !value.is_null() &&
               value.as_bytes().size() > kSliceBytes) [[unlikely]] {
      commit(to);
      start = add_in_slices(source, value.as_bytes(), start);
      end = reserve(short_line_bytes);
    } else if (source.is_plain_string && !value.is_null()) {
      const std::string_view text = value.as_bytes();
      commit(to);
      to = reserve(text.size() + short_line_bytes);
      end = special.occur_in(text, to) || passes_for_mark(text) ? nullptr : to + text.size();
    }
    if (end == nullptr) {
      commit(to);
      add_field(source, value);
      end = reserve(short_line_bytes);
    }
    *end = delimiter;
    to = end + 1;
  }
  commit(to);
  end_line(start);
}

void Dumper::add_binary_row(const exec::Batch& batch, std::size_t row) {
  scratch_ = preamble_;
  preamble_.clear();
  types::append_big_endian(static_cast<std::int16_t>(sources_.size()), scratch_);
  for (std::size_t i = 0; i < sources_.size(); ++i) {
    const types::Value value = batch.columns[i][row];
    types::holds_rows(sources_[i].type)
        ? types::append_declared(value, sources_[i].type, context_, scratch_)
        : types::append_sized(value, sources_[i].write, context_, scratch_);
  }
  const std::size_t start = begin_message();
  add_bytes(scratch_);
  end_message(start);
}

void Dumper::add_field(const Source& source, types::Value value) {
  if (value.is_null()) {
    add_bytes(options_.null);
  } else if (source.is_string) {
    add_protected(value.as_bytes(), source.always_quoted);
  } else {
    scratch_.clear();
    source.write(value, context_, scratch_);
    add_protected(scratch_, source.always_quoted);
  }
}

std::size_t Dumper::add_in_slices(const Source& source, std::string_view bytes, std::size_t start) {
  if (source.slices == Source::Slices::kElements) {
    scratch_.clear();
    types::write_array_text(types::Value::of_bytes(bytes), context_, scratch_, [&] {
      if (scratch_.size() >= kSliceBytes) {
        start = add_slice(scratch_, start);
        scratch_.clear();
      }
    });
    return add_slice(scratch_, start);
  }
  for (std::size_t at = 0; at < bytes.size(); at += kSliceBytes) {
    std::string_view text = bytes.substr(at, kSliceBytes);
    if (source.slices == Source::Slices::kHex) {
      scratch_.clear();
      source.write(types::Value::of_bytes(text), context_, scratch_);
      text = std::string_view(scratch_).substr(at == 0 ? 0 : 2);  // One \x will do.
    }
    add_bytes(at == 0 && passes_for_mark(text) ? "\\" : "");
    start = add_slice(text, start);
  }
  return start;
}

std::size_t Dumper::add_slice(std::string_view text, std::size_t start) {
  for (std::size_t at = 0; at < text.size(); at += 2 * kSliceBytes) {
    add_escaped(text.substr(at, 2 * kSliceBytes));
    end_message(start);
    sink_(take_messages());
    start = begin_message();
  }
  return start;
}

void Dumper::add_protected(std::string_view text, bool always_quoted) {
  if (transcoder_) {
    text = transcoder_->respell(text, respelt_);
  }
  if (passes_for_mark(text) && options_.format == Format::kText) {
    add_bytes("\\");
  }
  always_quoted = always_quoted || passes_for_mark(text);
  const bool has_special = special_.occur_in(text);
  const char breakers[] = {options_.delimiter, options_.quote, '\n', '\r'};
  if (options_.format == Format::kText && has_special) {
    add_escaped(text);
  } else if (options_.format == Format::kCsv &&
             (always_quoted || text == options_.null || (sources_.size() == 1 && text == "\\.") ||
              (has_special && text.find_first_of(breakers, 0, sizeof breakers) != text.npos))) {
    add_quoted(text);
  } else {
    add_bytes(text);
  }
}

void Dumper::add_escaped(std::string_view text) {
  char* to = reserve(2 * text.size());
  for (const char c : text) {
    const bool control = c >= '\b' && c <= '\r';
    if (control || c == '\\' || c == options_.delimiter) {
      *to++ = '\\';
    }
    *to++ = control ? kControlLetters[c - '\b'] : c;
  }
  commit(to);
}

void Dumper::add_quoted(std::string_view text) {
  char* to = reserve(2 * text.size() + 2);
  *to++ = options_.quote;
  for (const char c : text) {
    if (c == options_.quote || c == options_.escape) {
      *to++ = options_.escape;
    }
    *to++ = c;
  }
  *to++ = options_.quote;
  commit(to);
}

void Dumper::add_bytes(std::string_view bytes) {
  used_ += bytes.copy(reserve(bytes.size()), bytes.size());
}

std::size_t Dumper::begin_message() {
  used_ += kMessageHeader.copy(reserve(kMessageHeader.size()), kMessageHeader.size());
  return used_;
}

// Every field was followed by a delimiter, and the last one becomes the newline.
void Dumper::end_line(std::size_t start) {
  if (sources_.empty()) {
    add_bytes("\n");
  }
  buffer_[used_ - 1] = '\n';
  in_first_line_ = false;
  if (transcoder_) {
    std::string_view line(&buffer_[start], used_ - start);
    scratch_.clear();
    if (!transcoder_->convert(line, scratch_)) {
      transcoder_->throw_no_equivalent(line);
    }
    used_ = start;
    add_bytes(scratch_);
  }
  end_message(start);
}

void Dumper::end_message(std::size_t start) {
  store(&buffer_[start - 4], types::swap_bytes(static_cast<std::uint32_t>(used_ - start + 4)));
}

}  // namespace baton::sql::copy
