// Turns batches into the data of a COPY TO. Each row is one CopyData message, as drivers expect,
// and is written straight into the buffer that goes to the client.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/copy/options.h"
#include "sql/copy/special_bytes.h"
#include "sql/copy/transcoder.h"
#include "sql/exec/batch.h"
#include "types/io.h"

namespace baton::sql::copy {

class Dumper {
 public:
  // The context must outlive it.
  Dumper(const std::vector<Column>& columns, const Options& options, const types::Context& context);

  // Each appends whole messages to `out`.
  void write_start(std::string& out);
  void write_row(const exec::Batch& batch, std::size_t row, std::string& out);
  void write_end(std::string& out);

 private:
  struct Source {
    std::string name;
    types::Writer write;
    bool always_quoted;
    bool never_special;  // Its text can need neither quotes nor escapes.
  };

  void write_line(const exec::Batch& batch, std::size_t row, std::string& out);
  void write_binary_row(const exec::Batch& batch, std::size_t row, std::string& out);
  // These rewrite what `out` holds from `start` on.
  void protect(std::size_t start, bool always_quoted, std::string& out);
  void escape(std::size_t start, std::string& out);
  void quote(std::size_t start, std::string& out);
  void end_line(std::size_t start, std::string& out);

  Options options_;
  const types::Context& context_;
  SpecialBytes special_;
  std::vector<Source> sources_;
  std::optional<Transcoder> transcoder_;
  std::string preamble_;  // Of the binary format. It goes out with the first row.
  std::string scratch_;
};

}  // namespace baton::sql::copy
