// What each command does first in a session that reads or writes for it.
#pragma once

#include "cli/client/connection.h"

namespace baton::cli {

// Undoes the defaults that are stored for a role or the database, and are meant for applications:
// the timeouts, and a role that would cost a superuser its rights. A role that the client's options
// name stays.
inline void use_tool_settings(Connection& connection) {
  if (!connection.has_option("role") &&
      !connection
           .query("SELECT FROM pg_catalog.pg_roles WHERE rolsuper "
                  "AND rolname OPERATOR(pg_catalog.=) session_user "
                  "AND rolname OPERATOR(pg_catalog.<>) current_user")
           .empty()) {
    connection.log_in_again_with("role=none");  // After a mere SET, a RESET would bring it back.
  }
  connection.query(
      "SET statement_timeout = 0; SET lock_timeout = 0;"
      "SET idle_in_transaction_session_timeout = 0;"
      "SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings WHERE name "
      "OPERATOR(pg_catalog.=) ANY ('{transaction_timeout,idle_session_timeout}')");
}

}  // namespace baton::cli
