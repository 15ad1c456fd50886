// The functions that compute the system tables' rows.
#pragma once

#include "catalog/virtual_table.h"

namespace baton::sql::system {

using RowsOf = void(const catalog::VirtualContext& context, catalog::RowSink& sink);

// relation_rows.cpp
RowsOf pg_attrdef_rows;
RowsOf pg_attribute_rows;
RowsOf pg_class_rows;
RowsOf pg_constraint_rows;
RowsOf pg_depend_rows;
RowsOf pg_index_rows;
RowsOf pg_rewrite_rows;
RowsOf pg_sequence_rows;

// policy_rows.cpp
RowsOf pg_policies_rows;
RowsOf pg_policy_rows;

// database_rows.cpp
RowsOf pg_am_rows;
RowsOf pg_extension_rows;
RowsOf pg_range_rows;
RowsOf pg_collation_rows;
RowsOf pg_database_rows;
RowsOf pg_description_rows;
RowsOf pg_enum_rows;
RowsOf pg_namespace_rows;
RowsOf pg_tablespace_rows;
RowsOf pg_type_rows;

// routine_rows.cpp
RowsOf pg_language_rows;
RowsOf pg_aggregate_rows;
RowsOf pg_event_trigger_rows;
RowsOf pg_proc_rows;
RowsOf pg_trigger_rows;
RowsOf routines_rows;
RowsOf triggers_rows;
RowsOf add_routine_dependencies;  // Part of pg_depend.

// role_rows.cpp
RowsOf pg_auth_members_rows;
RowsOf pg_authid_rows;
RowsOf pg_db_role_setting_rows;
RowsOf pg_default_acl_rows;
RowsOf pg_init_privs_rows;
RowsOf pg_roles_rows;
RowsOf pg_shadow_rows;
RowsOf pg_user_rows;
RowsOf role_table_grants_rows;
RowsOf table_privileges_rows;

// operator_classes.cpp
RowsOf pg_opclass_rows;

// information_rows.cpp
RowsOf check_constraints_rows;
RowsOf constraint_column_usage_rows;
RowsOf referential_constraints_rows;
RowsOf sequences_rows;
RowsOf views_rows;

// publication_rows.cpp
RowsOf pg_publication_rows;
RowsOf pg_publication_rel_rows;
RowsOf pg_publication_tables_rows;

// summary_rows.cpp
RowsOf pg_indexes_rows;
RowsOf pg_sequences_rows;
RowsOf pg_statio_all_tables_rows;
RowsOf pg_tables_rows;
RowsOf pg_views_rows, pg_matviews_rows, pg_inherits_rows, pg_partitioned_table_rows;
RowsOf schemata_rows;
RowsOf tables_rows;
RowsOf columns_rows;
RowsOf table_constraints_rows;
RowsOf key_column_usage_rows;

}  // namespace baton::sql::system
