#pragma once

#include "cli/client/connection.h"

namespace baton::cli {

enum class Server : std::uint8_t { kBaton, kPostgres };

inline Server server_of(Connection& connection) {
  const std::string version = connection.query_row("SELECT pg_catalog.version()")[0];
  return version.find("Baton") != std::string::npos ? Server::kBaton : Server::kPostgres;
}

// Makes the text of values and definitions mean the same in the session that dumps them and the
// one that restores them, whatever defaults the user or the servers have. With row security off, a
// policy gives an error in place of fewer rows.
inline void use_dump_settings(Connection& connection) {
  connection.query(
      "SET search_path = ''; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'postgres';"
      "SET TimeZone = 'UTC'; SET extra_float_digits = 3; SET standard_conforming_strings = on;"
      "SET statement_timeout = 0; SET lock_timeout = 0;"
      "SET idle_in_transaction_session_timeout = 0; SET row_security = off;"
      "SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings "
      "WHERE name IN ('transaction_timeout', 'idle_session_timeout')");
}

}  // namespace baton::cli
