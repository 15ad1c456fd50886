#include "sql/parse/redact.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace baton::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Redact, NoFormOfAPasswordIsShown) {
  for (const char* text :
       {"ALTER ROLE r PASSWORD 'hunter'", "ALTER ROLE r password /* new */ E'hunter'",
        "ALTER ROLE r PASSWORD $$hunter$$", "ALTER ROLE r PASSWORD 'a'\n'hunter'",
        "ALTER ROLE r PASSWORD big-hunter", "ALTER ROLE r PASSWORD = \"hunter\"",
        "ALTER ROLE r PASSWORD 'it's a hunter'", "SELECT 'host=a password=hunter'",
        "SELECT set_config('app.password', 'hunter', true)", "-- password: hunter",
        "UPDATE t SET password_hash = md5('hunter')"}) {
    EXPECT_THAT(shown_text(text, 1000), Not(HasSubstr("hunter")));
  }
}

TEST(Redact, NoStatementHidesBehindTheWord) {
  for (const std::string before : {"/* password */", "-- password\n", "SELECT 'password';",
                                   "SELECT 1 AS password;", "WITH password AS (SELECT)"}) {
    EXPECT_THAT(shown_text(before + " DELETE FROM ledger", 1000), HasSubstr("DELETE FROM ledger"));
  }
}

TEST(Redact, ABodyIsReadAsStatements) {
  for (const char* text :
       {"DO $$ /* password */ BEGIN DELETE FROM ledger; END $$",
        "SELECT 1 AS password; DO $$ BEGIN DELETE FROM ledger; END $$",
        "DO LANGUAGE plpgsql $a$ BEGIN ALTER ROLE r PASSWORD $$hunter$$; DELETE FROM ledger",
        "DO 'BEGIN ALTER ROLE r PASSWORD ''hunter''; DELETE FROM ledger; END'",
        "DO $$ BEGIN EXECUTE 'ALTER ROLE r PASSWORD ''hunter'''; DELETE FROM ledger; END $$",
        R"(DO E'BEGIN ALTER ROLE r PASSWORD E''a\\'' hunter''; DELETE FROM ledger; END')",
        "CREATE PROCEDURE p() AS $$ -- password: hunter\n DELETE FROM ledger $$ LANGUAGE sql"}) {
    EXPECT_THAT(shown_text(text, 1000), HasSubstr("DELETE FROM ledger"));
    for (std::size_t bytes = 0; bytes < 100; ++bytes) {
      EXPECT_THAT(shown_text(text, bytes), Not(HasSubstr("hun")));
    }
  }
}

}  // namespace
}  // namespace baton::sql
