// Builds our syntax tree from PostgreSQL's raw one. Each function either carries a field over or
// refuses it by name.
#pragma once

#include <optional>

#include "sql/ast/statement.h"
#include "sql/parse/parse.h"
#include "sql/parse/raw_tree.h"

namespace baton::sql::raw_tree {

// How far down which tree a node is. Passed by value, so there is nothing to undo.
class Depth {
 public:
  static Depth of_stored_text() {
    Depth top;
    top.is_stored_ = true;
    return top;
  }
  bool is_stored() const { return is_stored_; }

  Depth below_expression() const { return below(1); }
  // Binding, planning and running a query each take several times an expression's stack.
  Depth below_query() const { return below(4); }

 private:
  Depth below(int cost) const {
    Depth result = *this;
    result.levels_ += cost;
    if (result.levels_ > kMaxNestingDepth) {
      throw nested_too_deeply();
    }
    return result;
  }

  int levels_ = 0;
  bool is_stored_ = false;
};

// The one database that a name may start with, in the text that this thread is converting.
inline thread_local std::string_view own_database;
// What the locations in the tree refer to.
inline thread_local std::string_view parsed_text;
// Whether the text is the catalog's, which alone may name a routine or a type by its OID.
inline thread_local bool reads_catalog = false;
// Throws 0A000 for any other.
void require_own_database(std::string_view database, int offset);

// convert_expr.cpp. A null node gives a null expression.
ast::ExprPtr convert_expr(const void* node, Depth depth);
// Adds subscripts and fields, which the depth must count already.
ast::ExprPtr convert_steps(ast::ExprPtr result, const List* steps, Depth depth);
ast::ExprList convert_exprs(const List* list, Depth depth);
std::vector<ast::SortKey> convert_sort_keys(const List* list, Depth depth);
ast::Window convert_window(const WindowDef& window, Depth depth);
ast::TypeName convert_type(const TypeName& type);
ast::QualifiedName convert_name(const List* parts, int offset);
ast::QualifiedName convert_name(const RangeVar& relation);
std::string convert_collation(const List* parts, int offset);
bool nulls_come_first(SortByDir direction, SortByNulls nulls);

// convert_query.cpp
ast::QueryPtr convert_query(const void* node, Depth depth);
ast::QueryPtr convert_select_ignoring_into(const SelectStmt& select, Depth depth);
std::vector<ast::IndexKey> convert_index_keys(const List* list, Depth depth);

// convert_enums.cpp. Nothing for any other statement.
std::optional<ast::Ddl> convert_enum(const Node& node);

// convert_extensions.cpp. The same.
std::optional<ast::Ddl> convert_extension(const Node& node);

// convert_policies.cpp. The same, for policies and rules.
std::optional<ast::Ddl> convert_policy(const Node& node);
// convert_routines.cpp. The last name is that of a table's part, and those before it the table's.
std::pair<std::string, ast::QualifiedName> split_part_name(const Node& object);

// convert_partitions.cpp
ast::PartitionKey convert_partition_key(const PartitionSpec& key);
ast::PartitionBound convert_partition_bound(const PartitionBoundSpec& bound);
// convert_routines.cpp. Nothing for a statement that is not about routines or triggers.
std::optional<ast::Ddl> convert_routine(const Node& node);
ast::RoutineName convert_routine_name(ObjectType type, const Node& object);

// convert_table.cpp
ast::CreateComposite convert_composite(const CompositeTypeStmt& statement);
ast::CreateDomain convert_domain(const CreateDomainStmt& statement);
ast::AlterDomain convert_domain(const AlterDomainStmt& statement);
ast::CreateTable convert_create_table(const CreateStmt& statement);
ast::AlterTable convert_alter_table(const AlterTableStmt& statement);

// convert_ddl.cpp. Empty for a statement that is not one of ast::Ddl's.
std::optional<ast::Ddl> convert_ddl(const Node& node);
std::optional<ast::ObjectKind> convert_object_kind(ObjectType type);
ast::SequenceOptions convert_sequence_options(const List* list);
ast::QualifiedName convert_new_relation(const RangeVar& relation);
void check_placement(const char* access_method, const char* tablespace);

// convert_roles.cpp. Empty for a statement that is not one of ast::AccessControl's.
std::optional<ast::AccessControl> convert_access_control(const Node& node);
ast::RoleSpec convert_role(const RoleSpec& role);

// convert_publications.cpp. Empty for a statement that is not about publications.
std::optional<ast::Ddl> convert_publication(const Node& node);

// convert_subscriptions.cpp. Empty for a statement that is not about subscriptions.
std::optional<ast::SubscriptionCommand> convert_subscription(const Node& node);

// convert_statement.cpp. Empty for a kind of statement that is not supported.
std::optional<ast::Statement> convert_statement(const Node& node);
ast::Options convert_options(const List* list);
std::string value_text(const Node& value);

}  // namespace baton::sql::raw_tree
