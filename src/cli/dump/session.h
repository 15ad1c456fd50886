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

inline void use_restore_settings(Connection& connection) {
  use_dump_settings(connection);
  connection.query(
      "SET client_min_messages = warning; SET baton.restoring = on;"
      "SET check_function_bodies = off; SET default_transaction_isolation = 'read committed'");
}

// Until the transaction ends, expressions give what they would in any other session of this role.
// A dump's literals mean the same under all of these, but its names need the empty search path.
inline void use_own_settings(Connection& connection) {
  connection.query(
      "SET LOCAL TimeZone TO DEFAULT; SET LOCAL DateStyle TO DEFAULT;"
      "SET LOCAL IntervalStyle TO DEFAULT; SET LOCAL extra_float_digits TO DEFAULT;"
      "SET LOCAL row_security TO DEFAULT");
}

inline std::string with_statement(const ClientError& error, const std::string& sql) {
  return error.what() + ("\nin: " + sql);
}

}  // namespace baton::cli
