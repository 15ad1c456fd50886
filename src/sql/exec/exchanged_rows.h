// The rows that one fragment leaves for the next, by the piece that made them and the part that
// they belong to. They stay in memory while the workspace allows, and later ones go to disk.
//
// Any number of writers may work at once, on different pieces, and afterwards any number of
// readers.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/sync.h"
#include "sql/exec/packing.h"
#include "sql/exec/spill.h"

namespace baton::sql::exec {

class ExchangedRows {
 public:
  using Part = std::uint8_t;
  static constexpr int kPartBits = 6;
  static constexpr std::size_t kParts = 1 << kPartBits;

  ExchangedRows(Workspace& workspace, std::size_t width)
      : workspace_(workspace), width_(width), memory_(workspace) {}

  // Drops all rows.
  void reset(std::size_t pieces);

  std::size_t rows() const { return rows_.load(std::memory_order_relaxed); }
  std::size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

  class Writer {
   public:
    explicit Writer(ExchangedRows& rows) : rows_(rows) {}

    void add(std::size_t piece, const Batch& batch, const Part* parts);
    // Call at the end of each piece.
    void flush(std::size_t piece);

   private:
    ExchangedRows& rows_;
    std::vector<PackBuffer> parts_{kParts};
    std::size_t pending_rows_ = 0;
    std::size_t pending_bytes_ = 0;
  };

  // Rows of one part come in the order of their pieces.
  class Reader final : public RowSource {
   public:
    explicit Reader(const ExchangedRows& rows) : rows_(rows), columns_(rows.width_) {}

    void open(std::size_t first_part = 0, std::size_t end_part = kParts);
    Batch next(std::size_t limit) override;

   private:
    bool load_next_block();

    const ExchangedRows& rows_;
    Columns columns_;
    std::size_t first_part_ = 0;
    std::size_t end_part_ = 0;
    std::size_t piece_ = 0;
    std::size_t segment_ = 0;
    std::string_view unread_;
    std::string loaded_;
  };

 private:
  // One flush: the parts' packed rows, one part after another.
  struct Segment {
    std::vector<std::size_t> starts;  // One for each part, and then the end.
    std::unique_ptr<char[]> resident;
    std::uint64_t file_offset = 0;
  };

  void keep(std::size_t piece, Segment segment);

  Workspace& workspace_;
  const std::size_t width_;
  std::vector<std::vector<Segment>> pieces_;
  std::atomic<std::size_t> rows_ = 0;
  std::atomic<std::size_t> bytes_ = 0;

  runtime::Mutex mutex_;  // Guards the rest while there are writers.
  Reservation memory_;
  std::size_t resident_bytes_ = 0;
  std::optional<SpillFile> file_;
};

}  // namespace baton::sql::exec
