#include "sql/session/routines/raise.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/parse/conditions.h"

namespace baton::sql::routines {
namespace {

using TextOf = absl::FunctionRef<std::optional<std::string>(pl::SqlId)>;
using Level = pl::Raise::Level;

struct ErrorField {
  std::string_view option;
  std::string_view diagnostic;
  std::string SqlError::* field;
};
constexpr auto kErrorFields = std::to_array<ErrorField>({
    {"message", "message_text", &SqlError::message},
    {"detail", "pg_exception_detail", &SqlError::detail},
    {"hint", "pg_exception_hint", &SqlError::hint},
    {"column", "column_name", &SqlError::column},
    {"constraint", "constraint_name", &SqlError::constraint},
    {"datatype", "pg_datatype_name", &SqlError::datatype},
    {"table", "table_name", &SqlError::table},
    {"schema", "schema_name", &SqlError::schema},
    {"", "pg_exception_context", &SqlError::context},
});

std::string format_message(const pl::Raise& step, TextOf text_of) {
  const std::string& format = *step.format;
  std::string message;
  auto argument = step.arguments.begin();
  for (std::size_t at = 0; at < format.size(); ++at) {
    if (format[at] != '%') {
      message += format[at];
    } else if (format[at + 1] == '%') {
      message += format[++at];
    } else {
      message += text_of(*argument++).value_or("<NULL>");
    }
  }
  return message;
}

}  // namespace

void raise(Environment& env, const pl::Raise& step, TextOf text_of) {
  SqlError error(step.level == Level::kException ? SqlState{"P0001"}
                 : step.level == Level::kWarning ? sqlstate::kWarning
                                                 : sqlstate::kSuccessfulCompletion,
                 "{}", step.format ? format_message(step, text_of) : "");
  std::vector<std::string_view> given{step.format ? "message" : "",
                                      step.code.empty() ? "" : "errcode"};
  std::string condition = step.condition;
  for (const auto& [name, value] : step.options) {
    std::optional<std::string> text = text_of(value);
    if (!text) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
    }
    if (std::ranges::count(given, name) != 0) {
      throw SqlError(sqlstate::kSyntaxError, "RAISE option already specified: {}",
                     absl::AsciiStrToUpper(name));
    }
    given.push_back(name);
    if (const auto* known = std::ranges::find(kErrorFields, name, &ErrorField::option);
        known != kErrorFields.end()) {
      error.*known->field = *std::move(text);
    } else if (name == "errcode") {
      condition = *std::move(text);
    }
  }
  if (!condition.empty() && condition != sqlstate::kSuccessfulCompletion.code) {
    error.state =
        lasting_state(is_sqlstate(condition) ? condition : codes_of_condition(condition).front());
  }
  if (std::ranges::count(given, "message") == 0) {
    error.message = condition.empty() ? error.state.code : condition;
  }
  if (step.level == Level::kException) {
    error.is_raised = true;
    throw std::move(error);
  }
  if (step.level == Level::kInfo) {
    env.replies.client().notify(Severity::kInfo, error);
  } else if (step.level == Level::kNotice) {
    env.notice(error);
  } else if (step.level == Level::kWarning) {
    env.warn(error);
  }
  env.replies.client().make_room();
}

bool handles(const pl::Handler& handler, const SqlError& error) {
  const std::string_view raised = error.state.code;
  return std::ranges::any_of(handler.codes, [&](std::string_view code) {
    return code.empty() ? error.state != sqlstate::kQueryCanceled && raised != "P0004"
                        : raised.starts_with(code.ends_with("000") ? code.substr(0, 2) : code);
  });
}

std::string_view diagnostic_of(const SqlError& error, std::string_view item) {
  const auto* known = std::ranges::find(kErrorFields, item, &ErrorField::diagnostic);
  return known != kErrorFields.end()   ? std::string_view(error.*known->field)
         : item == "returned_sqlstate" ? error.state.code
                                       : "";
}

}  // namespace baton::sql::routines
