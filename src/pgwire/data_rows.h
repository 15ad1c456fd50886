// Writes a result's rows as the bodies of DataRow messages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "pgwire/message.h"
#include "sql/exec/batch.h"
#include "types/io.h"

namespace baton::pgwire {

class DataRows {
 public:
  // With a writer for each column.
  DataRows(std::span<const types::Writer> writers, const types::Context& context);

  void write(const sql::exec::Batch& batch, std::size_t row, MessageWriter& message) const;

 private:
  struct Column {
    types::Writer write;
    types::ShortWriter write_short;
    bool is_verbatim;  // A value goes out as its bytes.
  };

  absl::InlinedVector<Column, 16> columns_;
  const types::Context& context_;
};

}  // namespace baton::pgwire
