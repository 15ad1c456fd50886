#include "sql/bind/from.h"

#include <algorithm>

#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/field_uses.h"
#include "sql/bind/inlining.h"
#include "sql/bind/join.h"
#include "sql/bind/json_records.h"
#include "sql/bind/names.h"
#include "sql/bind/past_rows.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/row_security.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bind/targets.h"
#include "sql/bound/walk.h"
#include "sql/parse/parse.h"
#include "types/absent.h"
#include "types/io.h"

namespace baton::sql::binding {
namespace {

using EntryKind = RangeEntry::Kind;

constexpr Clause kFromFunction{.name = "functions in FROM", .sets = true, .sets_are_tables = true};

bound::LockTarget lock_target(ColumnId row, RowLock lock) {
  using Strength = ast::RowLocking::Strength;
  using Wait = ast::RowLocking::Wait;
  return {row,
          lock.strength == Strength::kKeyShare      ? txn::LockMode::kKeyShare
          : lock.strength == Strength::kShare       ? txn::LockMode::kShare
          : lock.strength == Strength::kNoKeyUpdate ? txn::LockMode::kNoKeyUpdate
                                                    : txn::LockMode::kUpdate,
          lock.wait == Wait::kSkipLocked ? txn::WaitPolicy::kSkipLocked
          : lock.wait == Wait::kNoWait   ? txn::WaitPolicy::kNoWait
                                         : txn::WaitPolicy::kWait};
}

// A stored view names the table with its schema, and keeps the name that its columns go by.
void record_table(Scope& scope, const ast::FromItem& item, const RangeEntry& entry) {
  Recording& recording = *scope.binder.recording;
  const catalog::Table& table = *entry.table;
  const Renaming& renaming = recording.renaming;
  const bool renamed = renaming.relation == table.oid && !renaming.column;
  recording.uses[table.oid];
  recording.in_from.insert(table.oid);
  const ast::QualifiedName& name = std::get<ast::FromTable>(item.node).name;
  recording.substitutions[&name] =
      fmt::format("{}{}.{}{}", name.only ? "ONLY " : "",
                  types::quote_identifier(renaming.schema == table.schema
                                              ? renaming.name
                                              : scope.binder.catalog.schema_name(table.schema)),
                  types::quote_identifier(renamed ? renaming.name : table.name),
                  renamed && !entry.aliased ? " " + types::quote_identifier(table.name) : "");
  // Column aliases go by position, so dropping one of these would move the rest.
  for (std::size_t i = 0; i < item.alias.columns.size(); ++i) {
    record_use(scope, entry.columns[i]);
  }
}

void refuse_absent_system_table(const Binder& binder, const ast::QualifiedName& name) {
  const bool may_be_system =
      name.name.starts_with("pg_") && (name.schema.empty() || name.schema == "pg_catalog");
  if ((name.schema == "information_schema" ||
       (may_be_system && types::is_absent_system_table(name.name))) &&
      !binder.catalog.find_relation(name.schema, name.name, binder.search_path)) {
    throw unsupported(fmt::format("system table {}", name.name));
  }
}

// Marks the top of each run of operators in a view that can turn rows away.
RelPtr hide_rows(const RelPtr& rel, bool is_covered = false) {
  const auto* filter = rel->as<bound::Filter>();
  if (filter != nullptr && filter->hides_rows) {
    return rel;  // Another view's.
  }
  const auto* operation = rel->as<bound::SetOperation>();
  const auto* sets = rel->as<bound::ExpandSets>();  // An empty set takes its row away.
  const bool selects = filter != nullptr || rel->as<bound::Join>() != nullptr ||
                       (sets != nullptr && !usage_of(*sets->input).defined.empty());
  RelPtr result = map_inputs(rel, [&](const RelPtr& input) { return hide_rows(input, selects); });
  if (selects ? is_covered : operation == nullptr || operation->kind == bound::SetKind::kUnion) {
    return result;
  }
  return make_rel(filter != nullptr
                      ? bound::Filter{result->as<bound::Filter>()->input, filter->condition, true}
                      : bound::Filter{result, nullptr, true});
}

class FromBinder {
 public:
  FromBinder(Scope& scope, const Locking& locking)
      : scope_(scope), binder_(scope.binder), locking_(locking) {}

  // The item's entry is the scope's last.
  RelPtr bind(const ast::FromItem& item) {
    return std::visit([&](const auto& node) { return bind_item(node, item); }, item.node);
  }

  void check_locks() const {
    for (const ast::RowLocking& clause : locking_.clauses) {
      for (const ast::QualifiedName& name : clause.tables) {
        located(name.offset, [&] { check_lockable(name, lock_name(clause.strength)); });
      }
    }
    for (const RangeEntry& entry : scope_.entries) {
      if (entry.locked && entry.nullable) {
        throw SqlError(sqlstate::kFeatureNotSupported,
                       "{} cannot be applied to the nullable side of an outer join",
                       lock_name(lock_for(entry.name)->strength));
      }
    }
  }

 private:
  void check_lockable(const ast::QualifiedName& name, std::string_view lock) const {
    if (!name.schema.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "{} must specify unqualified relation names", lock);
    }
    const auto entry = std::ranges::find(scope_.entries, name.name, &RangeEntry::name);
    if (entry == scope_.entries.end()) {
      throw SqlError(sqlstate::kUndefinedTable,
                     "relation \"{}\" in {} clause not found in FROM clause", name.name, lock);
    }
    if (!entry->locked) {
      throw SqlError(sqlstate::kFeatureNotSupported, "{} cannot be applied to {}", lock,
                     entry->kind == EntryKind::kJoin       ? "a join"
                     : entry->kind == EntryKind::kFunction ? "a function"
                                                           : "a WITH query");
    }
  }

  // The strongest lock that any clause asks for.
  std::optional<RowLock> lock_for(std::string_view name) const {
    std::optional<RowLock> lock = locking_.inherited;
    for (const ast::RowLocking& clause : locking_.clauses) {
      if (clause.tables.empty() ||
          std::ranges::count(clause.tables, name, &ast::QualifiedName::name) > 0) {
        const RowLock other = lock.value_or(RowLock{clause.strength, clause.wait});
        lock = {std::max(other.strength, clause.strength), std::max(other.wait, clause.wait)};
      }
    }
    return lock;
  }

  RangeEntry& add_entry(EntryKind kind, std::string_view name,
                        const std::vector<NamedValue>& columns, const ast::Alias& alias) {
    RangeEntry entry{.kind = kind, .name = alias.name.empty() ? name : alias.name, .aliased = true};
    for (const NamedValue& column : columns) {
      entry.columns.push_back({.name = column.name,
                               .id = column.expr->as<bound::ColumnRef>()->id,
                               .origin = column.origin});
    }
    rename_columns(entry.columns, alias.columns, "table", entry.name);
    return scope_.add_entry(std::move(entry));
  }

  RelPtr bind_item(const ast::FromTable& syntax, const ast::FromItem& item) {
    const ast::QualifiedName& name = syntax.name;
    return located(name.offset, [&] {
      const CommonTable* common =
          name.schema.empty() ? find_common_table(scope_, name.name) : nullptr;
      if (syntax.sampled_percent &&
          (common || resolve_table(binder_, name).kind != catalog::TableKind::kTable)) {
        throw SqlError(sqlstate::kFeatureNotSupported,
                       "TABLESAMPLE clause can only be applied to tables and materialized views");
      }
      if (common != nullptr) {
        return read_common_table(*common, item.alias);
      }
      const catalog::Table* transition = binder_.variables != nullptr && name.schema.empty()
                                             ? binder_.variables->find_table(name.name)
                                             : nullptr;
      RelPtr rel =
          read_relation(transition != nullptr ? *transition : resolve_table(binder_, name), item);
      if (transition != nullptr) {  // Reading it takes no privilege.
        binder_.statement.needs.pop_back();
        std::ranges::for_each(scope_.entries.back().columns,
                              [](ScopeColumn& each) { each.need.reset(); });
      }
      return rel;
    });
  }

  RelPtr read_common_table(const CommonTable& table, const ast::Alias& alias) {
    if (!table.returns_rows) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "WITH query \"{}\" does not have a RETURNING clause", table.syntax->name);
    }
    const std::vector<NamedValue> columns = copy_columns(binder_, table.columns);
    add_entry(EntryKind::kCommonTable, table.syntax->name, columns, alias);
    return make_rel(bound::CteScan{table.id, ids_of(columns)});
  }

  RelPtr read_relation(const catalog::Table& table, const ast::FromItem& item) {
    const ast::Alias& alias = item.alias;
    const std::optional<RowLock> lock = lock_for(alias.name.empty() ? table.name : alias.name);
    RelPtr rel = table.kind == catalog::TableKind::kView
                     ? read_view(table, alias.name, lock)
                     : read_table(table, std::get<ast::FromTable>(item.node), alias.name, lock);
    RangeEntry& entry = scope_.entries.back();
    entry.locked = lock.has_value();
    if (lock) {
      binder_.need(table, catalog::kUpdate);
    }
    rename_columns(entry.columns, alias.columns, "table", entry.name);
    if (binder_.recording != nullptr) {
      record_table(scope_, item, entry);
    }
    return rel;
  }

  ExprPtr bind_sample(const ast::FromTable& syntax, ColumnId row) {
    if (binder_.recording != nullptr) {
      throw unsupported("TABLESAMPLE in a view");
    }
    const Override hidden(scope_.first_visible, scope_.entries.size());
    ExprList args{binder_.reference(row)};
    binder_.statement.hashes_rows = true;
    // As a subquery, it is drawn once for each sample in each run.
    static const ast::ExprPtr any_seed = parse_expression("(SELECT pg_catalog.random())");
    for (const ast::ExprPtr& each :
         {syntax.sampled_percent, syntax.seed ? syntax.seed : any_seed}) {
      args.push_back(coerce_argument(binder_,
                                     bind_in_clause(scope_, *each, {.name = "TABLESAMPLE"}),
                                     TypeId::kFloat8, "TABLESAMPLE"));
    }
    return make_expr(bound::Call{&syntax_functions().is_sampled}, TypeId::kBool, std::move(args));
  }

  RelPtr read_table(const catalog::Table& table, const ast::FromTable& syntax,
                    const std::string& alias, std::optional<RowLock> lock) {
    bound::Scan scan = make_scan(binder_, table, alias);
    scan.only = syntax.name.only;
    const ExprPtr sample = syntax.sampled_percent ? bind_sample(syntax, scan.row) : nullptr;
    scope_.add_table(table, alias, scan.columns).row = {.name = "tableoid", .id = scan.row};
    binder_.statement.needs.back().only_for_columns = false;
    if (!table.is_populated) {
      binder_.unpopulated = &table;
    }
    if (lock) {
      if (!table.is_base_table()) {
        throw SqlError(sqlstate::kWrongObjectType, "cannot lock rows in relation \"{}\"",
                       table.name);
      }
      scope_.locks.push_back(lock_target(scan.row, *lock));
    }
    // What is only being stored does not run.
    return filtered(binder_.recording != nullptr ? make_rel(scan)
                                                 : allowed_rows(binder_, scan, lock ? "rw" : "r"),
                    sample);
  }

  RelPtr read_view(const catalog::Table& view, std::string_view alias,
                   std::optional<RowLock> lock) {
    binder_.need(view, catalog::kSelect);
    const BoundQuery query = binder_.in_stored_text([&] {
      const Override inside(binder_.inside_view, view.oid);
      const ast::Query& syntax = *binder_.view_queries.emplace_back(parse_query(view.view_sql));
      return separate_columns(binder_, bind_query(binder_, nullptr, syntax, {.lock = lock}));
    });
    // Others may alter the tables of a temporary view.
    const auto has_type = [&](const NamedValue& read, const catalog::Column& column) {
      return !view.is_temporary() || read.expr->type.id == column.type.id;
    };
    if (!std::ranges::equal(query.columns, view.columns, has_type)) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "the query of view \"{}\" no longer matches its columns", view.name);
    }
    scope_.add_table(view, alias, ids_of(query.columns));
    return hide_rows(query.rel);
  }

  RelPtr bind_item(const ast::FromSubquery& subquery, const ast::FromItem& item) {
    const std::optional<RowLock> lock = lock_for(item.alias.name);
    BoundQuery query;
    {
      const Override visible(scope_.first_visible,
                             subquery.lateral ? std::size_t{0} : scope_.entries.size());
      query =
          separate_columns(binder_, bind_query(binder_, &scope_, *subquery.query, {.lock = lock}));
    }
    add_entry(EntryKind::kSubquery, {}, query.columns, item.alias).locked = lock.has_value();
    return query.rel;
  }

  // Adds the call and its columns. A column of no name of its own gets `name`. Returns the type of
  // its rows, or none if it gives single values.
  TypeId add_call(const ast::Expr& syntax, std::string_view name, bound::ExpandSets& expand,
                  std::vector<NamedValue>& columns) {
    ExprPtr value = settle_type(binder_, bind_in_clause(scope_, syntax, kFromFunction));
    const std::vector<PendingSet> sets = std::exchange(scope_.sets, {});
    const auto* call = syntax.as<ast::FunctionCall>();
    if (sets.size() > 1 || (sets.size() == 1 && sets.front().syntax != call)) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "set-returning functions must appear at top level of FROM")
          .at(syntax.offset);
    }
    const std::vector<RecordField>* shape = binder_.fields_of(value->type);
    const bool is_users = call != nullptr && scope_.last_call.first == call;
    if (is_users && shape == nullptr && value->type.id == TypeId::kRecord) {
      throw SqlError(sqlstate::kSyntaxError,
                     "a column definition list is required for functions returning \"record\"");
    }
    if (!sets.empty() && sets.front().call.columns.empty()) {  // Rows of a type with no fields.
      expand.calls.push_back(sets.front().call);
      return value->type.id;
    }
    std::vector<RecordField> fields = !sets.empty()      ? sets.front().columns
                                      : shape != nullptr ? *shape
                                                         : std::vector<RecordField>();
    // unnest() of an array of rows gives each as one value, which FROM takes apart.
    const bool spreads = fields.empty() && types::is_row_type(value->type.id);
    const TypeId row_type = shape != nullptr ? value->type.id : TypeId::kInvalid;
    if (fields.empty()) {
      fields = {{is_users && !scope_.last_call.second.empty() ? scope_.last_call.second : name,
                 value->type}};
    } else if (sets.empty() && fields.size() == 1) {
      value = record_fields(binder_, value).front().expr;
    }
    bound::SetCall& set =
        expand.calls.emplace_back(sets.empty() ? bound::SetCall{value} : sets.front().call);
    for (std::size_t i = 0; i < fields.size(); ++i) {
      if (sets.empty()) {
        set.columns.push_back(binder_.new_column(fields[i].type, fields[i].name));
      }
      columns.push_back({fields[i].name, binder_.reference(set.columns[i])});
    }
    if (spreads) {
      const ExprPtr whole = columns.back().expr;
      columns.pop_back();
      std::ranges::move(record_fields(binder_, whole), std::back_inserter(columns));
    }
    return row_type;
  }

  // A record does not say whether its NULL is an outer join's, which any domain can have.
  ExprPtr as_listed(const ExprPtr& value, Type type) {
    const ExprPtr checked = coerce(binder_, value, type, CastContext::kAssignment);
    return type.has_domain() ? if_else(is_null(value), null_constant(type), checked) : checked;
  }

  // unnest(a, b) stands for ROWS FROM (unnest(a), unnest(b)).
  static ast::ExprList split_unnest(const ast::ExprList& calls) {
    ast::ExprList result;
    for (const ast::ExprPtr& expr : calls) {
      const auto* call = expr->as<ast::FunctionCall>();
      if (call == nullptr || call->name.name != "unnest" || call->arguments.size() < 2) {
        result.push_back(expr);
        continue;
      }
      for (const ast::ExprPtr& array : call->arguments) {
        ast::FunctionCall single = *call;
        single.arguments = {array};
        single.argument_names.resize(std::min<std::size_t>(single.argument_names.size(), 1));
        result.push_back(ast::make_expr(std::move(single), expr->offset));
      }
    }
    return result;
  }

  RelPtr bind_item(const ast::FromFunctions& functions, const ast::FromItem& item) {
    const auto* first = functions.calls.front()->as<ast::FunctionCall>();
    if (const std::optional<BoundQuery> past = bind_past_rows(scope_, functions, item.alias)) {
      auto& entry = add_entry(EntryKind::kFunction, first->name.name, past->columns, item.alias);
      const catalog::Table& table = *past->rel->as<bound::ExpandSets>()->past_of;
      // Today's table takes its own privileges, on top of those that the snapshot's does.
      const std::size_t need = binder_.need(table, catalog::kSelect);
      for (std::size_t next = 0; const catalog::ColumnPosition position : table.live_columns()) {
        entry.columns[next].need = need;
        entry.columns[next++].position = position;
      }
      entry.row_type = types::row_type_of(table.oid);
      entry.may_not_fit_row_type = true;
      return past->rel;
    }
    std::vector<Type> listed;  // The function is told neither their modifiers nor their domains.
    if (!item.alias.column_types.empty() && first != nullptr && functions.calls.size() == 1 &&
        !find_routines(first->name, binder_.catalog, binder_.search_path).empty()) {
      scope_.listed_for = first;
      scope_.listed_columns.clear();
      for (const ast::TypeName& type : item.alias.column_types) {
        scope_.listed_columns.push_back({item.alias.columns[scope_.listed_columns.size()],
                                         listed.emplace_back(bind_type(binder_, type)).id});
      }
    } else if (!item.alias.column_types.empty()) {
      const BoundQuery rows = bind_json_records(scope_, functions, item.alias);
      add_entry(EntryKind::kFunction, name_of(*functions.calls.front()), rows.columns, item.alias);
      return rows.rel;
    }
    const ast::ExprList calls = split_unnest(functions.calls);
    const bool alias_names_column = calls.size() == 1 && !item.alias.name.empty();
    bound::ExpandSets expand{.input = one_empty_row(), .is_in_from = true};
    std::vector<NamedValue> columns;
    TypeId row_type = TypeId::kInvalid;
    for (const ast::ExprPtr& call : calls) {
      row_type = add_call(
          *call,
          alias_names_column ? item.alias.name : binder_.statement.arena.copy(name_of(*call)),
          expand, columns);
      // Aliases go by position. A lone call's other columns are noted as they are used.
      const bool is_alone = calls.size() == 1 && !functions.with_ordinality;
      record_field_uses(binder_, row_type, 0, is_alone ? item.alias.columns.size() : SIZE_MAX);
    }
    ColumnMaker maker(binder_);
    for (std::size_t i = 0; i < columns.size(); ++i) {
      ExprPtr& value = columns[i].expr;
      value = maker.reference_for(i < listed.size() ? as_listed(value, listed[i]) : value,
                                  columns[i].name);
    }
    if (functions.with_ordinality) {
      expand.ordinality = binder_.new_column(TypeId::kInt8, "ordinality");
      columns.push_back({"ordinality", binder_.reference(*expand.ordinality)});
    }
    const RelPtr body = calls.size() == 1 && !functions.with_ordinality && listed.empty()
                            ? inline_rows(binder_, expand.calls[0])
                            : nullptr;
    RelPtr rel = maker.compute(body ? hide_rows(body) : make_rel(std::move(expand)));
    RangeEntry& entry =
        add_entry(EntryKind::kFunction, name_of(*functions.calls.front()), columns, item.alias);
    entry.scalar = columns.size() == 1 && row_type == TypeId::kInvalid;
    if (calls.size() == 1 && !functions.with_ordinality && types::is_row_type(row_type)) {
      entry.row_type = row_type;
      entry.aliased_columns = item.alias.columns.size();
    }
    if (binder_.recording != nullptr) {
      record_names(functions, item.alias, entry);
    }
    return rel;
  }

  // Stored text calls a user's function by its OID, so the names that it gave must be spelled out.
  void record_names(const ast::FromFunctions& functions, const ast::Alias& alias,
                    const RangeEntry& entry) {
    const bool calls_routine = std::ranges::any_of(functions.calls, [&](const ast::ExprPtr& expr) {
      const auto* call = expr->as<ast::FunctionCall>();
      return call != nullptr &&
             !find_routines(call->name, binder_.catalog, binder_.search_path).empty();
    });
    if (!calls_routine) {
      return;
    }
    std::string& text = binder_.recording->substitutions[&alias.columns];
    text = " " + types::quote_identifier(entry.name);
    const std::size_t named = functions.calls.size() > 1   ? entry.columns.size()
                              : alias.column_types.empty() ? alias.columns.size()
                                                           : 0;
    if (named != 0) {
      for (const ScopeColumn& column : std::span(entry.columns).first(named)) {
        text +=
            (&column == entry.columns.data() ? "(" : ", ") + types::quote_identifier(column.name);
      }
      text += ")";
    }
  }

  RelPtr bind_item(const ast::Join& join, const ast::FromItem& item) {
    const Binder::Nesting nesting = binder_.enter_query();
    return bind_join(scope_, join, item.alias,
                     [this](const ast::FromItem& side) { return bind(side); });
  }

  Scope& scope_;
  Binder& binder_;
  const Locking& locking_;
};

}  // namespace

RelPtr bind_from(Scope& scope, RelPtr input, const std::vector<ast::FromPtr>& items,
                 const Locking& locking) {
  const Override in_from(scope.clause, Clause{.name = "FROM clause of their own query level"});
  FromBinder from(scope, locking);
  for (const ast::FromPtr& item : items) {
    RelPtr rel = from.bind(*item);
    input = input ? make_rel(bound::Join{bound::JoinKind::kInner, std::move(input), std::move(rel)})
                  : std::move(rel);
  }
  from.check_locks();
  return input ? input : one_empty_row();
}

const catalog::Table& resolve_table(Binder& binder, const ast::QualifiedName& name) {
  return located(name.offset, [&]() -> const catalog::Table& {
    refuse_absent_system_table(binder, name);
    const catalog::Table& table =
        binder.catalog.resolve_table(name.schema, name.name, binder.search_path);
    if (table.is_type()) {
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is a type", table.name);
    }
    return table;
  });
}

bound::Scan make_scan(Binder& binder, const catalog::Table& table, const std::string& alias) {
  return {&table, alias.empty() ? table.name : alias, new_table_columns(binder, table),
          binder.new_column(TypeId::kBytea)};
}

std::string_view lock_name(ast::RowLocking::Strength strength) {
  using Strength = ast::RowLocking::Strength;
  return strength == Strength::kKeyShare      ? "FOR KEY SHARE"
         : strength == Strength::kShare       ? "FOR SHARE"
         : strength == Strength::kNoKeyUpdate ? "FOR NO KEY UPDATE"
                                              : "FOR UPDATE";
}

}  // namespace baton::sql::binding
