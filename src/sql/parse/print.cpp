#include "sql/parse/print.h"

#include <absl/strings/ascii.h>

#include <fmt/format.h>

#include "base/error.h"
#include "base/ids.h"
#include "sql/parse/overload_marks.h"
#include "types/io.h"
#include "types/type.h"

namespace baton::sql {
namespace {

using types::quote_identifier;

// The word for an enum's value, from a list in the enum's order.
template <typename Enum>
const char* word(Enum value, std::initializer_list<const char*> words) {
  return words.begin()[raw(value)];
}

std::string type_text(const ast::TypeName& type) {
  const types::TypeInfo* info = types::find_type(type.name.name);
  // The SQL spellings of these imply modifiers.
  const bool needs_catalog_name = info == nullptr || info->id == types::TypeId::kBpchar ||
                                  (info->id == types::TypeId::kBit && type.modifiers.empty()) ||
                                  (info->id == types::TypeId::kInterval && !type.modifiers.empty());
  std::string text = needs_catalog_name
                         ? quote_identifier(type.name.name)
                         : types::format_type(types::with_modifiers(info->id, type.modifiers));
  if (needs_catalog_name && !type.modifiers.empty()) {
    text += fmt::format("({})", fmt::join(type.modifiers, ","));
  }
  return type.is_array ? text + "[]" : text;
}

// An operator prints its own parentheses, so no precedence is needed.
class Printer {
 public:
  explicit Printer(const Substitutions& substitutions, const Rename* column_name = nullptr,
                   const Rename* relation_name = nullptr, const EnumNames* enums = nullptr)
      : substitutions_(substitutions),
        column_name_(column_name),
        relation_name_(relation_name),
        enums_(enums) {}

  template <typename... Parts>
  std::string print(const Parts&... parts) && {
    put(parts...);
    return std::move(out_);
  }

 private:
  template <typename... Parts>
  void put(const Parts&... parts) {
    (add(parts), ...);
  }
  template <typename... Parts>
  void put_if(bool condition, const Parts&... parts) {
    if (condition) {
      put(parts...);
    }
  }
  template <typename Item>
  void put_joined(const std::vector<Item>& items, const char* separator) {
    for (const Item& item : items) {
      put(&item == items.data() ? "" : separator, item);
    }
  }
  void put_names(const ast::Names& names, const char* separator = ", ") {
    for (const std::string& name : names) {
      put(&name == names.data() ? "" : separator, quote_identifier(name));
    }
  }
  void put_column_list(const ast::Names& names) {
    put_if(!names.empty(), "(");
    put_names(names);
    put_if(!names.empty(), ")");
  }
  bool put_substitute(const void* part) {
    const auto found = substitutions_.find(part);
    if (found != substitutions_.end()) {
      put(found->second);
    }
    return found != substitutions_.end();
  }

  void add(const char* text) { out_ += text; }
  void add(const std::string& text) { out_ += text; }
  template <typename Item>
  void add(const std::vector<Item>& items) {
    put_joined(items, ", ");
  }
  template <typename Node>
  void add(const std::shared_ptr<const Node>& node) {
    if (node) {
      add(*node);
    }
  }
  template <typename... Nodes>
  void add(const std::variant<Nodes...>& variant) {
    std::visit([this](const auto& node) { this->add(node); }, variant);
  }

  void add(const ast::Expr& expr) { put_if(!put_substitute(&expr), expr.node); }
  void add(const ast::QualifiedName& name) {
    put_if(!name.schema.empty(), quote_identifier(name.schema), ".");
    put(quote_identifier(name.name));
  }
  void add(const ast::Literal& literal) {
    using Kind = ast::Literal::Kind;
    put(literal.kind == Kind::kNull      ? "NULL"
        : literal.kind == Kind::kBoolean ? (literal.integer != 0 ? "true" : "false")
        : literal.kind == Kind::kInteger ? std::to_string(literal.integer)
        : literal.kind == Kind::kDecimal ? literal.text
                                         : types::quote_literal(literal.text));
  }
  void add(const ast::ColumnRef& column) {
    if (column_name_ != nullptr && !column.star) {
      put(quote_identifier((*column_name_)(column.path.back())));
      return;
    }
    put_names(column.path, ".");
    put_if(column.star, column.path.empty() ? "*" : ".*");
  }
  void add(const ast::Parameter& parameter) { put("$", std::to_string(parameter.number)); }
  void add(const ast::Operator& op) {
    put("(", op.left, op.left ? " " : "", op.name, " ", op.right, ")");
  }
  void add(const ast::ArrayComparison& op) {
    put("(", op.left, " ", op.name, op.all ? " ALL (" : " ANY (", op.array, "))");
  }
  void add(const ast::Logical& logical) {
    put(logical.kind == ast::Logical::Kind::kNot ? "(NOT " : "(");
    put_joined(logical.arguments, logical.kind == ast::Logical::Kind::kAnd ? " AND " : " OR ");
    put(")");
  }
  void add(const ast::IsTest& test) {
    put("(", test.argument, test.negated ? " IS NOT " : " IS ",
        word(test.kind, {"NULL", "TRUE", "FALSE", "UNKNOWN"}), ")");
  }
  void add(const ast::IsDistinct& test) {
    put("(", test.left, test.negated ? " IS NOT" : " IS", " DISTINCT FROM ", test.right, ")");
  }
  void add(const ast::InList& in) {
    put_if(!put_substitute(&in.items), "(", in.left, in.negated ? " NOT IN (" : " IN (", in.items,
           "))");
  }
  void add(const ast::Between& between) {
    put_if(!put_substitute(&between.argument), "(", between.argument, between.negated ? " NOT" : "",
           " BETWEEN ", between.symmetric ? "SYMMETRIC " : "", between.low, " AND ", between.high,
           ")");
  }
  void add(const ast::FunctionCall& call) {
    if (const auto name = enums_ != nullptr ? enums_->function(call.name.name) : std::nullopt) {
      put(overload_mark(enums_->overload(call.name.name)), *name);
    } else if (!put_substitute(&call.arguments)) {
      put_if(enums_ != nullptr, overload_mark(call.name.overload));
      put(call.name);
    }
    put("(", call.star ? "*" : "", call.distinct ? "DISTINCT " : "");
    const std::size_t positional = call.arguments.size() - call.argument_names.size();
    for (std::size_t i = 0; i < call.arguments.size(); ++i) {
      put_if(i > 0, ", ");
      put_if(call.variadic && i + 1 == call.arguments.size(), "VARIADIC ");
      if (i >= positional) {
        put(quote_identifier(call.argument_names[i - positional]), " => ");
      }
      const auto type = enums_ != nullptr && enums_->argument_type ? enums_->argument_type(call, i)
                                                                   : std::nullopt;
      type ? put("(", call.arguments[i], ")::", *type) : put(call.arguments[i]);
    }
    put_if(!call.order_by.empty(), call.within_group ? ") WITHIN GROUP (" : " ", "ORDER BY ",
           call.order_by);
    put(")");
    put_if(call.filter != nullptr, " FILTER (WHERE ", call.filter, ")");
    if (call.over) {
      put(" OVER ");
      put_if(call.over->name.empty(), call.over);
      put_if(!call.over->name.empty(), quote_identifier(call.over->name));
    }
  }
  void add(const ast::SpecialCall& call) {
    put(word(call.kind, {"COALESCE", "NULLIF", "GREATEST", "LEAST", "GROUPING"}), "(",
        call.arguments, ")");
  }
  void add(const ast::SessionValue& value) {
    put(absl::AsciiStrToUpper(value.keyword));
    put_if(value.precision >= 0, "(", std::to_string(value.precision), ")");
  }
  void add(const ast::Cast& cast) {
    const auto* literal = cast.argument->as<ast::Literal>();
    const bool is_string = literal != nullptr && literal->kind == ast::Literal::Kind::kString;
    if (is_string && relation_name_ != nullptr && cast.type.name.name == "regclass" &&
        !cast.type.is_array) {
      put(types::quote_literal((*relation_name_)(literal->text)));
    } else if (const auto labels = enums_ != nullptr ? enums_->labels(cast) : std::nullopt) {
      put(types::quote_literal(*labels));
    } else if (is_string) {
      put(cast.argument);
    } else {
      put("(", cast.argument, ")");
    }
    put("::", cast.type);
  }
  void add(const ast::TypeName& type) {
    if (const auto name = enums_ != nullptr ? enums_->type(type.name.name) : std::nullopt) {
      put(*name, type.is_array ? "[]" : "");
    } else if (!put_substitute(&type)) {
      put(type_text(type));
    }
  }
  void add(const ast::Collate& collate) {
    put("(", collate.argument, " COLLATE ", quote_identifier(collate.collation), ")");
  }
  void add(const ast::Case& expr) {
    put("CASE", expr.argument ? " " : "", expr.argument);
    for (const ast::Case::When& when : expr.whens) {
      put(" WHEN ", when.condition, " THEN ", when.result);
    }
    put(expr.otherwise ? " ELSE " : "", expr.otherwise, " END");
  }
  void add(const ast::Subquery& subquery) {
    const bool scalar = subquery.kind == ast::Subquery::Kind::kScalar;
    put_if(!scalar, "(");
    put_if(subquery.left != nullptr, subquery.left, " ", subquery.comparison, " ");
    put(word(subquery.kind, {"", "EXISTS ", "ANY ", "ALL ", "ARRAY"}), "(", subquery.query, ")");
    put_if(!scalar, ")");
  }
  void add(const ast::ArrayConstructor& array) { put("ARRAY[", array.elements, "]"); }
  void add(const ast::RowConstructor& row) { put("ROW(", row.fields, ")"); }
  void add(const ast::Subscript& subscript) {
    const bool bare =
        !subscript.after_parentheses || subscript.argument->as<ast::ColumnRef>() != nullptr;
    put(bare ? "" : "(", subscript.argument, bare ? "[" : ")[", subscript.lower,
        subscript.slice ? ":" : "", subscript.upper, "]");
  }
  void add(const ast::FieldSelection& field) {
    put("(", field.argument, ").");
    put_if(!put_substitute(&field.name), field.name.empty() ? "*" : quote_identifier(field.name));
  }
  void add(const ast::Default& /*keyword*/) { put("DEFAULT"); }
  void add(const ast::GroupingSet& set) {
    put(word(set.kind, {"(", "ROLLUP(", "CUBE(", "GROUPING SETS ("}));
    put_grouping_items(set.items);
    put(")");
  }
  // Here `(a, b)` is a list of keys, which ROW(a, b) would not be.
  void put_grouping_items(const ast::ExprList& items) {
    for (const ast::ExprPtr& item : items) {
      put_if(&item != items.data(), ", ");
      if (const auto* row = item->as<ast::RowConstructor>()) {
        put("(", row->fields, ")");
      } else {
        put(item);
      }
    }
  }

  void add(const ast::SortKey& key) {
    put(key.expr, key.descending ? " DESC" : "");
    put_if(key.nulls_first != key.descending, key.nulls_first ? " NULLS FIRST" : " NULLS LAST");
  }
  void add(const ast::FrameBound& bound) {
    put(bound.distance, word(bound.kind, {"UNBOUNDED PRECEDING", " PRECEDING", "CURRENT ROW",
                                          " FOLLOWING", "UNBOUNDED FOLLOWING"}));
  }
  void add(const ast::Window& window) {
    put("(", window.base.empty() ? "" : quote_identifier(window.base));
    const auto space = [&] { return out_.back() == '(' ? "" : " "; };
    put_if(!window.partition_by.empty(), space(), "PARTITION BY ", window.partition_by);
    put_if(!window.order_by.empty(), space(), "ORDER BY ", window.order_by);
    if (const auto& frame = window.frame) {
      put(space(), word(frame->unit, {"RANGE", "ROWS", "GROUPS"}), " BETWEEN ", frame->start,
          " AND ", frame->end,
          word(frame->exclusion, {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"}));
    }
    put(")");
  }

  void add(const ast::FromTable& table) { put_if(!put_substitute(&table.name), table.name); }
  void add(const ast::FromSubquery& subquery) {
    put(subquery.lateral ? "LATERAL (" : "(", subquery.query, ")");
  }
  void add(const ast::FromFunctions& functions) {
    const bool several = functions.calls.size() > 1;
    put(several ? "ROWS FROM (" : "", functions.calls, several ? ")" : "",
        functions.with_ordinality ? " WITH ORDINALITY" : "");
  }
  void add(const ast::Join& join) {
    const bool natural = join.natural && !substitutions_.contains(&join.natural);
    const bool cross = !join.natural && !join.condition && join.using_columns.empty();
    put("(", join.left, natural ? " NATURAL" : "",
        cross ? " CROSS" : word(join.kind, {"", " LEFT", " RIGHT", " FULL"}), " JOIN ", join.right);
    put_substitute(&join.natural);
    put_if(!join.using_columns.empty(), " USING ");
    put_column_list(join.using_columns);
    put(join.condition ? " ON " : "", join.condition, ")");
  }
  void add(const ast::FromItem& item) {
    put(item.node);
    const ast::Alias& alias = item.alias;
    put_if(!alias.column_types.empty(), " AS");
    const bool is_replaced = put_substitute(&alias.columns);
    put_if(!is_replaced && !alias.name.empty(), " ", quote_identifier(alias.name));
    if (alias.column_types.empty()) {
      if (!is_replaced) {
        put_column_list(alias.columns);
      }
      return;
    }
    for (std::size_t i = 0; i < alias.columns.size(); ++i) {
      put(i == 0 ? "(" : ", ", quote_identifier(alias.columns[i]), " ", alias.column_types[i]);
    }
    put(")");
  }
  void add(const ast::Target& target) {
    put(target.expr);
    if (!put_substitute(&target.alias) && !target.alias.empty()) {
      put(" AS ", quote_identifier(target.alias));
    }
  }
  void add(const ast::Select& select) {
    put("SELECT ", select.distinct ? "DISTINCT " : "");
    put_if(!select.distinct_on.empty(), "ON (", select.distinct_on, ") ");
    put(select.targets);
    put_if(!select.from.empty(), " FROM ", select.from);
    put(select.where ? " WHERE " : "", select.where, select.group_by.empty() ? "" : " GROUP BY ");
    put(select.distinct_groupings ? "DISTINCT " : "");
    put_grouping_items(select.group_by);
    put(select.having ? " HAVING " : "", select.having);
    for (const ast::Window& window : select.windows) {
      put(&window == select.windows.data() ? " WINDOW " : ", ", quote_identifier(window.name),
          " AS ", window);
    }
  }
  void add(const ast::Values& values) {
    for (const ast::ExprList& row : values.rows) {
      put(&row == values.rows.data() ? "VALUES (" : ", (", row, ")");
    }
  }
  void add(const ast::SetOperation& operation) {
    put("(", operation.left, ") ", word(operation.kind, {"UNION", "INTERSECT", "EXCEPT"}),
        operation.all ? " ALL (" : " (", operation.right, ")");
  }
  void add(const ast::CommonTable& table) {
    put(quote_identifier(table.name));
    put_column_list(table.columns);
    put(" AS ", word(table.materialize, {"(", "MATERIALIZED (", "NOT MATERIALIZED ("}), table.query,
        ")");
  }
  void add(const ast::RowLocking& locking) {
    put(" FOR ", word(locking.strength, {"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"}));
    put_if(!locking.tables.empty(), " OF ", locking.tables);
    put(word(locking.wait, {"", " SKIP LOCKED", " NOWAIT"}));
  }
  void add(const ast::Query& query) {
    put_if(!query.with.empty(), query.recursive ? "WITH RECURSIVE " : "WITH ", query.with, " ");
    if (const auto* select = query.as<ast::Select>()) {
      put(*select);
    } else if (const auto* values = query.as<ast::Values>()) {
      put(*values);
    } else if (const auto* operation = query.as<ast::SetOperation>()) {
      put(*operation);
    } else {
      throw unsupported("storing INSERT, UPDATE or DELETE in a definition");
    }
    put_if(!query.order_by.empty(), " ORDER BY ", query.order_by);
    put(query.offset ? " OFFSET " : "", query.offset);
    if (query.with_ties) {
      put(" FETCH FIRST (", query.limit, ") ROWS WITH TIES");
    } else {
      put(query.limit ? " LIMIT " : "", query.limit);
    }
    put_joined(query.locking, "");
  }

  const Substitutions& substitutions_;
  const Rename* column_name_;
  const Rename* relation_name_;
  const EnumNames* enums_;
  std::string out_;
};

}  // namespace

std::string to_sql(const ast::Expr& expr, const Substitutions& substitutions) {
  return Printer(substitutions).print(expr);
}

std::string to_sql(const ast::Query& query, const Substitutions& substitutions) {
  return Printer(substitutions).print(query);
}

std::string to_sql(const ast::Expr& expr, const Rename& column_name) {
  return Printer({}, &column_name).print(expr);
}

std::string to_sql_with_relation_names(const ast::Expr& expr, const Rename& relation_name,
                                       const EnumNames& enums) {
  return Printer({}, nullptr, &relation_name, &enums).print(expr);
}

std::string to_sql_with_relation_names(const ast::Query& query, const Rename& relation_name,
                                       const EnumNames& enums) {
  return Printer({}, nullptr, &relation_name, &enums).print(query);
}

}  // namespace baton::sql
