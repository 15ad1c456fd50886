#include "cli/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "base/parallel.h"
#include "cli/client/tool_session.h"

namespace baton::cli {
namespace {

class Comparison {
 public:
  Comparison(const std::string& conninfo, std::vector<CheckedNode>& nodes) : conninfo_(conninfo) {
    for (CheckedNode& node : nodes) {
      parties_.push_back({.node = &node});
    }
    ask_each([&](Party& party) { party.session = party.node->connect(conninfo); }, true);
    ask_each([](Party& party) {
      if (!gives_digests(*party.session)) {
        fmt::print("{}: its release gives no digests, so it is compared when it is upgraded\n",
                   party.node->address.text());
        party.session.reset();
      }
    });
  }

  void compare_all() {
    compare("catalog", "SELECT baton_digest()");
    std::map<std::string, std::string> tables;  // Names by OID. A node may lack some.
    for (Party& party : parties_) {
      ask(party, [&](Party& asked) {
        for (const Row& table : asked.session->query(
                 "SELECT oid, regexp_replace(oid::regclass::text, '^public[.]', '') FROM pg_class "
                 "WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND oid >= 16384")) {
          tables.emplace(table[0], table[1]);
        }
      });
    }
    for (const auto& [oid, name] : tables) {
      compare("table " + name, "SELECT baton_digest(oid) FROM pg_class WHERE oid = " + oid);
    }
    compare_sequences();
  }

  void judge() {
    // The voters may have changed meanwhile. If two of them went, the cluster would stay shut.
    std::set<std::string> voteless;
    for (Party& party : parties_) {
      ask(party, [&](Party& asked) {
        for (const Row& node :
             asked.session->query("SELECT host, port FROM baton_nodes WHERE role = 'replica'")) {
          voteless.insert(Address{node[0], node[1]}.text());
        }
      });
    }
    const auto can_testify = [&](const Party& party) {
      return party.session && !voteless.contains(party.node->address.text()) &&
             party.node->is_sound;
    };
    const auto model = std::ranges::find_if(parties_, [&](const Party& one) {
      return can_testify(one) && std::ranges::any_of(parties_, [&](const Party& other) {
               return &other != &one && can_testify(other) && !differ(one, other);
             });
    });
    for (Party& party : parties_) {
      if (model == parties_.end()) {
        party.node->is_sound &= party.disputed.empty();
      } else if (differ(party, *model)) {
        party.node->is_sound = false;
        disown(*party.node);
      }
    }
  }

 private:
  struct Party {
    CheckedNode* node;
    std::optional<Connection> session;  // Until it fails.
    std::string answer;
    std::map<std::string, std::string>
        sequences;  // Digests by name, of those that stay as they are.
    std::map<std::string, std::string> disputed;  // Its answers by subject, where any differed.
  };

  static bool gives_digests(Connection& session) try {
    session.query("SELECT baton_digest() WHERE false");
    return true;
  } catch (const ClientError& error) {
    if (error.sqlstate != "42883") {
      throw;
    }
    return false;
  }

  static bool differ(const Party& party, const Party& from_complete) {
    return !std::ranges::includes(from_complete.disputed, party.disputed);
  }

  static void ask(Party& party, absl::FunctionRef<void(Party&)> question,
                  bool connects = false) try {
    if (party.session || connects) {
      question(party);
    }
  } catch (const ClientError& error) {
    fmt::print("{}: could not be compared: {}\n", party.node->address.text(), error.what());
    party.session.reset();
    party.node->is_sound = false;
  }

  void ask_each(absl::FunctionRef<void(Party&)> question, bool connects = false) {
    constexpr std::size_t kAtOnce = 16;
    run_tasks(kAtOnce, parties_.size(), [&](std::size_t /*worker*/, std::size_t each) {
      ask(parties_[each], question, connects);
    });
  }

  // Each has a snapshot of its own, so that none is held for long.
  void compare(const std::string& subject, const std::string& sql) {
    std::string token;
    const Party* exporter = nullptr;
    for (auto party = parties_.begin(); party != parties_.end() && token.empty(); ++party) {
      ask(*party, [&](Party& asked) { token = asked.session->begin_and_export_snapshot(); });
      exporter = &*party;
    }
    ask_each([&](Party& party) {
      if (&party != exporter) {
        party.session->begin_in_snapshot(token);
      }
      party.answer = digest_by(*party.session, sql);
    });
    ask_each([](Party& party) { party.session->query("ROLLBACK"); });
    weigh_answers(subject);
  }

  // No snapshot covers a sequence. So the replicas are asked between two readings of the primary,
  // and one counts only if it stays the same throughout. One that is in use is written anew anyway.
  void compare_sequences() {
    constexpr int kRounds = 8;
    for (int round = 0; round < kRounds; ++round) {
      if (!level_replicas()) {
        return;
      }
      ask_each([&](Party& party) {
        const auto before = std::exchange(party.sequences, {});
        for (const Row& row :
             party.session->query("SELECT oid::regclass, baton_digest(oid) FROM pg_class "
                                  "WHERE relkind = 'S' AND relpersistence <> 't'")) {
          if (round == 0 || (before.contains(row[0]) && before.at(row[0]) == row[1])) {
            party.sequences[row[0]] = row[1];
          }
        }
      });
    }
    const auto any = std::ranges::find_if(
        parties_, [](const Party& party) { return party.session.has_value(); });
    if (any == parties_.end()) {
      return;
    }
    for (const std::string& name : std::views::keys(any->sequences)) {
      bool has_stayed = true;
      for (Party& party : parties_) {
        const bool has_it = party.sequences.contains(name);
        has_stayed &= has_it || !party.session;
        party.answer = has_it ? party.sequences.at(name) : "";
      }
      if (has_stayed) {
        weigh_answers("sequence " + name);
      }
    }
  }

  // Returns false if no primary takes part.
  bool level_replicas() {
    ask_each([](Party& party) {
      party.answer = party.session->query_row(
          "SELECT CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_lsn() END")[0];
    });
    const auto primary = std::ranges::find_if(
        parties_, [](const Party& party) { return party.session && !party.answer.empty(); });
    if (primary == parties_.end()) {
      return false;
    }
    ask_each([&](Party& party) {
      if (party.answer.empty()) {
        party.session->query(
            fmt::format("WAIT FOR LSN {} WITH (TIMEOUT '60s')", quote_literal(primary->answer)));
      }
    });
    return true;
  }

  void weigh_answers(const std::string& subject) {
    std::map<std::string, std::string> camps;
    for (const Party& party : parties_) {
      if (party.session) {
        std::string& camp = camps[party.answer];
        camp += (camp.empty() ? "" : ", ") + party.node->address.text();
      }
    }
    if (camps.size() < 2) {
      return;
    }
    for (const auto& [answer, camp] : camps) {
      fmt::print("{}: {}: the nodes differ, and here the digest is {}\n", camp, subject, answer);
    }
    for (Party& party : parties_) {
      if (party.session) {
        party.disputed[subject] = party.answer;
      }
    }
  }

  static std::string digest_by(Connection& session, const std::string& sql) try {
    const std::vector<Row> rows = session.query(sql);
    return rows.empty() ? "missing" : rows.front().front();
  } catch (const ClientError& error) {
    if (!error.sqlstate.starts_with("XX")) {
      throw;
    }
    return "unreadable";
  }

  // The node restarts instead of answering.
  void disown(const CheckedNode& node) const {
    std::optional<Connection> session;
    try {
      session = node.connect(conninfo_);
      session->query("SELECT baton_disown_data()");
    } catch (const ClientError& error) {
      if (!session || !error.sqlstate.starts_with("08")) {
        fmt::print("{}: it differs from two sound voters, and must be stopped by hand: {}\n",
                   node.address.text(), error.what());
        return;
      }
    }
    fmt::print("{}: it differs from two sound voters, so it sets its data aside and takes a copy\n",
               node.address.text());
  }

  const std::string& conninfo_;
  std::vector<Party> parties_;
};

}  // namespace

Connection CheckedNode::connect_for_indexes(const std::string& conninfo) const {
  Connection session(conninfo, address, std::chrono::seconds(10));
  session.set_patience(std::chrono::days(7));
  use_tool_settings(session);
  return session;
}

Connection CheckedNode::connect(const std::string& conninfo) const {
  Connection session = connect_for_indexes(conninfo);
  session.query(kOnlyBuiltIns);
  return session;
}

void compare_nodes(const std::string& conninfo, std::vector<CheckedNode>& nodes) {
  Comparison comparison(conninfo, nodes);
  comparison.compare_all();
  comparison.judge();
}

}  // namespace baton::cli
