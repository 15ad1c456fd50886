// The settings that sessions start with: those of the server, the database and each role.
//
// Invariant: a dump of PostgreSQL carries each one that changes answers, or has it as an omission.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"
#include "cli/dump/omissions.h"

namespace baton::cli {

// The statement that stores a setting. `target` is what follows ALTER, such as kDatabaseMark, and
// `stored` is "name=value".
std::string setting_statement(const std::string& target, const std::string& stored);

// The name of the setting that a statement stores, if it is one of those above.
std::optional<std::string> setting_stored_by(const std::string& sql);

// What the operator names to leave out a setting that all of the database's sessions have.
std::string name_of_database_setting(const std::string& setting);

// Whether another value could give a statement another result.
bool changes_answers(const std::string& setting);

// Adds Baton's settings for the database and for all roles, as they are stored.
void read_common_settings(Connection& baton, Definitions& definitions);

// Adds what all the sessions of a PostgreSQL database start with, wherever that was set, as
// settings of the database. One is an omission instead if its value cannot be known, if it is among
// `unwanted`, or unless the dump `is_of_whole_database`.
void read_postgres_settings(Connection& postgres, bool is_of_whole_database,
                            const std::vector<std::string>& unwanted, Definitions& definitions,
                            Omissions& omissions);

}  // namespace baton::cli
