#include "pgwire/data_rows.h"

#include <array>

#include "types/codecs/codecs.h"
#include "types/scan.h"

namespace baton::pgwire {
namespace {

types::ShortWriter short_form_of(types::Writer writer) {
  namespace codecs = types::codecs;
  for (const types::Codec* codec : {&codecs::kInt8, &codecs::kNumeric, &codecs::kTimestampTz,
                                    &codecs::kTimestamp, &codecs::kDate}) {
    if (codec->write_text == writer) {
      return codec->write_short_text;
    }
  }
  return nullptr;
}

}  // namespace

DataRows::DataRows(std::span<const types::Writer> writers, const types::Context& context)
    : context_(context) {
  for (const types::Writer writer : writers) {
    columns_.push_back({writer, short_form_of(writer), writer == types::codecs::kText.write_text});
  }
}

// Short fields gather on the stack, since appending to the message costs as much as printing one.
void DataRows::write(const sql::exec::Batch& batch, std::size_t row, MessageWriter& message) const {
  using Length = std::int32_t;
  std::array<char, 1024> gathered;
  const char* const full = gathered.end() - sizeof(Length) - types::kShortTextBytes;
  store(gathered.data(), swap_bytes(static_cast<std::uint16_t>(columns_.size())));
  char* to = gathered.data() + sizeof(std::uint16_t);
  const auto flush = [&] {
    message.bytes({gathered.data(), to});
    to = gathered.data();
  };
  for (const types::Value* const* values = batch.columns; const Column& column : columns_) {
    if (to > full) {
      flush();
    }
    const types::Value value = (*values++)[row];
    char* const start = to + sizeof(Length);
    char* end = nullptr;
    if (value.is_null()) {
      end = start;
    } else if (column.write_short != nullptr) {
      end = column.write_short(value, context_, start);
    } else if (column.is_verbatim && std::ssize(value.as_bytes()) <= gathered.end() - start) {
      end = start + value.as_bytes().copy(start, gathered.size());
    }
    if (end != nullptr) {
      store(to, swap_bytes(static_cast<Length>(value.is_null() ? -1 : end - start)));
      to = end;
    } else {
      flush();
      message.sized([&](std::string& out) { column.write(value, context_, out); });
    }
  }
  flush();
}

}  // namespace baton::pgwire
