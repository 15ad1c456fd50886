// Runs the first and the last transaction of a restore, each inside the caller's.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/restore_plan.h"
#include "cli/dump/rounds.h"
#include "cli/old_releases/misfits.h"

namespace baton::cli {

class Definer {
 public:
  // What a transaction of the restore tells the later ones.
  using Notes = std::set<std::string>;
  // That an index, attachment or constraint has been made.
  static std::string done_note(const Step& step);

  // How the rows are met.
  struct RowWork {
    absl::FunctionRef<void()> load_the_rest;
    absl::FunctionRef<void(const Step&)> add_rule;
    absl::FunctionRef<void(const Step&)> add_rule_if_all_fit;
    absl::FunctionRef<void(const Step&)> refresh;
  };

  Definer(Connection& connection, const RestorePlan& plan, Notes notes = {})
      : connection_(connection), plan_(plan), notes_(std::move(notes)) {}

  // Creates the roles and the objects, and tries all the other steps on those and undoes them.
  // Throws with a list of every step that failed. Only if none did, it sets the sequences.
  Notes start(const MisfitKeeper& misfits);
  // In its place, for a restore that an older release began: creates the objects that are missing.
  Notes take_over();
  // Runs every step that the notes leave.
  void finish(const RowWork& work);

  // Runs one step as a restore would. Gives its error if it failed, and it is then undone.
  std::optional<ClientError> attempt_step(const Step& step);
  // Any role can leave a setting of its own that means nothing, such as a role that is gone.
  static bool is_idle_setting(const std::string& sql, const ClientError& error);

 private:
  // Gives the error of work that failed, which is then undone.
  std::optional<ClientError> attempt_work(absl::FunctionRef<void()> work);
  std::optional<ClientError> attempt(const std::string& sql);
  std::optional<ClientError> attempt_as_grantor(const std::string& sql);
  std::optional<ClientError> attempt_or_widen_identity(const std::string& sql);
  std::optional<ClientError> unless_made_before(const Step& step, std::optional<ClientError> error);
  bool is_needless(const Step& step) const;
  std::vector<RefusedStep> retry_with_unknown_names(const std::vector<RefusedStep>& refused,
                                                    StepAttempt attempt);
  std::vector<RefusedStep> try_all(const Steps& steps);
  void report(const std::vector<RefusedStep>& refused);
  void create_roles();
  void set_up_role(const std::string& sql);
  void skip_existing_types();
  void create_objects();
  Steps steps_put_off() const;
  Steps exact_grants() const;
  void refresh(const Steps& steps, const RowWork& work);
  void require_no_failure() const;

  Connection& connection_;
  const RestorePlan& plan_;
  Notes notes_;
  std::vector<std::string> failures_;
  std::set<Object> missing_;  // Could not be created, so their other steps are not tried.
};

}  // namespace baton::cli
