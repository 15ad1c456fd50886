// Operators over stored rows: materialized results, CTEs and recursive queries.
#include <deque>
#include <optional>
#include <utility>

#include "sql/exec/key_table.h"
#include "sql/exec/operator.h"
#include "sql/exec/row_store.h"

namespace baton::sql::exec {

// A query's result, computed no further than its readers have asked.
class StoredRows {
 public:
  StoredRows(Workspace& workspace, std::size_t width) : store_(workspace, width) {}

  RowStore& store() { return store_; }

  void set_source(Operator& source, std::span<const ColumnId> columns) {
    source_ = &source;
    columns_.emplace(source.layout(), columns);
  }

  void reset() {
    store_.clear();
    source_is_open_ = false;
    failure_.reset();
  }

  void fill() {
    while (pull(kBatchRows)) {
    }
  }

  // The rows from `position` on, which it moves past them.
  Batch read(RowStore::Reader& reader, std::size_t& position, std::size_t wanted) {
    if (position == store_.size() && !pull(wanted)) {
      return {};
    }
    const Batch batch = reader.read(store_, position, wanted);
    position += batch.rows;
    return batch;
  }

 private:
  bool pull(std::size_t wanted) {
    if (source_ == nullptr) {
      return false;
    }
    if (failure_) {
      throw SqlError(*failure_);
    }
    try {
      if (!std::exchange(source_is_open_, true)) {
        source_->open();
      }
      const Batch batch = columns_->all(source_->next(wanted));
      store_.append(batch);
      return batch.rows != 0;
    } catch (const SqlError& error) {
      failure_ = std::make_unique<SqlError>(error);
      throw;
    }
  }

  RowStore store_;
  Operator* source_ = nullptr;
  std::optional<Picker> columns_;
  bool source_is_open_ = false;
  std::unique_ptr<SqlError> failure_;  // One reader may survive it, and the next must meet it too.
};

namespace {

class Materialize final : public Operator {
 public:
  Materialize(const plan::Node& node, State& state)
      : Operator(node, state), rows_(state.workspace(), layout().size()) {
    rows_.set_source(input(), layout());
  }

 private:
  void start() override { position_ = 0; }

  Batch produce(std::size_t wanted) override {
    if (!node_.as<plan::Materialize>()->is_lazy) {
      rows_.fill();
    }
    return rows_.read(reader_, position_, position_ < rows_.store().size() ? wanted : 1);
  }

  bool release() override {
    rows_.reset();
    reader_.release();
    return true;
  }

  StoredRows rows_;
  RowStore::Reader reader_;
  std::size_t position_ = 0;
};

class CteScan final : public Operator {
 public:
  CteScan(const plan::CteScan& step, const plan::Node& node, State& state)
      : Operator(node, state), rows_(*state.ctes.at(step.cte)) {}

 private:
  void start() override { position_ = 0; }
  Batch produce(std::size_t wanted) override { return rows_.read(reader_, position_, wanted); }

  bool release() override {
    reader_.release();
    return true;
  }

  StoredRows& rows_;
  RowStore::Reader reader_;
  std::size_t position_ = 0;
};

using StoredRowsPtr = std::unique_ptr<StoredRows>;

// Must come before the operators that read it are made.
StoredRowsPtr declare_cte(State& state, bound::CteId id, std::size_t width) {
  auto rows = std::make_unique<StoredRows>(state.workspace(), width);
  state.ctes[id] = rows.get();
  return rows;
}

class With final : public Operator {
 public:
  With(const plan::With& step, const plan::Node& node, State& state,
       std::vector<StoredRowsPtr> ctes)
      : Operator(node, state), step_(step), ctes_(std::move(ctes)) {
    for (std::size_t i = 0; i < ctes_.size(); ++i) {
      ctes_[i]->set_source(input(i + 1), step.ctes[i].columns);
    }
  }

  void limit_total(std::size_t rows) override { input().limit_total(rows); }

 private:
  void start() override {
    for (std::size_t i = 0; i < ctes_.size(); ++i) {
      if (step_.ctes[i].varies) {
        ctes_[i]->reset();
      }
    }
    input().open();
  }

  Batch produce(std::size_t wanted) override {
    const Batch batch = input().next(wanted);
    // PostgreSQL finishes the unread ones last to first.
    for (std::size_t i = ctes_.size(); !batch && i-- > 0;) {
      if (step_.ctes[i].modifies) {
        ctes_[i]->fill();
      }
    }
    return batch;
  }

  bool release() override {
    for (const StoredRowsPtr& cte : ctes_) {
      cte->reset();
    }
    return true;
  }

  const plan::With& step_;
  std::vector<StoredRowsPtr> ctes_;
};

// Gives each round's rows as they come, and keeps them for the next round to read.
class Recursive final : public Operator {
 public:
  Recursive(const bound::Recursive& query, const plan::Node& node, State& state,
            StoredRowsPtr last_round)
      : Operator(node, state),
        last_round_(std::move(last_round)),
        this_round_(state.workspace(), layout().size()),
        start_columns_(input(0).layout(), query.start.columns),
        step_columns_(input(1).layout(), query.step.columns),
        unseen_(layout(), layout()),
        memory_(state.workspace()) {
    if (!query.all) {
      seen_.emplace(types_of(layout()), 0);
    }
  }

 private:
  void start() override {
    input(0).open();
    in_start_ = true;
    this_round_.clear();
    if (seen_) {
      seen_->clear();
    }
  }

  Batch produce(std::size_t wanted) override {
    for (;;) {
      Batch batch = in_start_ ? start_columns_.all(input(0).next(wanted))
                              : step_columns_.all(input(1).next(wanted));
      if (!batch && !next_round()) {
        return {};
      }
      if (batch && seen_) {
        seen_->find_or_add(batch);
        memory_.require(seen_->bytes());
        batch = unseen_.some(batch, seen_->added());
      }
      if (batch) {
        this_round_.append(batch);
        return batch;
      }
    }
  }

  bool next_round() {
    if (this_round_.size() == 0) {
      return false;
    }
    RowStore& last = last_round_->store();
    last.clear();
    for (RowStore::Reader reader; last.size() < this_round_.size();) {
      last.append(reader.read(this_round_, last.size(), kBatchRows));
    }
    this_round_.clear();
    in_start_ = false;
    input(1).open();
    return true;
  }

  bool release() override { return false; }

  StoredRowsPtr last_round_;
  RowStore this_round_;
  Picker start_columns_;
  Picker step_columns_;
  std::optional<KeyTable> seen_;
  Picker unseen_;
  Reservation memory_;
  bool in_start_ = true;
};

}  // namespace

OperatorPtr make_step(const plan::Materialize& /*step*/, const plan::Node& node, State& state) {
  return std::make_unique<Materialize>(node, state);
}

OperatorPtr make_step(const plan::CteScan& step, const plan::Node& node, State& state) {
  return std::make_unique<CteScan>(step, node, state);
}

OperatorPtr make_step(const plan::With& step, const plan::Node& node, State& state) {
  std::vector<StoredRowsPtr> ctes;
  ctes.reserve(step.ctes.size());
  for (const plan::With::Cte& cte : step.ctes) {
    ctes.push_back(declare_cte(state, cte.id, cte.columns.size()));
  }
  return std::make_unique<With>(step, node, state, std::move(ctes));
}

OperatorPtr make_step(const plan::Recursive& step, const plan::Node& node, State& state) {
  return std::make_unique<Recursive>(*step.query, node, state,
                                     declare_cte(state, step.query->id, node.columns.size()));
}

}  // namespace baton::sql::exec
