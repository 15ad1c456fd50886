// Whole statements, and those that act on the session.
#include "types/datetime/interval.h"
// After it, since PostgreSQL's macros break Abseil's headers.
#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

using ast::Statement;

ast::TransactionModes convert_modes(const List* list) {
  using Isolation = ast::TransactionModes::Isolation;
  ast::TransactionModes modes;
  for_each<DefElem>(list, [&](const DefElem& mode) {
    const std::string_view name = mode.defname;
    const std::string value = value_text(*mode.arg);
    if (name == "transaction_isolation") {
      modes.isolation = value == "serializable"      ? Isolation::kSerializable
                        : value == "repeatable read" ? Isolation::kRepeatableRead
                        : value == "read committed"  ? Isolation::kReadCommitted
                                                     : Isolation::kReadUncommitted;
    } else if (name == "transaction_read_only") {
      modes.read_only = value == "1";
    } else {
      modes.deferrable = value == "1";
    }
  });
  return modes;
}

ast::Transaction::Kind convert_transaction_kind(TransactionStmtKind kind) {
  using Kind = ast::Transaction::Kind;
  switch (kind) {
    case TRANS_STMT_BEGIN:
      return Kind::kBegin;
    case TRANS_STMT_START:
      return Kind::kStart;
    case TRANS_STMT_COMMIT:
      return Kind::kCommit;
    case TRANS_STMT_ROLLBACK:
      return Kind::kRollback;
    case TRANS_STMT_SAVEPOINT:
      return Kind::kSavepoint;
    case TRANS_STMT_RELEASE:
      return Kind::kRelease;
    case TRANS_STMT_ROLLBACK_TO:
      return Kind::kRollbackTo;
    default:
      throw unsupported("two-phase commit");
  }
}

Statement convert_transaction(const TransactionStmt& statement) {
  return {ast::Transaction{convert_transaction_kind(statement.kind),
                           convert_modes(statement.options), text(statement.savepoint_name),
                           statement.chain}};
}

std::string interval_text(const TypeCast& cast) {
  const types::Type type =
      types::with_modifiers(types::TypeId::kInterval, convert_type(*cast.typeName).modifiers);
  std::string text = "INTERVAL '";
  types::append_interval(types::parse_interval(value_text(*cast.arg), type.typmod), text);
  return text + "'";
}

Statement convert_set(const VariableSetStmt& set) {
  const std::string name = text(set.name);
  switch (set.kind) {
    case VAR_SET_VALUE:
    case VAR_SET_DEFAULT:
      return {ast::Set{name, map(set.args, value_text), set.is_local}};
    case VAR_SET_MULTI:
      if (name == "TRANSACTION SNAPSHOT") {
        return {ast::SetSnapshot{value_text(*nth(set.args, 0))}};
      }
      return {ast::SetTransaction{convert_modes(set.args), name != "TRANSACTION"}};
    case VAR_RESET:
    case VAR_RESET_ALL:
      return {ast::Reset{name}};
    default:
      throw unsupported("SET ... FROM CURRENT");
  }
}

ast::Execute convert_execute(const ExecuteStmt& execute) {
  return {execute.name, convert_exprs(execute.params, {})};
}

Statement convert_declare(const DeclareCursorStmt& declare) {
  const auto has = [&](int flag) { return (declare.options & flag) != 0; };
  if (has(CURSOR_OPT_SCROLL) && has(CURSOR_OPT_NO_SCROLL)) {
    throw SqlError(sqlstate::kInvalidCursorDefinition, "cannot specify both SCROLL and NO SCROLL");
  }
  return {ast::DeclareCursor{declare.portalname, has(CURSOR_OPT_BINARY), has(CURSOR_OPT_SCROLL),
                             has(CURSOR_OPT_HOLD), convert_query(declare.query, {})}};
}

Statement convert_fetch(const FetchStmt& fetch) {
  using Direction = ast::Fetch::Direction;
  return {
      ast::Fetch{.cursor = fetch.portalname,
                 .direction = fetch.direction == FETCH_FORWARD    ? Direction::kForward
                              : fetch.direction == FETCH_BACKWARD ? Direction::kBackward
                              : fetch.direction == FETCH_ABSOLUTE ? Direction::kAbsolute
                                                                  : Direction::kRelative,
                 .count = fetch.howMany == FETCH_ALL ? std::nullopt : std::optional(fetch.howMany),
                 .move = fetch.ismove}};
}

Statement convert_discard(const DiscardStmt& discard) {
  using Kind = ast::Discard::Kind;
  return {ast::Discard{discard.target == DISCARD_ALL         ? Kind::kAll
                       : discard.target == DISCARD_PLANS     ? Kind::kPlans
                       : discard.target == DISCARD_SEQUENCES ? Kind::kSequences
                                                             : Kind::kTemp}};
}

Statement convert_lock(const LockStmt& lock) {
  // PostgreSQL numbers the same eight modes from one.
  return {ast::Lock{
      map<RangeVar>(lock.relations, [](const RangeVar& table) { return convert_name(table); }),
      static_cast<ast::Lock::Mode>(lock.mode - 1), lock.nowait}};
}

Statement convert_vacuum(const VacuumStmt& vacuum) {
  const auto table = [](const VacuumRelation& item) {
    return ast::Vacuum::Table{convert_name(*item.relation), names(item.va_cols)};
  };
  return {ast::Vacuum{vacuum.is_vacuumcmd, convert_options(vacuum.options),
                      map<VacuumRelation>(vacuum.rels, table)}};
}

Statement convert_explain(const ExplainStmt& explain) {
  ast::Explain result{.options = convert_options(explain.options)};
  if (explain.query->type == T_ExecuteStmt) {
    result.subject = convert_execute(as<ExecuteStmt>(explain.query));
  } else {
    result.subject = convert_query(explain.query, {});
  }
  return {std::move(result)};
}

Statement convert_copy(const CopyStmt& copy) {
  if (copy.filename != nullptr) {
    throw unsupported("COPY with a file or program on the server")
        .with_hint("Use STDIN or STDOUT, or psql's \\copy.");
  }
  refuse_if(copy.whereClause, "COPY ... WHERE");
  ast::Copy result{.from = copy.is_from,
                   .columns = names(copy.attlist),
                   .options = convert_options(copy.options)};
  if (copy.relation != nullptr) {
    result.table = convert_name(*copy.relation);
  } else {
    result.query = convert_query(copy.query, {});
  }
  return {std::move(result)};
}

Statement convert_prepare(const PrepareStmt& prepare) {
  return {ast::Prepare{prepare.name, map<TypeName>(prepare.argtypes, convert_type),
                       convert_query(prepare.query, {})}};
}

Statement convert_procedure_call(const CallStmt& statement) {
  const ast::ExprPtr written = convert_expr(statement.funccall, {});
  ast::FunctionCall call = *written->as<ast::FunctionCall>();
  call.is_procedure = true;
  return {ast::Call{std::make_shared<const ast::Query>(ast::Query{
      .body = ast::Select{.targets = {{ast::make_expr(std::move(call), written->offset)}}}})}};
}

Statement convert_do(const DoStmt& statement) {
  ast::Do block;
  for (const ast::Option& option : convert_options(statement.args)) {
    refuse_if(option.name == "language" && option.value != "plpgsql", "DO in this language");
    block.body = option.name == "as" ? option.value.value_or("") : block.body;
  }
  return {std::move(block)};
}

bool is_query(const Node& node) {
  return node.type == T_InsertStmt || node.type == T_UpdateStmt || node.type == T_DeleteStmt ||
         node.type == T_MergeStmt ||
         (node.type == T_SelectStmt && as<SelectStmt>(&node).intoClause == nullptr);
}

}  // namespace

std::string value_text(const Node& value) {
  switch (value.type) {
    case T_A_Const:
      return value_text(as<A_Const>(&value).val.node);
    case T_Integer:
      return std::to_string(as<Integer>(&value).ival);
    case T_Float:
      return as<Float>(&value).fval;
    case T_Boolean:
      return as<Boolean>(&value).boolval ? "true" : "false";
    case T_String:
      return as<String>(&value).sval;
    case T_TypeCast:  // Only SET TIME ZONE INTERVAL has one.
      return interval_text(as<TypeCast>(&value));
    case T_A_Star:
      return "*";
    case T_TypeName:  // A bare word in WITH (name = word).
      return convert_type(as<TypeName>(&value)).name.name;
    default:
      throw unsupported("this kind of value in a setting or option");
  }
}

ast::Options convert_options(const List* list) {
  return map<DefElem>(list, [](const DefElem& element) {
    ast::Option option{.name = element.defname, .offset = element.location};
    if (element.defnamespace != nullptr) {
      option.name = fmt::format("{}.{}", element.defnamespace, element.defname);
    }
    if (element.arg != nullptr && element.arg->type == T_List) {
      option.list = map(&as<List>(element.arg), value_text);
    } else if (element.arg != nullptr) {
      option.value = value_text(*element.arg);
    }
    return option;
  });
}

std::optional<Statement> convert_statement(const Node& node) {
  if (is_query(node)) {
    return Statement{convert_query(&node, {})};
  }
  switch (node.type) {
    case T_TransactionStmt:
      return convert_transaction(as<TransactionStmt>(&node));
    case T_VariableSetStmt:
      return convert_set(as<VariableSetStmt>(&node));
    case T_ConstraintsSetStmt: {
      const auto& set = as<ConstraintsSetStmt>(&node);
      return Statement{ast::SetConstraints{
          map<RangeVar>(set.constraints, [](const RangeVar& name) { return convert_name(name); }),
          set.deferred}};
    }
    case T_VariableShowStmt:
      return Statement{ast::Show{as<VariableShowStmt>(&node).name}};
    case T_PrepareStmt:
      return convert_prepare(as<PrepareStmt>(&node));
    case T_ExecuteStmt:
      return Statement{convert_execute(as<ExecuteStmt>(&node))};
    case T_DeallocateStmt:
      return Statement{ast::Deallocate{text(as<DeallocateStmt>(&node).name)}};
    case T_DeclareCursorStmt:
      return convert_declare(as<DeclareCursorStmt>(&node));
    case T_FetchStmt:
      return convert_fetch(as<FetchStmt>(&node));
    case T_ClosePortalStmt:
      return Statement{ast::CloseCursor{text(as<ClosePortalStmt>(&node).portalname)}};
    case T_DiscardStmt:
      return convert_discard(as<DiscardStmt>(&node));
    case T_LockStmt:
      return convert_lock(as<LockStmt>(&node));
    case T_VacuumStmt:
      return convert_vacuum(as<VacuumStmt>(&node));
    case T_CheckPointStmt:
      return Statement{ast::Checkpoint{}};
    case T_ExplainStmt:
      return convert_explain(as<ExplainStmt>(&node));
    case T_ListenStmt:
      return Statement{ast::Listen{as<ListenStmt>(&node).conditionname}};
    case T_NotifyStmt:
      return Statement{
          ast::Notify{as<NotifyStmt>(&node).conditionname, text(as<NotifyStmt>(&node).payload)}};
    case T_UnlistenStmt:
      return Statement{ast::Unlisten{text(as<UnlistenStmt>(&node).conditionname)}};
    case T_CallStmt:
      return convert_procedure_call(as<CallStmt>(&node));
    case T_DoStmt:
      return convert_do(as<DoStmt>(&node));
    case T_CopyStmt:
      return convert_copy(as<CopyStmt>(&node));
    default:
      if (std::optional<ast::SubscriptionCommand> command = convert_subscription(node)) {
        return Statement{std::move(*command)};
      }
      if (std::optional<ast::AccessControl> control = convert_access_control(node)) {
        return Statement{std::move(*control)};
      }
      if (std::optional<ast::Ddl> ddl = convert_ddl(node)) {
        return Statement{std::move(*ddl)};
      }
      return std::nullopt;
  }
}

}  // namespace baton::sql::raw_tree
