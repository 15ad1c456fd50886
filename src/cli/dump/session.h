#pragma once

#include <fmt/core.h>

#include "cli/client/tool_session.h"

namespace baton::cli {

enum class Server : std::uint8_t { kBaton, kPostgres };

inline Server server_of(Connection& connection) {
  const std::string version = connection.query_row("SELECT pg_catalog.version()")[0];
  return version.find("Baton") != std::string::npos ? Server::kBaton : Server::kPostgres;
}

enum class OtherRelease : std::uint8_t { kEarlier, kLater };

// Throws if the server is Baton, and neither of this command's release nor of an `allowed` one.
inline void require_release(Connection& connection, OtherRelease allowed, std::string_view verb) {
  const auto numbers = [](const std::string& release) {
    return std::pair(std::stoi(release), std::stoi(release.substr(release.find('.') + 1)));
  };
  constexpr std::string_view kBefore = "(Baton ";
  const std::string version = connection.query_row("SHOW server_version")[0];
  const std::size_t at = version.find(kBefore);
  if (at == std::string::npos) {
    return;
  }
  const auto order = numbers(version.substr(at + kBefore.size())) <=> numbers(BATON_VERSION);
  if (allowed == OtherRelease::kEarlier ? std::is_gt(order) : std::is_lt(order)) {
    throw std::runtime_error(fmt::format(
        "the server is {}, and this command is of release {}: {} with the server's release",
        version, BATON_VERSION, verb));
  }
}

// Makes the text of values and definitions mean the same in the session that dumps them and the
// one that restores them, whatever defaults the user or the servers have. With row security off, a
// policy gives an error in place of fewer rows.
inline void use_dump_settings(Connection& connection) {
  use_tool_settings(connection);
  connection.query(
      "SET search_path = ''; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'postgres';"
      "SET TimeZone = 'UTC'; SET extra_float_digits = 3; SET standard_conforming_strings = on;"
      "SET row_security = off");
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
