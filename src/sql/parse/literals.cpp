#include "sql/parse/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "sql/parse/pieces.h"

namespace baton::sql {
namespace {

std::optional<std::int64_t> whole_number(std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// As the binder types it, or kInvalid if it is not plain.
types::TypeId type_of_literal(std::string_view text) {
  using enum types::TypeId;
  if (text.front() == '\'') {
    return std::ranges::count(text, '\'') % 2 == 0 ? kUnknown : kInvalid;
  }
  if (const std::optional<std::int64_t> value = whole_number(text)) {
    return std::in_range<std::int32_t>(*value) ? kInt4 : kInt8;
  }
  const auto is_digits = [](std::string_view part) {
    return !part.empty() && std::ranges::all_of(part, absl::ascii_isdigit);
  };
  text.remove_prefix(text.front() == '-' ? 1 : 0);
  const std::size_t point = text.find('.');
  return is_digits(text.substr(0, point)) && is_digits(text.substr(point + 1)) ? kNumeric
                                                                               : kInvalid;
}

// Elsewhere a minus could join an operator before it, or apply to a cast after it.
bool is_item_of_list(std::string_view literal, std::string_view text) {
  if (literal.begin() == text.begin() || literal.end() == text.end()) {
    return false;
  }
  const char before = literal.begin()[-1];
  return (before == '(' || before == ',' || before == ' ') &&
         (*literal.end() == ',' || *literal.end() == ')');
}

// Goes only where a literal is nothing but a value. So it leaves out positions in ORDER BY,
// expressions that must match others, LIKE's patterns, and tests that planning would decide.
class ValueFinder {
 public:
  void visit(const ast::Query& query) {
    for (const ast::CommonTable& table : query.with) {
      visit(*table.query);
    }
    if (const auto* select = query.as<ast::Select>()) {
      if (!select->distinct && select->group_by.empty() && query.order_by.empty()) {
        visit_each(select->targets);
      }
      visit_each(select->from);
      visit(select->where);
    } else if (const auto* values = query.as<ast::Values>()) {
      std::ranges::for_each(values->rows, [this](const auto& row) { visit_each(row); });
    } else if (const auto* insert = query.as<ast::Insert>(); insert != nullptr && insert->source) {
      visit(*insert->source);
      if (insert->on_conflict) {
        visit_each(insert->on_conflict->assignments);
      }
    } else if (const auto* update = query.as<ast::Update>()) {
      visit_each(update->assignments);
      visit_each(update->from);
      visit(update->where);
    } else if (const auto* erase = query.as<ast::Delete>()) {
      visit_each(erase->from);
      visit(erase->where);
    }
  }

  std::vector<const ast::Expr*> found;

 private:
  template <typename Items>
  void visit_each(const Items& items) {
    for (const auto& item : items) {
      visit(item);
    }
  }
  void visit(const ast::Target& target) { visit(target.expr); }
  void visit(const ast::Assignment& assignment) { visit(assignment.value); }
  void visit(const ast::FromPtr& item) {
    if (const auto* join = std::get_if<ast::Join>(&item->node)) {
      visit(join->left);
      visit(join->right);
      visit(join->condition);
    }
  }

  void visit(const ast::ExprPtr& expr) {
    static constexpr std::array<std::string_view, 12> kPlainOperators{
        "=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "||"};
    if (!expr) {
      return;
    }
    if (expr->as<ast::Literal>() != nullptr) {
      found.push_back(expr.get());
    } else if (expr->as<ast::ColumnRef>() != nullptr) {
      ++columns_;
    } else if (const auto* op = expr->as<ast::Operator>()) {
      const bool is_plain = std::ranges::count(kPlainOperators, op->name) != 0;
      visit_if(is_plain, op->left);
      visit_if(is_plain, op->right);
    } else if (const auto* logical = expr->as<ast::Logical>()) {
      for (const ast::ExprPtr& test : logical->arguments) {
        const std::pair before(found.size(), columns_);
        visit(test);
        found.resize(columns_ == before.second ? before.first : found.size());
      }
    } else if (const auto* in = expr->as<ast::InList>()) {
      visit_if(false, in->left);
      visit_each(in->items);
    } else if (const auto* between = expr->as<ast::Between>()) {
      visit_if(false, between->argument);
      visit_if(!between->symmetric, between->low);
      visit_if(!between->symmetric, between->high);
    } else if (const auto* call = expr->as<ast::FunctionCall>()) {
      for (const ast::ExprPtr& argument : call->arguments) {
        visit_if(!call->over && call->order_by.empty(), argument);
      }
    } else if (const auto* cast = expr->as<ast::Cast>()) {
      visit(cast->argument);
    } else if (const auto* subquery = expr->as<ast::Subquery>()) {
      visit(*subquery->query);
    }
  }
  // Its columns count either way.
  void visit_if(bool keeps, const ast::ExprPtr& expr) {
    const std::size_t before = found.size();
    visit(expr);
    found.resize(keeps ? found.size() : before);
  }

  std::size_t columns_ = 0;
};

bool is_read_as(const WrittenLiteral& written, const ast::Literal& parsed) {
  using Kind = ast::Literal::Kind;
  if (types::is_integer(written.type)) {
    return parsed.kind == Kind::kInteger && parsed.integer == whole_number(written.text);
  }
  Arena arena;
  return parsed.kind ==
             (written.type == types::TypeId::kNumeric ? Kind::kDecimal : Kind::kString) &&
         parsed.text == written.value(arena);
}

}  // namespace

std::string_view WrittenLiteral::value(Arena& arena) const {
  if (type != types::TypeId::kUnknown) {
    return text;
  }
  const std::string_view inside = text.substr(1, text.size() - 2);
  return inside.find('\'') == std::string_view::npos
             ? inside
             : arena.copy(absl::StrReplaceAll({inside.data(), inside.size()}, {{"''", "'"}}));
}

// In a pattern, a literal is a zero byte, which no text has, and then its type.
bool for_each_pattern(std::string_view text, absl::FunctionRef<void(PatternedStatement&)> visit) {
  thread_local std::string pattern;
  pattern.clear();
  PatternedStatement statement;
  const char* start = text.begin();
  const char* copied = start;
  bool is_plain = true;
  const auto end_statement = [&](const char* end) {
    statement.text = {start, end};
    statement.pattern = pattern.append(copied, end - copied);
    if (is_plain && statement.text.find_first_not_of(" \t\r\n") != std::string_view::npos) {
      visit(statement);
    }
    pattern.clear();
    statement.literals.clear();
  };
  for_each_piece(text, [&](PieceKind kind, std::string_view piece) {
    if (kind == PieceKind::kSpace && piece.front() == ';') {
      end_statement(piece.begin());
      start = copied = piece.end();
    } else if (kind == PieceKind::kConstant) {
      const types::TypeId type = type_of_literal(piece);
      is_plain = is_plain && type != types::TypeId::kInvalid;
      const bool keeps_sign = piece.front() == '-' && !is_item_of_list(piece, text);
      pattern.append(copied, piece.begin() - copied + (keeps_sign ? 1 : 0));
      pattern.push_back('\0');
      pattern.push_back(static_cast<char>(type));
      copied = piece.end();
      statement.literals.push_back(
          {piece, type, static_cast<std::uint32_t>(statement.literals.size())});
    }
  });
  end_statement(text.end());
  return is_plain;
}

std::vector<bool> liftable(const ast::Query& query, std::string_view text,
                           std::span<const WrittenLiteral> literals) {
  ValueFinder finder;
  finder.visit(query);
  std::vector<bool> result;
  for (const WrittenLiteral& literal : literals) {
    const auto match =
        std::ranges::find(finder.found, literal.text.data() - text.data(), &ast::Expr::offset);
    result.push_back(match != finder.found.end() &&
                     is_read_as(literal, *(*match)->as<ast::Literal>()));
  }
  return result;
}

std::string with_parameters(std::string_view statement, std::span<const WrittenLiteral> literals) {
  std::string text;
  const char* copied = statement.begin();
  for (int number = 0; const WrittenLiteral& literal : literals) {
    text += fmt::format("{} ${} ", std::string_view(copied, literal.text.begin()), ++number);
    copied = literal.text.end();
  }
  return text.append(copied, statement.end());
}

}  // namespace baton::sql
