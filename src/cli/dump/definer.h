// Runs a dump's definitions on one connection, inside the caller's transaction.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// A materialized view's rows are not dumped. A step that starts so computes them, after all others.
inline constexpr const char* kRefresh = "REFRESH MATERIALIZED VIEW ";

// Its error says which statement failed.
void run_step(Connection& connection, const Step& step);

class Definer {
 public:
  Definer(Connection& connection, const Definitions& definitions)
      : connection_(connection), definitions_(definitions) {}

  // Creates the roles and the empty tables, and tries all the other steps on those and undoes them.
  // Throws with a list of every step that failed. Only if none did, it sets the sequences.
  void start();
  // Gives all that start() made its owner and grants, so that no function in a definition runs
  // with the restorer's rights. Only a superuser could still load the rows after that.
  void hand_over();
  void add_views();
  // What follows the keys: comments, publications, and the owners and grants that are left.
  void finish(bool has_handed_over);

  // Runs one step as a restore would. Gives its error if it failed, and it is then undone.
  std::optional<ClientError> attempt_step(const Step& step);
  // Any role can leave a setting of its own that means nothing, such as a role that is gone.
  static bool is_idle_setting(const std::string& sql, const ClientError& error);

 private:
  // Gives the error of a statement that failed, which is then undone.
  std::optional<ClientError> attempt(const std::string& sql);
  std::optional<ClientError> attempt_as_grantor(const std::string& sql);
  std::optional<ClientError> attempt_or_widen_identity(const std::string& sql);
  bool is_needless(const Step& step);
  void run(const Steps& steps);
  Steps run_in_rounds(std::vector<Steps> lists);
  void create_roles();
  void set_up_role(const std::string& sql);
  void create_views();
  bool is_for_hand_over(const Step& privilege);
  void run_last_steps(bool has_handed_over = false);
  void require_no_failure() const;

  Connection& connection_;
  const Definitions& definitions_;
  std::vector<std::string> failures_;
  std::set<Object> views_;
  std::set<Object> missing_;  // Could not be created, so their other steps are not tried.
};

}  // namespace baton::cli
