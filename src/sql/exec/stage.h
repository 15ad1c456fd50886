// Runs the input of one Exchange, after the Exchanges that it reads, and keeps the rows.
#pragma once

#include <memory>
#include <vector>

#include "sql/exec/crew.h"
#include "sql/exec/exchanged_rows.h"
#include "sql/exec/lane.h"
#include "sql/exec/operator.h"

namespace baton::sql::exec {

class Stage {
 public:
  Stage(const plan::Node& exchange, Team& team);
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  ~Stage();

  // As Operator::offer().
  void offer(const OfferedKeys& keys);

  // Runs the stages below to their ends, and cuts this one's work into pieces.
  void start(Crew& crew);

  // Replaces the rows with those of the next pieces, starting no more once they have
  // `enough_bytes`.
  void advance(Crew& crew, std::size_t enough_bytes);
  bool is_done() const { return next_piece_ == pieces_.size(); }

  const ExchangedRows& rows() const { return rows_; }
  void drop_rows() { rows_.reset(0); }

 private:
  class Lane;

  void find_leaves(const plan::Node& node);
  void offer_to_inputs(const plan::Node& node, OfferedKeys keys);
  void fill_filters();
  std::size_t affordable_pieces() const;
  void cut_scan(const plan::TableScan& scan, std::size_t pieces);
  void cut_parts(plan::PieceSource source, std::size_t pieces);
  Lane& own_lane(plan::StackLimit stack);

  const plan::Node& node_;
  const plan::Exchange& step_;
  Team& team_;
  std::vector<const plan::Node*> sources_;  // A leaf for each PieceSource, in the order of output.
  std::vector<std::unique_ptr<Stage>> inputs_;
  ExchangedRows rows_;
  std::optional<JoinFilters> filters_;  // If a hash join builds its table from those.
  std::vector<OfferedKeys> offered_;
  std::vector<std::string> boundaries_;  // For kRange.
  std::vector<Piece> pieces_;
  std::size_t next_piece_ = 0;
  std::unique_ptr<Lane> only_lane_;           // If there is no source. It uses the owner's State.
  std::vector<std::unique_ptr<Lane>> lanes_;  // Otherwise by worker, made when first needed.
};

}  // namespace baton::sql::exec
