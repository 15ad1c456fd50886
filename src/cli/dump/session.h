#pragma once

#include "cli/client/connection.h"

namespace baton::cli {

// Makes the text of values and definitions mean the same in the session that dumps them and the
// one that restores them, whatever defaults the user or the servers have.
inline void use_dump_settings(Connection& connection) {
  connection.query(
      "SET search_path = ''; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'postgres';"
      "SET TimeZone = 'UTC'; SET extra_float_digits = 3; SET standard_conforming_strings = on;"
      "SET statement_timeout = 0; SET lock_timeout = 0;"
      "SET idle_in_transaction_session_timeout = 0");
}

}  // namespace baton::cli
