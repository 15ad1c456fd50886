// Functions, procedures and triggers.
#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

// The bits of CreateTrigStmt::timing and ::events, which are those of pg_trigger.tgtype.
constexpr int kBeforeBit = 1 << 1;
constexpr int kInsertBit = 1 << 2;
constexpr int kDeleteBit = 1 << 3;
constexpr int kUpdateBit = 1 << 4;
constexpr int kTruncateBit = 1 << 5;
constexpr int kInsteadBit = 1 << 6;

std::optional<ast::RoutineKind> routine_kind(ObjectType type) {
  switch (type) {
    case OBJECT_FUNCTION:
      return ast::RoutineKind::kFunction;
    case OBJECT_PROCEDURE:
      return ast::RoutineKind::kProcedure;
    case OBJECT_AGGREGATE:
      return ast::RoutineKind::kAggregate;
    case OBJECT_ROUTINE:
      return ast::RoutineKind::kEither;
    default:
      return std::nullopt;
  }
}

ast::ParameterType convert_parameter_type(const TypeName& type) {
  if (type.pct_type) {
    return {.column = names(type.names)};
  }
  TypeName single = type;
  single.setof = false;
  return {convert_type(single)};
}

ast::CreateRoutine::Parameter convert_parameter(const FunctionParameter& parameter) {
  if (parameter.argType->setof) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition, "functions cannot accept set arguments");
  }
  return {text(parameter.name), convert_parameter_type(*parameter.argType),
          parameter.mode == FUNC_PARAM_DEFAULT ? 'i' : static_cast<char>(parameter.mode),
          convert_expr(parameter.defexpr, {})};
}

void add_routine_option(ast::RoutineOptions& options, const DefElem& option) {
  const auto set = [&](auto& field, auto value) {
    if (field) {
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options")
          .at(option.location);
    }
    field = std::move(value);
  };
  const std::string_view name = option.defname;
  if (name == "set") {
    const auto& setting = as<VariableSetStmt>(option.arg);
    refuse_if(setting.kind == VAR_SET_MULTI, "SET TRANSACTION for a function");
    options.settings.push_back(
        {text(setting.name), map(setting.args, value_text), setting.kind == VAR_SET_CURRENT});
  } else if (name == "volatility") {
    set(options.volatility, value_text(*option.arg).front());
  } else if (name == "parallel") {
    const std::string value = value_text(*option.arg);
    if (value != "safe" && value != "restricted" && value != "unsafe") {
      throw SqlError(sqlstate::kSyntaxError,
                     "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
    }
    set(options.parallel, value.front());
  } else if (name == "cost" || name == "rows") {
    set(name == "cost" ? options.cost : options.rows, value_text(*option.arg));
  } else if (name == "strict" || name == "security" || name == "leakproof") {
    set(name == "strict"     ? options.strict
        : name == "security" ? options.security_definer
                             : options.leakproof,
        as<Boolean>(option.arg).boolval);
  } else {
    throw unsupported(fmt::format("function option \"{}\"", name)).at(option.location);
  }
}

ast::CreateRoutine convert_create_routine(const CreateFunctionStmt& create) {
  refuse_if(create.sql_body, "a function body that is not a string");
  ast::CreateRoutine result{
      .name = convert_name(create.funcname, -1),
      .is_procedure = create.is_procedure,
      .replace = create.replace,
      .parameters = map<FunctionParameter>(create.parameters, convert_parameter)};
  if (create.returnType != nullptr) {
    result.result = convert_parameter_type(*create.returnType);
    result.returns_set = create.returnType->setof;
  }
  bool has_body = false;
  for_each<DefElem>(create.options, [&](const DefElem& option) {
    if (const std::string_view name = option.defname; name == "as") {
      result.body = value_text(*nth(&as<List>(option.arg), 0));
      has_body = true;
    } else if (name == "language") {
      result.language = value_text(*option.arg);
    } else {
      add_routine_option(result.options, option);
    }
  });
  if (result.language.empty() || !has_body) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition, "no {} specified",
                   result.language.empty() ? "language" : "function body");
  }
  return result;
}

// The options for parallel and moving aggregation change no answer.
ast::CreateRoutine convert_aggregate(const DefineStmt& define) {
  refuse_if(
      define.oldstyle || nth<Integer>(define.args, 1)->ival >= 0 || nth(define.args, 0) == nullptr,
      "this kind of aggregate");
  ast::CreateRoutine result{
      .name = convert_name(define.defnames, -1),
      .replace = define.replace,
      .parameters = map<FunctionParameter>(nth<List>(define.args, 0), convert_parameter),
      .language = "sql"};
  auto& parts = result.aggregation.emplace(ast::CreateRoutine::Aggregation());
  for_each<DefElem>(define.definition, [&](const DefElem& option) {
    const std::string_view name = option.defname;
    refuse_if(name == "finalfunc_extra" || option.arg == nullptr,
              fmt::format("aggregate option \"{}\"", name));
    if (name == "initcond") {
      parts.initial = value_text(*option.arg);
    } else if (name == "sfunc" || name == "finalfunc" || name == "stype") {
      refuse_if(option.arg->type != T_TypeName, "a string for an aggregate's function or type");
      const ast::TypeName named = convert_type(as<TypeName>(option.arg));
      name == "stype" ? void(parts.state = {named})
                      : void((name == "sfunc" ? parts.transition : parts.final) = named.name);
    }
  });
  if (parts.transition.name.empty() || parts.state.name.name.name.empty()) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition,
                   "aggregate stype and sfunc must be specified");
  }
  return result;
}

ast::EventTrigger convert_event_trigger(const CreateEventTrigStmt& create) {
  const std::string_view event = create.eventname;
  refuse_if(event != "ddl_command_start" && event != "ddl_command_end",
            fmt::format("event \"{}\"", event));
  ast::EventTrigger result{.name = create.trigname,
                           .at_start = event == "ddl_command_start",
                           .function = convert_name(create.funcname, -1)};
  for (const ast::Option& filter : convert_options(create.whenclause)) {
    if (filter.name != "tag" || !result.tags.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized or repeated filter variable \"{}\"",
                     filter.name);
    }
    result.tags = filter.list;
  }
  return result;
}

ast::CreateTrigger convert_create_trigger(const CreateTrigStmt& create) {
  refuse_if(create.timing & kInsteadBit, "an INSTEAD OF trigger");
  refuse_if(create.constrrel, "FROM in a constraint trigger");
  ast::CreateTrigger result{.name = create.trigname,
                            .table = convert_name(*create.relation),
                            .replace = create.replace,
                            .before = (create.timing & kBeforeBit) != 0,
                            .for_each_row = create.row,
                            .on_insert = (create.events & kInsertBit) != 0,
                            .on_update = (create.events & kUpdateBit) != 0,
                            .on_delete = (create.events & kDeleteBit) != 0,
                            .on_truncate = (create.events & kTruncateBit) != 0,
                            .columns = names(create.columns),
                            .when = convert_expr(create.whenClause, {}),
                            .function = convert_name(create.funcname, -1),
                            .arguments = names(create.args),
                            .is_constraint = create.isconstraint,
                            .timing = create.initdeferred ? ast::Timing::kDeferred
                                      : create.deferrable ? ast::Timing::kImmediate
                                                          : ast::Timing::kNotDeferrable};
  for_each<TriggerTransition>(create.transitionRels, [&](const TriggerTransition& transition) {
    refuse_if(!transition.isTable, "ROW variable naming in the REFERENCING clause");
    std::string& name = transition.isNew ? result.new_table : result.old_table;
    if (!name.empty()) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "{} TABLE cannot be specified multiple times",
                     transition.isNew ? "NEW" : "OLD");
    }
    name = transition.name;
  });
  return result;
}

std::optional<ast::Ddl> routine_change(ObjectType type, const Node* object,
                                       ast::AlterRoutine change) {
  if (!routine_kind(type)) {
    return std::nullopt;
  }
  change.name = convert_routine_name(type, *object);
  return change;
}

std::optional<ast::Ddl> convert_routine_drop(const DropStmt& drop) {
  if (drop.removeType == OBJECT_EVENT_TRIGGER && list_length(drop.objects) == 1) {
    return ast::EventTrigger{.verb = ast::EventTrigger::Verb::kDrop,
                             .name = names(drop.objects).front(),
                             .if_exists = drop.missing_ok};
  }
  if (drop.removeType == OBJECT_TRIGGER) {
    auto [name, table] = split_part_name(*nth(drop.objects, 0));
    return ast::DropTrigger{std::move(name), std::move(table), drop.missing_ok};
  }
  if (!routine_kind(drop.removeType)) {
    return std::nullopt;
  }
  return ast::DropRoutine{
      map(drop.objects,
          [&](const Node& each) { return convert_routine_name(drop.removeType, each); }),
      drop.missing_ok, drop.behavior == DROP_CASCADE};
}

}  // namespace

std::pair<std::string, ast::QualifiedName> split_part_name(const Node& object) {
  const ast::Names path = names(&as<List>(&object));
  refuse_if(path.size() > 3, "a name that includes the database");
  return {path.back(), {path.size() == 3 ? path.front() : "", path[path.size() - 2]}};
}

ast::RoutineName convert_routine_name(ObjectType type, const Node& object) {
  const auto& routine = as<ObjectWithArgs>(&object);
  ast::RoutineName name{routine_kind(type).value(), convert_name(routine.objname, -1)};
  if (!routine.args_unspecified) {
    name.inputs = map<TypeName>(routine.objargs, convert_parameter_type);
  }
  return name;
}

std::optional<ast::Ddl> convert_routine(const Node& node) {
  using Change = ast::AlterRoutine::Kind;
  switch (node.type) {
    case T_CreateFunctionStmt:
      return convert_create_routine(as<CreateFunctionStmt>(&node));
    case T_DefineStmt:
      return as<DefineStmt>(&node).kind == OBJECT_AGGREGATE
                 ? std::optional<ast::Ddl>(convert_aggregate(as<DefineStmt>(&node)))
                 : std::nullopt;
    case T_CreateEventTrigStmt:
      return convert_event_trigger(as<CreateEventTrigStmt>(&node));
    case T_AlterEventTrigStmt: {
      const auto& alter = as<AlterEventTrigStmt>(&node);
      return ast::EventTrigger{.verb = ast::EventTrigger::Verb::kAlter,
                               .name = alter.trigname,
                               .state = alter.tgenabled};
    }
    case T_CreateTrigStmt:
      return convert_create_trigger(as<CreateTrigStmt>(&node));
    case T_DropStmt:
      return convert_routine_drop(as<DropStmt>(&node));
    case T_AlterFunctionStmt: {
      const auto& alter = as<AlterFunctionStmt>(&node);
      ast::AlterRoutine change;
      for_each<DefElem>(alter.actions,
                        [&](const DefElem& option) { add_routine_option(change.options, option); });
      return routine_change(alter.objtype, &as<Node>(alter.func), std::move(change));
    }
    case T_RenameStmt: {
      const auto& rename = as<RenameStmt>(&node);
      if (rename.renameType == OBJECT_TRIGGER) {
        return ast::AlterTrigger{rename.subname, convert_name(*rename.relation), true,
                                 rename.newname};
      }
      return routine_change(rename.renameType, rename.object,
                            {.kind = Change::kRename, .text = rename.newname});
    }
    case T_AlterObjectSchemaStmt: {
      const auto& move = as<AlterObjectSchemaStmt>(&node);
      return routine_change(move.objectType, move.object,
                            {.kind = Change::kSetSchema, .text = move.newschema});
    }
    case T_AlterOwnerStmt: {
      const auto& alter = as<AlterOwnerStmt>(&node);
      if (alter.objectType == OBJECT_EVENT_TRIGGER) {  // It belongs to every superuser.
        return ast::EventTrigger{ast::EventTrigger::Verb::kAlter, value_text(*alter.object)};
      }
      return routine_change(alter.objectType, alter.object,
                            {.kind = Change::kSetOwner, .owner = convert_role(*alter.newowner)});
    }
    case T_CommentStmt: {
      const auto& comment = as<CommentStmt>(&node);
      if (comment.objtype == OBJECT_TRIGGER) {
        auto [name, table] = split_part_name(*comment.object);
        return ast::AlterTrigger{std::move(name), std::move(table), false, text(comment.comment)};
      }
      return routine_change(comment.objtype, comment.object,
                            {.kind = Change::kComment, .text = text(comment.comment)});
    }
    default:
      return std::nullopt;
  }
}

}  // namespace baton::sql::raw_tree
