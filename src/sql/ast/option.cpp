#include "sql/ast/option.h"

#include <absl/strings/ascii.h>

#include "base/error.h"

namespace baton::sql::ast {

bool Option::as_boolean() const {
  const std::string word = absl::AsciiStrToLower(value.value_or("true"));
  if (word == "true" || word == "on" || word == "1") {
    return true;
  }
  if (word == "false" || word == "off" || word == "0") {
    return false;
  }
  throw SqlError(sqlstate::kSyntaxError, "{} requires a Boolean value", name);
}

}  // namespace baton::sql::ast
