// Tables rebuilt from a first snapshot and the change stream alone.
//
// The stream carries no DDL, so whoever changes a table also writes its new shape to the table
// `shapes`, in the same transaction. Each change must then come with exactly the shape last
// written. Whatever breaks a promise of the stream throws std::runtime_error.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "change_stream.h"
#include "cli/client/connection.h"

namespace baton::bench {

class Mirror {
 public:
  // `session` is in the slot's snapshot, which is at `position`.
  Mirror(cli::Connection& session, std::uint64_t position);

  // Forgets a transaction that the last connection left unfinished.
  void begin_connection();
  void take(Message& message);

  std::vector<std::string> differences(cli::Connection& session) const;

  std::uint64_t position() const { return position_; }
  // Of the last commit on this connection.
  std::uint64_t received() const { return received_; }
  std::uint64_t commits() const { return commits_; }
  // Sent again, since their confirmation was lost.
  std::uint64_t repeats() const { return repeats_; }

 private:
  // Its first column is its key. Rows and values are as COPY prints them.
  struct Table {
    struct Row {
      std::size_t layout;  // The one that it was written with.
      std::string line;
    };

    // `shape` is as in the table `shapes`.
    void reshape(const nlohmann::json& shape);
    std::string in_present_shape(const Row& row) const;

    std::vector<std::vector<int>> layouts;  // Columns' numbers. The last is the present one.
    decltype(Message::Relation::columns) columns;
    std::map<int, std::string> fillers;  // What a column holds in rows that are older than it.
    absl::flat_hash_map<std::string, Row> rows;
  };
  struct Step {
    char kind;
    std::shared_ptr<const Message::Relation> relation;
    std::string old_key;
    std::string line;
    std::string shape;  // With `shaped`, of a new row in `shapes`.
    std::uint32_t shaped = 0;
  };

  void add_change(Message& message);
  void commit(std::uint64_t end);
  void apply(Step& step);

  std::map<std::uint32_t, Table> tables_;
  std::uint64_t position_;
  std::uint64_t commits_ = 0;
  std::uint64_t repeats_ = 0;

  // Of this connection.
  std::map<std::uint32_t, std::shared_ptr<const Message::Relation>> relations_;
  std::uint64_t received_ = 0;
  bool in_transaction_ = false;
  std::vector<Step> steps_;
  Message::Change change_;
};

}  // namespace baton::bench
