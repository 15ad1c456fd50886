#include "sql/copy/dumper.h"

#include "base/error.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::sql::copy {
namespace {

using types::TypeId;

// Returns where the message's data starts.
std::size_t begin_message(std::string& out) { return out.append("d\0\0\0\0", 5).size(); }

void end_message(std::size_t start, std::string& out) {
  store(&out[start - 4], types::swap_bytes(static_cast<std::uint32_t>(out.size() - start + 4)));
}

// Numbers and times are written with letters, digits and a few signs. So they need no check
// unless the options give one of those a meaning.
bool is_never_special(TypeId type, const Options& options) {
  const auto is_ordinary = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("+-.: ").find(c) != std::string_view::npos;
  };
  const bool simple = types::is_integer(type) || type == TypeId::kNumeric ||
                      types::type_info(type).category == types::Category::kDateTime;
  return simple && !is_ordinary(options.delimiter) && !is_ordinary(options.quote) &&
         (options.format == Format::kText || options.null.empty());
}

}  // namespace

Dumper::Dumper(const std::vector<Column>& columns, const Options& options,
               const types::Context& context)
    : options_(options),
      context_(context),
      special_(options.delimiter, options.format == Format::kCsv ? options.quote : '\\') {
  const bool binary = options.format == Format::kBinary;
  const auto quoted = chosen_columns(options.force_quote, columns, "FORCE_QUOTE");
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const TypeId type = columns[i].type.id;
    const types::Codec& codec = types::codec_of(type);
    sources_.push_back({columns[i].name, binary ? codec.write_binary : codec.write_text, quoted[i],
                        !quoted[i] && is_never_special(type, options)});
  }
  if (binary) {
    preamble_.assign(kBinarySignature).append(8, '\0');  // No flags and no extension.
  } else if (!options.charset.empty()) {
    transcoder_.emplace("UTF-8", options.charset);
  }
}

void Dumper::write_start(std::string& out) {
  if (options_.header == Header::kNone) {
    return;
  }
  const std::size_t start = begin_message(out);
  for (const Source& source : sources_) {
    const std::size_t field = out.size();
    protect(field, false, out += source.name);
    out.push_back(options_.delimiter);
  }
  end_line(start, out);
}

void Dumper::write_row(const exec::Batch& batch, std::size_t row, std::string& out) {
  if (options_.format == Format::kBinary) {
    write_binary_row(batch, row, out);
  } else {
    write_line(batch, row, out);
  }
}

void Dumper::write_end(std::string& out) {
  if (options_.format == Format::kBinary) {
    const std::size_t start = begin_message(out);
    types::append_big_endian<std::int16_t>(-1, out += preamble_);
    end_message(start, out);
  }
}

void Dumper::write_line(const exec::Batch& batch, std::size_t row, std::string& out) {
  const std::size_t start = begin_message(out);
  const types::Value* const* column = batch.columns;
  for (const Source& source : sources_) {
    const types::Value value = (*column++)[row];
    const std::size_t field = out.size();
    if (value.is_null()) {
      out += options_.null;
    } else {
      source.write(value, context_, out);
      if (!source.never_special) {
        protect(field, source.always_quoted, out);
      }
    }
    out.push_back(options_.delimiter);
  }
  end_line(start, out);
}

void Dumper::write_binary_row(const exec::Batch& batch, std::size_t row, std::string& out) {
  const std::size_t start = begin_message(out);
  out += preamble_;
  preamble_.clear();
  types::append_big_endian(static_cast<std::int16_t>(sources_.size()), out);
  for (std::size_t i = 0; i < sources_.size(); ++i) {
    types::append_sized(batch.columns[i][row], sources_[i].write, context_, out);
  }
  end_message(start, out);
}

void Dumper::protect(std::size_t start, bool always_quoted, std::string& out) {
  const std::string_view text(out.data() + start, out.size() - start);
  const bool has_special = special_.occur_in(text);
  if (options_.format == Format::kText) {
    if (has_special) {
      escape(start, out);
    }
    return;
  }
  const char breakers[] = {options_.delimiter, options_.quote, '\n', '\r'};
  if (always_quoted || text == options_.null || (sources_.size() == 1 && text == "\\.") ||
      (has_special && text.find_first_of(breakers, 0, sizeof breakers) != std::string_view::npos)) {
    quote(start, out);
  }
}

void Dumper::escape(std::size_t start, std::string& out) {
  scratch_.assign(out, start);
  out.resize(start);
  for (const char c : scratch_) {
    const bool control = c >= '\b' && c <= '\r';
    if (control || c == '\\' || c == options_.delimiter) {
      out.push_back('\\');
    }
    out.push_back(control ? kControlLetters[c - '\b'] : c);
  }
}

void Dumper::quote(std::size_t start, std::string& out) {
  scratch_.assign(out, start);
  out.resize(start);
  out.push_back(options_.quote);
  for (const char c : scratch_) {
    if (c == options_.quote || c == options_.escape) {
      out.push_back(options_.escape);
    }
    out.push_back(c);
  }
  out.push_back(options_.quote);
}

// Every field was followed by a delimiter, and the last one becomes the newline.
void Dumper::end_line(std::size_t start, std::string& out) {
  if (sources_.empty()) {
    out.push_back('\n');
  }
  out.back() = '\n';
  if (transcoder_) {
    std::string_view line = scratch_.assign(out, start);
    out.resize(start);
    if (!transcoder_->convert(line, out)) {
      throw SqlError(sqlstate::kUntranslatableCharacter,
                     "character \"{}\" has no equivalent in encoding \"{}\"",
                     types::utf8::prefix(line, 1), options_.charset);
    }
  }
  end_message(start, out);
}

}  // namespace baton::sql::copy
