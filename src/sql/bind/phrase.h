// Lays an expression's text out as PostgreSQL does: its parentheses, and the lines of a CASE.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace baton::sql::binding {

// A part's text, without the parentheses around it.
struct Phrase {
  enum class Form {
    kSimple,
    kLoose,  // It needs no parentheses, but gets them as an operand in the pretty form.
    kSum,
    kProduct,
    kTest,  // Any other operator, or IS.
    kQuantified,
    kNot,
    kAnd,
    kOr
  };

  std::string text;
  Form form = Form::kSimple;
  std::string constant;  // A constant's text without its type. Empty for anything else.
};

class Layout {
 public:
  // Starts a line, in a Phrase. No SQL text has this character.
  static constexpr std::string_view kBreak{"\0", 1};

  // `pretty` leaves out most parentheses that are not needed.
  explicit Layout(bool pretty) : pretty_(pretty) {}

  // Where commas or keywords set it off.
  std::string item(const Phrase& phrase) const;
  // Beside an operator of unknown precedence.
  static std::string operand(const Phrase& phrase);
  // `name` is the operator.
  Phrase infix(const Phrase& left, std::string_view name, const Phrase& right) const;
  // NOT of one part, or AND or OR of one or more.
  Phrase logical(Phrase::Form form, std::span<const Phrase> parts) const;
  // What has parentheses in either form.
  Phrase enclosed(std::string_view text) const;
  Phrase cast(const Phrase& value, std::string_view type, bool calls_function) const;

  // Each of its lines moves one step to the right.
  static std::string indented(std::string_view text);
  // The whole expression.
  std::string finish(const Phrase& phrase) const;

 private:
  bool pretty_;
};

}  // namespace baton::sql::binding
