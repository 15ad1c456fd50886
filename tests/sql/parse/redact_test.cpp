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

}  // namespace
}  // namespace baton::sql
