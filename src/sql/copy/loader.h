// Turns the data of a COPY FROM into batches of typed values, which an ordinary insert then writes.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "sql/copy/input.h"
#include "sql/copy/long_row.h"
#include "sql/copy/splitter.h"
#include "sql/exec/batch.h"
#include "types/io.h"

namespace baton::sql::copy {

// Of what must be read at once: a whole row, unless LongRow can take it in pieces.
inline constexpr std::size_t kMaxRowBytes = std::size_t{64} << 20;

class Loader final : public exec::RowSource {
 public:
  // It reads nothing from `source` before the first next().
  Loader(std::string table, std::vector<Column> columns, const Options& options,
         const types::Context& context, ChunkSource source);

  // An error's context names the line, and the column if there is one.
  exec::Batch next(std::size_t limit) override;

  // Gives such a context to an error in writing a recent row. The first row of the
  // whole COPY is row zero.
  void locate(SqlError& error, std::uint64_t row) const;

 private:
  struct Target {
    Column column;
    types::Reader read;
    bool never_null;
    bool null_if_quoted;
  };

  // False if there is no whole row in the input yet, or the data has ended.
  bool read_line();
  void use_fields();
  void check_field_count() const;
  void check_header() const;
  void convert_fields();
  void read_more();
  void set_aside_start_of_row();
  void require_end();
  std::string describe_line(std::uint64_t line) const;
  void add_context(SqlError& error) const;

  std::string table_;
  Options options_;
  std::vector<Target> targets_;
  Arena arena_;
  types::Context context_;
  Input input_;
  std::unique_ptr<Splitter> splitter_;
  LongRow long_row_;
  bool started_ = false;
  bool header_pending_;
  bool marker_seen_ = false;

  // The row being read.
  std::uint64_t line_ = 1;
  std::string_view line_text_;
  std::vector<Field> fields_;
  const Target* converting_ = nullptr;

  // The batch.
  std::vector<types::Value> values_;
  std::vector<const types::Value*> columns_;
  std::size_t rows_ = 0;

  // Each row is on the line after the last one's, but for these.
  struct Jump {
    std::uint64_t row;
    std::uint64_t line;
  };
  std::deque<Jump> jumps_{{0, 1}};
  std::uint64_t rows_before_ = 0;
};

}  // namespace baton::sql::copy
