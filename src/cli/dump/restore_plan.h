// Sorts a dump's steps into the stages of a restore.
//
// Invariant: the first transaction makes the objects, gives them their owners and leaves them
// closed to everyone else. The last opens them, together with their policies and triggers. A user's
// function may need any object, row or grant, so only the last transaction runs one.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cli/dump/manifest.h"

namespace baton::cli {

struct RestorePlan {
  explicit RestorePlan(const Definitions& definitions);

  // The first transaction.
  std::vector<RoleDefinition> roles;
  Steps settings;               // Of the database, so that the rules are made under them.
  Steps objects;                // In no particular order.
  Steps closings;               // For what others could use without a grant.
  Steps closings_by_superuser;  // These would shut any other restorer out.
  Steps sequence_states;

  // After the rows, in this order.
  std::vector<Steps> indexes;  // One list a table.
  Steps attachments;
  Steps checks;
  Steps foreign_keys;
  // The SQL of those among them that run a user's function, or must follow one that does.
  std::set<std::string> held_back;

  // The last transaction.
  Steps privileges;           // Owners too, though a superuser gives those in the first.
  Steps database_privileges;  // With the settings that could hinder the restore itself.
  Steps defaults_and_policies;
  Steps refreshes_for_indexes;  // Of the materialized views that an index's function may read.
  Steps computed_indexes;       // Those that call a routine. A partition's come before its table's.
  Steps refreshes;
  Steps last;            // Triggers, rules, comments and publications.
  Steps event_triggers;  // They would fire on any later step, but for a superuser's into Baton.
};

bool gives_owner(const Step& privilege);

}  // namespace baton::cli
