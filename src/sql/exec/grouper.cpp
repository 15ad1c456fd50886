#include "sql/exec/grouper.h"

#include <utility>

namespace baton::sql::exec {

Grouper::Grouper(Workspace& workspace, Operator& input, std::span<const ColumnId> keys,
                 std::span<const types::Type> key_types, std::size_t payload_bytes)
    : workspace_(workspace),
      input_(input),
      keys_(input.layout(), keys),
      table_(key_types, payload_bytes),
      memory_(workspace),
      late_growth_(workspace),
      known_(input.layout(), input.layout()) {}

void Grouper::start() {
  table_.clear();
  part_ = {};
  pending_.clear();
  overflow_.reset();
  input_.open();
}

void Grouper::check_memory() {
  if (overflow_) {
    late_growth_.require(table_.bytes() - full_bytes_);
  } else if (table_.size() != 0 && !memory_.allows(table_.bytes())) {
    full_bytes_ = table_.bytes();
    overflow_.emplace(workspace_, input_.layout().size(), part_.depth);
  }
}

Batch Grouper::next(std::size_t wanted) {
  RowSource& source = part_.rows ? *part_.rows : static_cast<RowSource&>(input_);
  while (const Batch batch = source.next(wanted)) {
    check_memory();
    if (!overflow_) {
      groups_ = table_.find_or_add(keys_.all(batch));
      return batch;
    }
    if (const Batch known = keep_known(batch)) {
      return known;
    }
  }
  return {};
}

Batch Grouper::keep_known(const Batch& batch) {
  char* const* found = table_.find(keys_.all(batch));
  known_rows_.clear();
  known_groups_.clear();
  for (std::size_t row = 0; row < batch.rows; ++row) {
    if (found[row] == nullptr) {
      overflow_->add(batch, row, table_.hashes()[row]);
    } else {
      known_rows_.push_back(row);
      known_groups_.push_back(found[row]);
    }
  }
  groups_ = known_groups_.data();
  return known_.some(batch, known_rows_);
}

bool Grouper::next_pass() {
  table_.clear();
  memory_.release();
  late_growth_.release();
  if (overflow_) {
    for (std::unique_ptr<SpilledRows>& rows : overflow_->finish()) {
      if (!rows->empty()) {
        pending_.push_back({std::move(rows), part_.depth + 1});
      }
    }
    overflow_.reset();
  }
  if (pending_.empty()) {
    part_ = {};
    return false;
  }
  part_ = std::move(pending_.back());
  pending_.pop_back();
  return true;
}

}  // namespace baton::sql::exec
