// CREATE TABLE and ALTER TABLE.
#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

ast::Constraint::Action convert_action(char action) {
  using Action = ast::Constraint::Action;
  switch (action) {
    case FKCONSTR_ACTION_RESTRICT:
      return Action::kRestrict;
    case FKCONSTR_ACTION_CASCADE:
      return Action::kCascade;
    case FKCONSTR_ACTION_SETNULL:
      return Action::kSetNull;
    case FKCONSTR_ACTION_SETDEFAULT:
      return Action::kSetDefault;
    default:
      return Action::kNoAction;
  }
}

ast::Timing convert_timing(bool deferrable, bool deferred) {
  return deferred     ? ast::Timing::kDeferred
         : deferrable ? ast::Timing::kImmediate
                      : ast::Timing::kNotDeferrable;
}

// On a column, DEFERRABLE and INITIALLY are items of their own, after the key that they are for.
class TimingClauses {
 public:
  // Null for an item that cannot be deferred.
  void start(ast::Constraint* key) {
    *this = {};
    key_ = key;
  }

  void add(const Constraint& clause) {
    const auto refuse = [&](bool condition, std::string_view message) {
      if (condition) {
        throw SqlError(sqlstate::kSyntaxError, "{}", message).at(clause.location);
      }
    };
    const ConstrType type = clause.contype;
    const bool is_initial = type == CONSTR_ATTR_DEFERRED || type == CONSTR_ATTR_IMMEDIATE;
    std::optional<bool>& setting = is_initial ? deferred_ : deferrable_;
    refuse(key_ == nullptr, "misplaced DEFERRABLE or INITIALLY clause");
    refuse(setting.has_value(), "multiple DEFERRABLE or INITIALLY clauses not allowed");
    setting = type == CONSTR_ATTR_DEFERRED || type == CONSTR_ATTR_DEFERRABLE;
    refuse(deferred_ == true && deferrable_ == false,
           "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    key_->timing = convert_timing(deferrable_ == true, deferred_ == true);
  }

 private:
  ast::Constraint* key_ = nullptr;
  std::optional<bool> deferrable_;
  std::optional<bool> deferred_;
};

void convert_exclusion(const Constraint& constraint, ast::Constraint& result) {
  refuse_if(constraint.deferrable || constraint.including,
            "DEFERRABLE or INCLUDE in an exclusion constraint");
  result.kind = ast::Constraint::Kind::kExclusion;
  result.check = convert_expr(constraint.where_clause, {});
  for_each<List>(constraint.exclusions, [&](const List& pair) {
    const std::string symbol = names(nth<List>(&pair, 1)).back();
    refuse_if(result.excludes_overlaps || (symbol != "=" && symbol != "&&"),
              "an exclusion constraint other than some parts WITH = and then one WITH &&",
              constraint.location);
    List first = pair;
    first.length = 1;
    result.excluded.push_back(convert_index_keys(&first, {}).front());
    result.excludes_overlaps = symbol == "&&";
  });
}

ast::Constraint convert_constraint(const Constraint& constraint) {
  using Kind = ast::Constraint::Kind;
  const int offset = constraint.location;

  refuse_if(constraint.is_no_inherit, "NO INHERIT", offset);
  refuse_if(constraint.fk_del_set_cols, "a column list for a foreign key's action", offset);
  check_placement(nullptr, constraint.indexspace);

  ast::Constraint result{.name = text(constraint.conname),
                         .timing = convert_timing(constraint.deferrable, constraint.initdeferred),
                         .not_valid = constraint.skip_validation,
                         .offset = offset};
  if (constraint.contype == CONSTR_CHECK) {
    result.check = convert_expr(constraint.raw_expr, {});
  } else if (constraint.contype == CONSTR_EXCLUSION) {
    convert_exclusion(constraint, result);
  } else if (constraint.contype == CONSTR_FOREIGN) {
    result.kind = Kind::kForeignKey;
    result.columns = names(constraint.fk_attrs);
    result.referenced_table = convert_name(*constraint.pktable);
    result.referenced_columns = names(constraint.pk_attrs);
    result.match_full = constraint.fk_matchtype == FKCONSTR_MATCH_FULL;
    result.on_update = convert_action(constraint.fk_upd_action);
    result.on_delete = convert_action(constraint.fk_del_action);
  } else {
    result.kind = constraint.contype == CONSTR_PRIMARY ? Kind::kPrimaryKey : Kind::kUnique;
    result.columns = names(constraint.keys);
    result.included = names(constraint.including);
    result.nulls_distinct = !constraint.nulls_not_distinct;
    result.index = text(constraint.indexname);
    result.storage = convert_options(constraint.options);
  }
  return result;
}

constexpr char kAlways = 'a';

ast::alter::SetIdentity convert_set_identity(const std::string& column, const List& options) {
  ast::alter::SetIdentity result{.column = column, .sequence = convert_sequence_options(&options)};
  for_each<DefElem>(&options, [&](const DefElem& option) {
    if (std::string_view(option.defname) == "generated") {
      result.always = as<Integer>(option.arg).ival == kAlways;
    }
  });
  return result;
}

ast::Like convert_like(const TableLikeClause& like, std::size_t position) {
  const auto has = [&](TableLikeOption option) { return (like.options & option) != 0; };
  return {.table = convert_name(*like.relation),
          .position = position,
          .defaults = has(CREATE_TABLE_LIKE_DEFAULTS),
          .identity = has(CREATE_TABLE_LIKE_IDENTITY),
          .generated = has(CREATE_TABLE_LIKE_GENERATED),
          .checks = has(CREATE_TABLE_LIKE_CONSTRAINTS),
          .indexes = has(CREATE_TABLE_LIKE_INDEXES),
          .comments = has(CREATE_TABLE_LIKE_COMMENTS),
          .storage = has(CREATE_TABLE_LIKE_STORAGE)};
}

ast::Identity convert_identity(const Constraint& constraint) {
  return {constraint.generated_when == kAlways, convert_sequence_options(constraint.options)};
}

ast::TypeName convert_column_type(const ColumnDef& column) {
  refuse_if(column.compression, "COMPRESSION", column.location);
  refuse_if(column.fdwoptions, "OPTIONS on a column", column.location);
  if (column.collClause != nullptr) {
    convert_collation(column.collClause->collname, column.collClause->location);
  }
  return column.typeName != nullptr ? convert_type(*column.typeName) : ast::TypeName();
}

ast::ColumnDefinition convert_column(const ColumnDef& column, std::string_view table) {
  ast::ColumnDefinition result{
      .name = column.colname, .type = convert_column_type(column), .offset = column.location};
  bool nullable = false;
  TimingClauses timing;
  for_each<Constraint>(column.constraints, [&](const Constraint& constraint) {
    const auto conflict_if = [&](bool condition, std::string_view problem) {
      if (condition) {
        throw SqlError(sqlstate::kSyntaxError, "{} for column \"{}\" of table \"{}\"", problem,
                       result.name, table)
            .at(constraint.location);
      }
    };
    switch (constraint.contype) {
      case CONSTR_NULL:
        nullable = true;
        break;
      case CONSTR_NOTNULL:
        result.not_null = true;
        break;
      case CONSTR_DEFAULT:
        conflict_if(result.default_value != nullptr, "multiple default values specified");
        result.default_value = convert_expr(constraint.raw_expr, {});
        break;
      case CONSTR_IDENTITY:
        conflict_if(result.identity.has_value(), "multiple identity specifications");
        result.identity = convert_identity(constraint);
        break;
      case CONSTR_GENERATED:
        conflict_if(result.generated != nullptr, "multiple generation clauses specified");
        result.generated = convert_expr(constraint.raw_expr, {});
        break;
      case CONSTR_ATTR_DEFERRABLE:
      case CONSTR_ATTR_DEFERRED:
      case CONSTR_ATTR_NOT_DEFERRABLE:
      case CONSTR_ATTR_IMMEDIATE:
        return timing.add(constraint);
      default:
        result.constraints.push_back(convert_constraint(constraint));
        result.constraints.back().columns = {result.name};
    }
    const bool is_key = constraint.contype == CONSTR_PRIMARY ||
                        constraint.contype == CONSTR_UNIQUE || constraint.contype == CONSTR_FOREIGN;
    timing.start(is_key ? &result.constraints.back() : nullptr);
    conflict_if(nullable && (result.not_null || result.identity),
                "conflicting NULL/NOT NULL declarations");
    conflict_if(result.generated && (result.default_value || result.identity),
                "both a default or identity and a generation expression specified");
    conflict_if(result.default_value && result.identity, "both default and identity specified");
  });
  return result;
}

std::string_view action_name(AlterTableType type) {
  switch (type) {
    case AT_SetStatistics:
      return "SET STATISTICS";
    case AT_SetOptions:
    case AT_ResetOptions:
      return "ALTER COLUMN ... SET (options)";
    case AT_SetCompression:
      return "SET COMPRESSION";
    case AT_ClusterOn:
    case AT_DropCluster:
      return "CLUSTER";

    case AT_DropOids:
      return "SET WITHOUT OIDS";
    case AT_SetAccessMethod:
      return "SET ACCESS METHOD";
    case AT_SetTableSpace:
      return "SET TABLESPACE";
    case AT_AddInherit:
    case AT_DropInherit:
      return "INHERIT";
    case AT_AddOf:
    case AT_DropOf:
      return "OF";
    case AT_DetachPartitionFinalize:
      return "DETACH PARTITION ... FINALIZE";
    case AT_AlterColumnGenericOptions:
    case AT_GenericOptions:
      return "OPTIONS";
    default:
      return "ENABLE or DISABLE RULE";
  }
}

ast::alter::Action convert_command(const AlterTableCmd& command, std::string_view table) {
  namespace alter = ast::alter;
  const std::string name = text(command.name);
  const bool cascade = command.behavior == DROP_CASCADE;
  switch (command.subtype) {
    case AT_AddColumn:
      return alter::AddColumn{convert_column(as<ColumnDef>(command.def), table),
                              command.missing_ok};
    case AT_DropColumn:
      return alter::DropColumn{name, command.missing_ok, cascade};
    case AT_AlterColumnType: {
      const auto& column = as<ColumnDef>(command.def);
      return alter::SetType{name, convert_column_type(column),
                            convert_expr(column.raw_default, {})};
    }
    case AT_ColumnDefault:
      return alter::SetDefault{name, convert_expr(command.def, {})};
    case AT_SetNotNull:
    case AT_DropNotNull:
      return alter::SetNotNull{name, command.subtype == AT_SetNotNull};
    case AT_SetStorage:
      return alter::SetColumnStorage{name, text(as<String>(command.def).sval)};
    case AT_AddIdentity:
      return alter::AddIdentity{name, convert_identity(as<Constraint>(command.def))};
    case AT_SetIdentity:
      return convert_set_identity(name, as<List>(command.def));
    case AT_DropIdentity:
      return alter::DropIdentity{name, command.missing_ok};
    case AT_DropExpression:
      return alter::DropExpression{name, command.missing_ok};
    case AT_AddConstraint:
      return alter::AddConstraint{convert_constraint(as<Constraint>(command.def))};
    case AT_DropConstraint:
      return alter::DropConstraint{name, command.missing_ok, cascade};
    case AT_AlterConstraint: {
      const auto& constraint = as<Constraint>(command.def);
      return alter::SetTiming{constraint.conname,
                              convert_timing(constraint.deferrable, constraint.initdeferred)};
    }
    case AT_ValidateConstraint:
      return alter::ValidateConstraint{name};
    case AT_SetLogged:
    case AT_SetUnLogged:
      return alter::SetStorage{};  // Every table is logged.
    case AT_SetRelOptions:
    case AT_ResetRelOptions:
      return alter::SetStorage{convert_options(&as<List>(command.def)),
                               command.subtype == AT_ResetRelOptions};
    case AT_ReplicaIdentity: {
      const auto& identity = as<ReplicaIdentityStmt>(command.def);
      return alter::SetReplicaIdentity{identity.identity_type, text(identity.name)};
    }
    case AT_AttachPartition: {
      const auto& attach = as<PartitionCmd>(command.def);
      return alter::AttachPartition{
          convert_name(*attach.name),
          attach.bound != nullptr ? convert_partition_bound(*attach.bound) : ast::PartitionBound()};
    }
    case AT_DetachPartition:  // CONCURRENTLY adds nothing, since no reader is waited for.
      return alter::DetachPartition{convert_name(*as<PartitionCmd>(command.def).name)};
    case AT_EnableTrig:
    case AT_EnableTrigAll:
    case AT_EnableTrigUser:
      return alter::EnableTrigger{name};
    case AT_EnableAlwaysTrig:
    case AT_EnableReplicaTrig:
      return alter::EnableTrigger{name, command.subtype == AT_EnableAlwaysTrig ? 'A' : 'R'};
    case AT_DisableTrig:
    case AT_DisableTrigAll:
    case AT_DisableTrigUser:
      return alter::EnableTrigger{name, 'D', command.subtype == AT_DisableTrigAll};
    case AT_EnableRowSecurity:
    case AT_DisableRowSecurity:
      return alter::SetRowSecurity{false, command.subtype == AT_EnableRowSecurity};
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
      return alter::SetRowSecurity{true, command.subtype == AT_ForceRowSecurity};
    case AT_ChangeOwner:
      return alter::SetOwner{convert_role(*command.newowner)};
    default:
      throw unsupported(fmt::format("ALTER TABLE ... {}", action_name(command.subtype)));
  }
}

}  // namespace

ast::CreateTable convert_create_table(const CreateStmt& statement) {
  refuse_if(statement.inhRelations && !statement.partbound, "INHERITS");
  refuse_if(statement.ofTypename, "a typed table");
  check_placement(statement.accessMethod, statement.tablespacename);
  ast::CreateTable result{.name = convert_new_relation(*statement.relation),
                          .if_not_exists = statement.if_not_exists,
                          .storage = convert_options(statement.options),
                          .on_commit = static_cast<ast::OnCommit>(statement.oncommit)};
  if (statement.partspec != nullptr) {
    result.partition_by = convert_partition_key(*statement.partspec);
  }
  if (statement.partbound != nullptr && statement.inhRelations != nullptr) {
    result.partition_of = {convert_name(*nth<RangeVar>(statement.inhRelations, 0)),
                           convert_partition_bound(*statement.partbound)};
  }
  for_each(statement.tableElts, [&](const Node& element) {
    if (element.type == T_TableLikeClause) {
      result.likes.push_back(convert_like(as<TableLikeClause>(&element), result.columns.size()));
    } else if (element.type == T_ColumnDef) {
      result.columns.push_back(convert_column(as<ColumnDef>(&element), result.name.name));
    } else {
      result.constraints.push_back(convert_constraint(as<Constraint>(&element)));
    }
  });
  return result;
}

ast::CreateComposite convert_composite(const CompositeTypeStmt& statement) {
  return {convert_name(*statement.typevar),
          map<ColumnDef>(statement.coldeflist, [&](const ColumnDef& column) {
            return convert_column(column, statement.typevar->relname);
          })};
}

ast::CreateDomain convert_domain(const CreateDomainStmt& statement) {
  std::string column_name = "value";
  const ast::QualifiedName name = convert_name(statement.domainname, -1);
  return {name, convert_column({.colname = column_name.data(),
                                .typeName = statement.typeName,
                                .collClause = statement.collClause,
                                .constraints = statement.constraints,
                                .location = -1},
                               name.name)};
}

ast::AlterDomain convert_domain(const AlterDomainStmt& statement) {
  namespace alter = ast::alter;
  const ast::QualifiedName name = convert_name(statement.typeName, -1);
  switch (statement.subtype) {
    case 'T':
      return {name, alter::SetDefault{.value = convert_expr(statement.def, {})}};
    case 'C':
      refuse_if(as<Constraint>(statement.def).contype != CONSTR_CHECK,
                "this constraint on a domain");
      return {name, alter::AddConstraint{convert_constraint(as<Constraint>(statement.def))}};
    case 'X':
      return {name, alter::DropConstraint{statement.name, statement.missing_ok}};
    case 'V':
      return {name, alter::ValidateConstraint{statement.name}};
    default:
      return {name, alter::SetNotNull{.not_null = statement.subtype == 'O'}};
  }
}

ast::AlterTable convert_alter_table(const AlterTableStmt& statement) {
  return {.kind = convert_object_kind(statement.objtype).value_or(ast::ObjectKind::kType),
          .name = convert_name(*statement.relation),
          .if_exists = statement.missing_ok,
          .actions = map<AlterTableCmd>(statement.cmds, [&](const AlterTableCmd& command) {
            return convert_command(command, statement.relation->relname);
          })};
}

}  // namespace baton::sql::raw_tree
