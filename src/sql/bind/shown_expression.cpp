#include "sql/bind/shown_expression.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "catalog/misfit_index.h"
#include "runtime/pace.h"
#include "sql/bind/definition.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expression_types.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/overloaded_calls.h"
#include "sql/bind/phrase.h"
#include "sql/parse/overload_marks.h"
#include "sql/parse/parse.h"
#include "types/cast.h"
#include "types/io.h"

namespace baton::sql {
namespace binding {
namespace {

const ast::Literal* untyped_literal(const ast::Expr& expr) {
  using Kind = ast::Literal::Kind;
  const auto* literal = expr.as<ast::Literal>();
  return literal && (literal->kind == Kind::kString || literal->kind == Kind::kNull) ? literal
                                                                                     : nullptr;
}

// What a literal that fills the type is read as. Other modifiers and domains apply afterwards.
Type type_for_reading(Type type) {
  return type.has_domain() && types::is_array(type.domain) ? type
         : type.id == TypeId::kInterval                    ? type.base()
                                                           : Type(type.id);
}

// The forms that SQL has for some functions, by the number of arguments.
struct CallSyntax {
  std::string_view function;
  std::size_t arguments;
  std::string_view pattern;
};
constexpr auto kCallSyntax = std::to_array<CallSyntax>({
    {"btrim", 1, "TRIM(BOTH FROM {0})"},
    {"btrim", 2, "TRIM(BOTH {1} FROM {0})"},
    {"extract", 2, "EXTRACT({0} FROM {1})"},
    {"ltrim", 1, "TRIM(LEADING FROM {0})"},
    {"ltrim", 2, "TRIM(LEADING {1} FROM {0})"},
    {"overlay", 3, "OVERLAY({0} PLACING {1} FROM {2})"},
    {"overlay", 4, "OVERLAY({0} PLACING {1} FROM {2} FOR {3})"},
    {"position", 2, "POSITION(({1}) IN ({0}))"},
    {"rtrim", 1, "TRIM(TRAILING FROM {0})"},
    {"rtrim", 2, "TRIM(TRAILING {1} FROM {0})"},
    {"substring", 2, "SUBSTRING({0} FROM {1})"},
    {"substring", 3, "SUBSTRING({0} FROM {1} FOR {2})"},
    {"timezone", 2, "({1} AT TIME ZONE {0})"},
});

// EXTRACT takes these without quotes.
constexpr auto kExtractedFields = std::to_array<std::string_view>(
    {"century", "day",     "decade", "dow",          "doy",        "epoch",        "hour",
     "isodow",  "isoyear", "julian", "microseconds", "millennium", "milliseconds", "minute",
     "month",   "quarter", "second", "timezone",     "week",       "year"});

// PostgreSQL has these for char(n) too, and so no cast to text.
constexpr std::array<std::string_view, 3> kLengthsOfBpchar{"length", "char_length",
                                                           "character_length"};

class ExpressionShower {
 public:
  ExpressionShower(const ast::Expr& whole, std::size_t written_bytes, const catalog::Table& table,
                   const catalog::Catalog& catalog, catalog::SearchPath path, Layout layout)
      : types_(whole, table, catalog),
        is_of_domain_(table.kind == catalog::TableKind::kDomain),
        catalog_(catalog),
        path_(path),
        names_(enum_names(catalog, path)),
        layout_(layout),
        most_bytes_(kBytesAlwaysShown + kMostGrowth * written_bytes) {}

  Phrase show(const ast::Expr& expr) const {
    const std::size_t before = shown_bytes_;
    Phrase phrase = std::visit([&](const auto& node) { return this->show(node, expr); }, expr.node);
    note_shown(std::max(shown_bytes_, before + phrase.text.size()) - shown_bytes_);
    return phrase;
  }

 private:
  using Form = Phrase::Form;

  static constexpr std::size_t kBytesAlwaysShown = 256 << 10;
  static constexpr std::size_t kMostGrowth = 16;

  // IN and BETWEEN repeat an operand, so nesting them multiplies the text.
  void note_shown(std::size_t bytes) const {
    pace_.step(bytes);
    shown_bytes_ += bytes;
    if (shown_bytes_ > most_bytes_) {
      throw SqlError(sqlstate::kStatementTooComplex, "the expression is too long to spell out");
    }
  }

  std::string name_of(Type type) const { return type_name_in_cast(type, catalog_, path_); }

  Phrase constant(const ast::Literal& literal, Type type) const {
    note_shown(literal.text.size());
    std::string text = "NULL";
    if (literal.kind != ast::Literal::Kind::kNull) {
      text = literal.kind == ast::Literal::Kind::kInteger ? std::to_string(literal.integer)
                                                          : literal.text;
      if (types::object_of(type.id) == catalog::kNoOid && !is_object_literal(type.id) &&
          type.id != TypeId::kRegClass) {
        Arena arena;
        types::Context any_session{.arena = &arena};
        const Type read_as =
            type.id == TypeId::kInterval || type.has_domain() ? type.base() : type.id;
        text = types::to_text(types::from_text(text, read_as, any_session), type.id, any_session);
      }
      if (type.id == TypeId::kBool) {
        return {text == "t" ? "true" : "false"};
      }
      const bool is_unsigned = !text.empty() && absl::ascii_isdigit(text[0]);
      if (is_unsigned && (type.id == TypeId::kInt4 ||
                          (type.id == TypeId::kNumeric && text.find('.') != text.npos))) {
        return {.text = type.typmod < 0 ? text : text + "::" + name_of(type), .constant = text};
      }
      text = "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";  // Tools do not read E'...'.
    }
    return {.text = text + "::" + name_of(type), .constant = text};
  }

  Phrase cast(const Phrase& value, Type from, Type to) const {
    if (!value.constant.empty() && from.base() == Type(to.id) && !to.has_domain()) {
      return {value.constant + "::" + name_of(to)};
    }
    const auto is_string = [](Type type) {
      return type.id != TypeId::kInvalid && types::object_of(type.id) == catalog::kNoOid &&
             types::type_info(type.id).category == types::Category::kString;
    };
    const bool is_relabeled = from.id == to.id && to.typmod < 0;
    return layout_.cast(value, name_of(to),
                        !is_relabeled && !to.has_domain() &&
                            (to.typmod >= 0 || (!is_string(from) && !is_string(to))));
  }

  // With the cast to that type, if it is valid and another than its own.
  Phrase show_as(const ast::Expr& expr, Type to) const {
    const Type from = types_.of(expr);
    if (const auto* collate = expr.as<ast::Collate>()) {
      return collated(show_as(*collate->argument, to), *collate);
    }
    if (to.id == TypeId::kInvalid || to.id == TypeId::kUnknown || to.id == TypeId::kRecord ||
        (from.id == to.id && from.domain == to.domain)) {
      return show(expr);
    }
    if (const ast::Literal* literal = untyped_literal(expr)) {
      const Type read_as = type_for_reading(to);
      const Phrase value = constant(*literal, read_as);
      return read_as.domain == to.domain ? value : cast(value, read_as, to);
    }
    if (const auto* elements = expr.as<ast::ArrayConstructor>();
        elements != nullptr && types::is_array(to.id) && !to.has_domain() &&
        !types::holds_rows(to.id) &&
        std::ranges::all_of(elements->elements, [&](const ast::ExprPtr& each) {
          return types_.of(*each).id == types::element_of(from.id);
        })) {
      // As it will be once it is restored. Mixed elements would miss the cast to their common type.
      return cast_array(*elements, to.id);
    }
    // No index can have a cast to a composite.
    return types::holds_rows(to.id) ? show(expr)
                                    : cast(show(expr), from, to.has_domain() ? to : to.id);
  }
  Phrase with_implied_cast(const ast::Expr& expr) const {
    return show_as(expr, types_.implied_for(expr));
  }
  // Where PostgreSQL shows no implied cast, a literal still has its type.
  Phrase without_implied_cast(const ast::Expr& expr) const {
    return untyped_literal(expr) ? show_as(expr, type_for_reading(types_.implied_for(expr)))
                                 : show(expr);
  }

  template <typename Items, typename Show>
  std::string list(const Items& items, const Show& show_item) const {
    std::vector<std::string> texts;
    texts.reserve(items.size());
    for (const auto& item : items) {
      texts.push_back(layout_.item(show_item(*item)));
    }
    return fmt::to_string(fmt::join(texts, ", "));
  }

  std::array<Phrase, 2> operands(std::string_view name, const ast::Expr& left,
                                 const ast::Expr& right) const {
    const auto taken = types_.of_operands(name, types_.of(left), types_.of(right));
    return {show_as(left, taken[0]), show_as(right, taken[1])};
  }
  Phrase infix(const ast::Expr& left, std::string_view name, const ast::Expr& right) const {
    if (is_flat_row(left) && is_flat_row(right)) {
      return compare_rows(left.as<ast::RowConstructor>()->fields, name,
                          right.as<ast::RowConstructor>()->fields);
    }
    const auto sides = operands(name, left, right);
    return layout_.infix(sides[0], name, sides[1]);
  }
  // Alone, a literal beside a row would be read as a record of no known fields.
  Phrase compare_with_item(const ast::Expr& left, std::string_view name,
                           const ast::Expr& item) const {
    const Type type = types_.of(left);
    return untyped_literal(item) && types::is_row_type(type.id)
               ? layout_.infix(show(left), name, show_as(item, type.id))
               : infix(left, name, item);
  }
  // Two rows inside rows are compared by other rules than they would be alone.
  bool is_flat_row(const ast::Expr& expr) const {
    const auto* row = expr.as<ast::RowConstructor>();
    return row != nullptr && std::ranges::all_of(row->fields, [&](const ast::ExprPtr& field) {
             const TypeId type = types_.of(*field).id;
             return type != TypeId::kInvalid && type != TypeId::kRecord;
           });
  }
  Phrase compare_rows(const ast::ExprList& left, std::string_view name,
                      const ast::ExprList& right) const {
    std::vector<Phrase> tests;
    std::array<std::vector<std::string>, 2> fields;
    for (std::size_t i = 0; i < left.size(); ++i) {
      const auto sides = operands(name, *left[i], *right[i]);
      tests.push_back(layout_.infix(sides[0], name, sides[1]));
      fields[0].push_back(layout_.item(sides[0]));
      fields[1].push_back(layout_.item(sides[1]));
    }
    if (name == "=" || name == "<>" || tests.size() == 1) {
      return layout_.logical(name == "=" ? Form::kAnd : Form::kOr, tests);
    }
    return layout_.enclosed(fmt::format("ROW({}) {} ROW({})", fmt::join(fields[0], ", "), name,
                                        fmt::join(fields[1], ", ")));
  }
  Phrase quantified(const Phrase& left, std::string_view name, bool all,
                    const Phrase& array) const {
    return {fmt::format("{} {} {} ({})", Layout::operand(left), name, all ? "ALL" : "ANY",
                        Layout::operand(array)),
            Form::kQuantified};
  }
  static Phrase collated(const Phrase& value, const ast::Collate& collate) {
    return {fmt::format("{} COLLATE {}", Layout::operand(value),
                        types::quote_identifier(collate.collation)),
            Form::kQuantified};
  }

  // What needs no types: CURRENT_DATE and its kin.
  template <typename Node>
  Phrase show(const Node& /*node*/, const ast::Expr& expr) const {
    return {display_expression(to_sql(expr), catalog_, path_)};
  }
  Phrase show(const ast::Literal& literal, const ast::Expr& expr) const {
    return untyped_literal(expr) || literal.kind == ast::Literal::Kind::kBoolean
               ? Phrase{to_sql(expr)}
               : constant(literal, types_.of(expr));
  }
  Phrase show(const ast::ColumnRef& column, const ast::Expr& expr) const {
    return {is_of_domain_ ? "VALUE"
            : column.star ? to_sql(expr)
                          : types::quote_identifier(column.path.back())};
  }
  Phrase show(const ast::Operator& op, const ast::Expr& /*expr*/) const {
    if (op.left) {
      return infix(*op.left, op.name, *op.right);
    }
    const Type taken = types_.of_operands(op.name, std::nullopt, types_.of(*op.right))[1];
    return {op.name + " " + Layout::operand(show_as(*op.right, taken)), Form::kTest};
  }
  Phrase show(const ast::ArrayComparison& op, const ast::Expr& /*expr*/) const {
    const TypeId array = types_.of(*op.array).id;
    const TypeId element = array == TypeId::kUnknown ? array : types::element_of(array);
    const auto taken = types_.of_operands(op.name, types_.of(*op.left), element);
    const TypeId wanted = taken[1].id == element || taken[1].id == TypeId::kInvalid
                              ? array
                              : types::array_of(taken[1].id);
    return quantified(show_as(*op.left, taken[0]), op.name, op.all, show_as(*op.array, wanted));
  }
  Phrase show(const ast::Logical& logical, const ast::Expr& /*expr*/) const {
    using Kind = ast::Logical::Kind;
    std::vector<Phrase> parts;
    parts.reserve(logical.arguments.size());
    for (const ast::ExprPtr& argument : logical.arguments) {
      parts.push_back(without_implied_cast(*argument));
    }
    return layout_.logical(logical.kind == Kind::kAnd  ? Form::kAnd
                           : logical.kind == Kind::kOr ? Form::kOr
                                                       : Form::kNot,
                           parts);
  }
  Phrase show(const ast::IsTest& test, const ast::Expr& /*expr*/) const {
    constexpr std::array kWords{"NULL", "TRUE", "FALSE", "UNKNOWN"};
    return {fmt::format("{} IS {}{}", Layout::operand(without_implied_cast(*test.argument)),
                        test.negated ? "NOT " : "", kWords.at(raw(test.kind))),
            Form::kTest};
  }
  Phrase show(const ast::IsDistinct& test, const ast::Expr& /*expr*/) const {
    for (const auto& [one, other] : {std::pair(test.right, test.left), {test.left, test.right}}) {
      if (const ast::Literal* literal = untyped_literal(*one);
          literal != nullptr && literal->kind == ast::Literal::Kind::kNull) {
        // IS NULL would test a row's fields.
        const bool is_row = types::is_record(types_.of(*other).id);
        return {fmt::format("{} IS {}{}NULL", Layout::operand(show(*other)),
                            test.negated == is_row ? "NOT " : "", is_row ? "DISTINCT FROM " : ""),
                Form::kTest};
      }
    }
    const auto sides = operands("=", *test.left, *test.right);
    const Phrase differs = layout_.infix(sides[0], "IS DISTINCT FROM", sides[1]);
    return test.negated ? layout_.logical(Form::kNot, {&differs, 1}) : differs;
  }
  // The items that read no column are one array, if there are several.
  Phrase show(const ast::InList& in, const ast::Expr& /*expr*/) const {
    const std::string_view name = in.negated ? "<>" : "=";
    std::vector<const ast::Expr*> fixed;
    for (const ast::ExprPtr& item : in.items) {
      if (!types_.reads_columns(*item)) {
        fixed.push_back(item.get());
      }
    }
    const auto element = fixed.size() > 1 ? types_.of_list(*in.left, fixed) : std::nullopt;
    std::vector<Phrase> tests;
    if (element) {
      const auto taken = types_.of_operands(name, types_.of(*in.left), *element);
      Phrase array{"ARRAY[" +
                   list(fixed, [&](const ast::Expr& item) { return show_as(item, *element); }) +
                   "]"};
      if (taken[1].id != element->id) {
        array = cast(array, types::array_of(element->id), types::array_of(taken[1].id));
      }
      tests.push_back(quantified(show_as(*in.left, taken[0]), name, in.negated, array));
    }
    for (const ast::ExprPtr& item : in.items) {
      if (!element || types_.reads_columns(*item)) {
        tests.push_back(compare_with_item(*in.left, name, *item));
      }
    }
    return layout_.logical(in.negated ? Form::kAnd : Form::kOr, tests);
  }
  Phrase show(const ast::Between& between, const ast::Expr& /*expr*/) const {
    const bool negated = between.negated;
    const auto within = [&](const ast::Expr& low, const ast::Expr& high) {
      std::array<Phrase, 2> tests;
      tests[0] = infix(*between.argument, negated ? "<" : ">=", low);
      tests[1] = infix(*between.argument, negated ? ">" : "<=", high);
      return layout_.logical(negated ? Form::kOr : Form::kAnd, tests);
    };
    if (!between.symmetric) {
      return within(*between.low, *between.high);
    }
    std::array<Phrase, 2> ways;
    ways[0] = within(*between.low, *between.high);
    ways[1] = within(*between.high, *between.low);
    return layout_.logical(negated ? Form::kAnd : Form::kOr, ways);
  }

  std::optional<Phrase> in_own_syntax(const ast::FunctionCall& call) const {
    const auto* syntax = std::ranges::find_if(kCallSyntax, [&](const CallSyntax& each) {
      return each.function == call.name.name && each.arguments == call.arguments.size();
    });
    if (syntax == kCallSyntax.end() || call.name.schema != "pg_catalog") {
      return std::nullopt;
    }
    std::array<std::string, 4> parts;
    for (std::size_t i = 0; i < call.arguments.size(); ++i) {
      const Phrase part = without_implied_cast(*call.arguments[i]);
      parts.at(i) = syntax->function == "timezone" ? Layout::operand(part) : layout_.item(part);
    }
    if (syntax->function == "extract") {
      const auto* field = call.arguments[0]->as<ast::Literal>();
      if (field == nullptr || field->kind != ast::Literal::Kind::kString) {
        return std::nullopt;
      }
      parts[0] = std::ranges::count(kExtractedFields, field->text) != 0
                     ? field->text
                     : types::quote_literal(field->text);
    }
    return Phrase{
        fmt::format(fmt::runtime(syntax->pattern), parts[0], parts[1], parts[2], parts[3])};
  }
  std::string function_name(const ast::QualifiedName& name) const {
    if (const std::optional<std::string> of_user = names_.function(name.name)) {
      return overload_mark(names_.overload(name.name)) + *of_user;
    }
    const bool needs_schema = !name.schema.empty() && (name.schema != "pg_catalog" ||
                                                       !catalog_.routines_named(name.name).empty());
    return (needs_schema ? types::quote_identifier(name.schema) + "." : "") +
           types::quote_identifier(name.name);
  }
  Phrase show(const ast::FunctionCall& call, const ast::Expr& /*expr*/) const {
    if (std::optional<Phrase> phrase = in_own_syntax(call)) {
      return *std::move(phrase);
    }
    const std::size_t positional = call.arguments.size() - call.argument_names.size();
    const auto prefix = [&](std::size_t at) {
      return fmt::format(
          "{}{}", call.variadic && at + 1 == call.arguments.size() ? "VARIADIC " : "",
          at < positional ? ""
                          : types::quote_identifier(call.argument_names[at - positional]) + " => ");
    };
    std::size_t next = 0;
    const auto argument = [&](const ast::Expr& expr) {
      const std::size_t at = next++;
      const std::optional<Type> declared = parameter_type(call, at, catalog_);
      const Type to = declared.value_or(types_.implied_for(expr));
      // Written out, this cast would cut a value that is too long, and not refuse it.
      const bool would_cut =
          to.has_domain() && types::may_have_a_length(to.id) && !names_.argument_type(call, at);
      // A user's parameter of any type takes the domain itself.
      const bool keeps_domain =
          !declared && names_.function(call.name.name) && types_.of(expr).id == to.id;
      const bool is_hidden = would_cut || keeps_domain ||
                             (types_.of(expr).id == TypeId::kBpchar &&
                              std::ranges::count(kLengthsOfBpchar, call.name.name) != 0);
      if (would_cut && untyped_literal(expr) && types::is_array(to.id)) {
        return Phrase{prefix(at) + to_sql(expr)};
      }
      return Phrase{prefix(at) +
                    layout_.item(is_hidden ? without_implied_cast(expr) : show_as(expr, to))};
    };
    return {function_name(call.name) + "(" + list(call.arguments, argument) + ")"};
  }
  Phrase show(const ast::SpecialCall& call, const ast::Expr& /*expr*/) const {
    if (call.kind == ast::SpecialCall::Kind::kNullIf) {
      const auto sides = operands("=", *call.arguments[0], *call.arguments[1]);
      return {fmt::format("NULLIF({}, {})", layout_.item(sides[0]), layout_.item(sides[1]))};
    }
    constexpr std::array kWords{"COALESCE", "NULLIF", "GREATEST", "LEAST", "GROUPING"};
    return {fmt::format(
        "{}({})", kWords.at(raw(call.kind)),
        list(call.arguments, [&](const ast::Expr& each) { return with_implied_cast(each); }))};
  }

  // `element` is invalid unless a cast of the whole gives it.
  Phrase array(const ast::ArrayConstructor& syntax, Type element) const {
    const auto show_element = [&](const ast::Expr& each) {
      if (element.id == TypeId::kInvalid) {
        return with_implied_cast(each);
      }
      const auto* inner = each.as<ast::ArrayConstructor>();
      const Type whole = types::array_of(element.id);
      return inner != nullptr
                 ? cast_array(*inner, whole)
                 : show_as(each, types::is_array(types_.of(each).id) ? whole : element);
    };
    return {"ARRAY[" + list(syntax.elements, show_element) + "]"};
  }
  // The cast goes to the elements. But the one that an IN list gets stays, so that it is shown in
  // the same way after a restore.
  Phrase cast_array(const ast::ArrayConstructor& syntax, Type to) const {
    const TypeId element = types::element_of(to.id);
    if (syntax.elements.empty()) {
      return {"ARRAY[]::" + name_of(to)};
    }
    const TypeId own = types_.of(*syntax.elements.front()).id;
    const bool is_of_in_list =
        (element == TypeId::kText || element == TypeId::kOid || element == TypeId::kInet) &&
        own != element && own != TypeId::kUnknown && own != TypeId::kInvalid &&
        types::can_cast(own, element, CastContext::kImplicit) &&
        std::ranges::all_of(syntax.elements,
                            [&](const ast::ExprPtr& each) { return types_.of(*each).id == own; });
    if (types::holds_rows(element) || is_of_in_list) {
      return layout_.cast(array(syntax, {}), name_of(to), true);
    }
    const Phrase value =
        array(syntax, element == TypeId::kInterval && to.typmod >= 0 ? Type() : element);
    return to == to.id ? value : layout_.cast(value, name_of(to), true);
  }
  Phrase show(const ast::ArrayConstructor& syntax, const ast::Expr& /*expr*/) const {
    return array(syntax, {});
  }
  Phrase show(const ast::Cast& syntax, const ast::Expr& expr) const {
    const ast::Expr& value = *syntax.argument;
    const Type to = types_.of(expr);
    if (const ast::Literal* literal = untyped_literal(value)) {
      if (literal->kind == ast::Literal::Kind::kString &&
          (to.id == TypeId::kRegClass || names_.labels(syntax))) {
        return {display_expression(to_sql(expr), catalog_, path_)};
      }
      return to.has_domain() ? show_as(value, to) : constant(*literal, to);
    }
    if (const auto* elements = value.as<ast::ArrayConstructor>();
        elements != nullptr && types::is_array(to.id)) {
      return cast_array(*elements, to);
    }
    if (value.as<ast::RowConstructor>() != nullptr && types::is_row_type(to.id)) {
      return {show(value).text + "::" + name_of(to)};
    }
    return types_.of(value) == to ? show(value) : cast(show(value), types_.of(value), to);
  }
  Phrase show(const ast::Collate& collate, const ast::Expr& /*expr*/) const {
    return collated(show(*collate.argument), collate);
  }
  Phrase show(const ast::Case& syntax, const ast::Expr& expr) const {
    std::string inner = syntax.argument ? " " + layout_.item(show(*syntax.argument)) : "";
    for (const ast::Case::When& when : syntax.whens) {
      inner += fmt::format("{}WHEN {} THEN {}", Layout::kBreak,
                           layout_.item(without_implied_cast(*when.condition)),
                           layout_.item(with_implied_cast(*when.result)));
    }
    const Type type = types_.of(expr).id;
    inner += fmt::format("{}ELSE {}", Layout::kBreak,
                         syntax.otherwise ? layout_.item(with_implied_cast(*syntax.otherwise))
                         : type.id == TypeId::kRecord ? "NULL"
                                                      : constant({}, type).text);
    return {fmt::format("{0}CASE{1}{0}END", Layout::kBreak, Layout::indented(inner))};
  }
  Phrase show(const ast::RowConstructor& row, const ast::Expr& /*expr*/) const {
    return {"ROW(" + list(row.fields, [&](const ast::Expr& each) { return show(each); }) + ")"};
  }
  Phrase show(const ast::Subscript& subscript, const ast::Expr& /*expr*/) const {
    const auto place = [&](const ast::ExprPtr& bound) {
      return bound ? Layout::operand(without_implied_cast(*bound)) : "";
    };
    const ast::Expr& value = *subscript.argument;
    const bool is_bare = !subscript.after_parentheses || value.as<ast::ColumnRef>() != nullptr;
    const std::string text = layout_.item(show(value));
    return {fmt::format("{}[{}{}{}]", is_bare ? text : "(" + text + ")", place(subscript.lower),
                        subscript.slice ? ":" : "", place(subscript.upper))};
  }
  Phrase show(const ast::FieldSelection& field, const ast::Expr& /*expr*/) const {
    return {fmt::format("({}).{}", layout_.item(show(*field.argument)),
                        field.name.empty() ? "*" : types::quote_identifier(field.name))};
  }

  ExpressionTypes types_;
  bool is_of_domain_;
  const catalog::Catalog& catalog_;
  catalog::SearchPath path_;
  EnumNames names_;
  Layout layout_;
  std::size_t most_bytes_;
  mutable std::size_t shown_bytes_ = 0;
  mutable runtime::Pace pace_;
};

}  // namespace
}  // namespace binding

std::string show_expression(std::string_view sql, const catalog::Table* table,
                            const catalog::Catalog& catalog, catalog::SearchPath search_path,
                            bool pretty) try {
  const catalog::Table no_columns;
  const ast::ExprPtr expr = parse_expression(sql);
  const binding::Layout layout(pretty);
  const binding::ExpressionShower shower(*expr, sql.size(), table != nullptr ? *table : no_columns,
                                         catalog, search_path, layout);
  return layout.finish(shower.show(*expr));
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return display_expression(sql, catalog, search_path);
}

std::string with_literals_type(std::string_view sql, types::Type type) {
  if (!sql.ends_with('\'') || types::is_polymorphic(type.id) || type.id == types::TypeId::kRecord ||
      parse_expression(sql)->as<ast::Literal>() == nullptr) {
    return std::string(sql);
  }
  return fmt::format("{}::{}", sql, cast_name(binding::type_for_reading(type).declared()));
}

bool is_same_expression(std::string_view one, std::string_view other, const catalog::Table& table,
                        const catalog::Catalog& catalog) {
  return one == other ||
         (!one.empty() && !other.empty() &&
          show_expression(one, &table, catalog, {}) == show_expression(other, &table, catalog, {}));
}

}  // namespace baton::sql
