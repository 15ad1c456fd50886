#include "sql/bind/phrase.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace baton::sql::binding {
namespace {

bool is_closed(const Phrase& phrase) {
  return phrase.form == Phrase::Form::kSimple || phrase.form == Phrase::Form::kLoose;
}

std::string in_parentheses(const Phrase& phrase) { return "(" + phrase.text + ")"; }

}  // namespace

std::string Layout::item(const Phrase& phrase) const {
  return pretty_ || is_closed(phrase) ? phrase.text : in_parentheses(phrase);
}

std::string Layout::operand(const Phrase& phrase) {
  return phrase.form == Phrase::Form::kSimple ? phrase.text : in_parentheses(phrase);
}

Phrase Layout::infix(const Phrase& left, std::string_view name, const Phrase& right) const {
  using enum Phrase::Form;
  const Phrase::Form form = name == "+" || name == "-"                  ? kSum
                            : name == "*" || name == "/" || name == "%" ? kProduct
                                                                        : kTest;
  const auto side = [&](const Phrase& part, bool is_left) {
    const bool binds_first =
        (part.form == kProduct && form == kSum) || (is_left && part.form == form && form != kTest);
    return pretty_ && binds_first ? part.text : operand(part);
  };
  return {fmt::format("{} {} {}", side(left, true), name, side(right, false)), form};
}

// The parser makes one list of `(a AND b) AND c`. So that is shown as one, and is shown in the same
// way after a restore.
Phrase Layout::logical(Phrase::Form form, std::span<const Phrase> parts) const {
  using enum Phrase::Form;
  if (form != kNot && parts.size() == 1) {
    return parts[0];
  }
  Phrase whole{form == kNot ? "NOT " : "", form};
  for (const Phrase& part : parts) {
    const bool is_first = &part == parts.data();
    const bool binds_first = part.form == kOr ? form == kOr
                             : part.form == kAnd || part.form == kNot
                                 ? form != kNot
                                 : part.form != kQuantified && part.form != kLoose;
    const bool is_bare =
        (pretty_ && binds_first) || (is_first && part.form == form && form != kNot);
    whole.text += is_first ? "" : form == kAnd ? " AND " : " OR ";
    whole.text += is_bare ? part.text : operand(part);
  }
  return whole;
}

Phrase Layout::enclosed(std::string_view text) const {
  return {fmt::format("({})", text), pretty_ ? Phrase::Form::kLoose : Phrase::Form::kSimple};
}

Phrase Layout::cast(const Phrase& value, std::string_view type, bool calls_function) const {
  using enum Phrase::Form;
  return {fmt::format("{}::{}", pretty_ ? operand(value) : "(" + item(value) + ")", type),
          pretty_ && !calls_function && value.form != kSimple ? kLoose : kSimple};
}

std::string Layout::indented(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{std::string(kBreak), std::string(kBreak) + "    "}});
}

std::string Layout::finish(const Phrase& phrase) const {
  std::string text;
  for (const char each : item(phrase)) {
    if (each == kBreak[0]) {
      text.erase(text.find_last_not_of(' ') + 1);
    }
    text += each == kBreak[0] ? '\n' : each;
  }
  return text;
}

}  // namespace baton::sql::binding
