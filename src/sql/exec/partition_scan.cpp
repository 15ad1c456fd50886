#include "sql/exec/partition_scan.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <numeric>

#include "catalog/partitions.h"
#include "runtime/heap_sizes.h"

namespace baton::sql::exec {
namespace {

template <typename T>
void sort_without_repeats(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

// A partition's operators are made when it is first read, and dropped afterwards unless they are
// small. So a run's time and memory follow the partitions that it reads, not those that there are.
class PartitionScan final : public Operator {
 public:
  PartitionScan(const plan::Pruning& pruning, const plan::Node& node, State& state)
      : Operator(node, state, Leaf()) {
    if (pruning.keys.has_key_range()) {
      selector_.emplace(pruning, state);
    } else {
      all_.resize(node.inputs.size());
      std::iota(all_.begin(), all_.end(), 0);
    }
  }

  void limit_total(std::size_t rows) override { most_rows_ = rows; }

 private:
  // Beyond a few, as many as fit in a quarter of what the worker may keep.
  static std::size_t most_kept() {
    constexpr std::size_t kAlwaysKept = 64;
    constexpr std::size_t kBytesForEach = 24 << 10;
    return std::max(kAlwaysKept, runtime::heap::share_of_a_worker() / 4 / kBytesForEach);
  }

  struct Source {
    OperatorPtr rows;
    Picker columns;
  };

  void start() override {
    left_ = selector_ ? selector_->select() : all_;
    current_ = nullptr;
    most_rows_.reset();
  }

  bool is_outside_piece(const plan::Node& input) const {
    const auto* scan = input.as<plan::TableScan>();
    return scan != nullptr && scan->source != plan::PieceSource::kNone &&
           scan->source != state_.piece->source;
  }

  Source& open_input(std::size_t number) {
    auto found = sources_.find(number);
    if (found == sources_.end()) {
      std::optional<OwnerAccess> access;
      if (state_.team != nullptr) {
        access.emplace(*state_.team, state_.stack);
      }
      OperatorPtr rows = make_operator(node_.input(number), state_);
      Picker columns(rows->layout(), layout());
      found = sources_.try_emplace(number, Source{std::move(rows), std::move(columns)}).first;
    }
    used_.insert(number);
    found->second.rows->open();
    if (most_rows_) {
      found->second.rows->limit_total(*most_rows_);
    }
    return found->second;
  }

  Batch produce(std::size_t wanted) override {
    for (; !left_.empty(); left_ = left_.subspan(1)) {
      if (is_outside_piece(node_.input(left_.front()))) {
        continue;
      }
      current_ = current_ != nullptr ? current_ : &open_input(left_.front());
      if (const Batch batch = current_->rows->next(wanted)) {
        return current_->columns.all(batch);
      }
      if (!std::exchange(current_, nullptr)->rows->rest()) {
        sources_.erase(left_.front());
      }
    }
    return {};
  }

  bool release() override {
    for (const std::size_t number : used_) {
      if (const auto found = sources_.find(number);
          found != sources_.end() &&
          (sources_.size() > most_kept() || !found->second.rows->rest())) {
        sources_.erase(found);
      }
    }
    used_.clear();
    return !selector_ || selector_->release() <= kKeptRows;
  }

  std::optional<PartitionSelector> selector_;
  std::vector<std::size_t> all_;
  std::span<const std::size_t> left_;
  absl::node_hash_map<std::size_t, Source> sources_;
  absl::flat_hash_set<std::size_t> used_;  // In this run.
  Source* current_ = nullptr;
  std::optional<std::size_t> most_rows_;
};

}  // namespace

const std::vector<std::size_t>& PartitionSelector::select() {
  const catalog::Partitioning& partitioning = *pruning_.keys.table->table->partitioning;
  partitions_.clear();
  for (ranges_.start(); ranges_.advance();) {
    catalog::select_partitions(partitioning, ranges_.prefix(), ranges_.range(), partitions_);
    if (partitions_.size() > 2 * partitioning.slots.size() + 2) {
      sort_without_repeats(partitions_);
    }
  }
  inputs_.clear();
  for (const catalog::Oid partition : partitions_) {
    if (const auto found = pruning_.inputs.find(partition); found != pruning_.inputs.end()) {
      inputs_.push_back(found->second);
    }
  }
  sort_without_repeats(inputs_);
  return inputs_;
}

OperatorPtr make_partition_scan(const plan::Pruning& pruning, const plan::Node& node,
                                State& state) {
  return std::make_unique<PartitionScan>(pruning, node, state);
}

}  // namespace baton::sql::exec
