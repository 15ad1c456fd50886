#include "types/absent.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "types/scan.h"

namespace baton::types {
namespace {

// A name that has several forms is listed here only with its parameters' types after it.
constexpr std::string_view kPostgresFunctions[] = {
#include "postgres_functions.inc"
};

constexpr std::string_view kFunctions =
    "bit bpchar in_range interval jsonb_delete money numeric plpgsql_* time timestamp timestamptz "
    "timetz varchar "
    "abbrev aclcontains aclinsert aclremove acosd amvalidate area array_to_tsvector asind atan2d "
    "atand bound_box brin_* btequalimage btvarstrequalimage cash_words center "
    "convert cosd cot cotd currtid2 cursor_to_xml cursor_to_xmlschema "
    "database_to_xml database_to_xml_and_xmlschema database_to_xmlschema datemultirange "
    "daterange_subdiff dexp diagonal diameter dlog1 dlog10 dround dtrunc "
    "factorial get_current_ts_config getdatabaseencoding getpgusername "
    "gin_* has_foreign_data_wrapper_privilege has_language_privilege "
    "has_parameter_privilege has_server_privilege has_tablespace_privilege has_type_privilege "
    "height hostmask inet_merge inet_same_family "
    "int4inc int4multirange int4range_subdiff int8dec "
    "int8dec_any int8inc int8inc_any int8multirange int8range_subdiff is_normalized "
    "isclosed ishorizontal isopen isparallel isperp isvertical json_object "
    "json_to_record "
    "json_to_recordset json_to_tsvector jsonb_object jsonb_path_* "
    "jsonb_set_lax jsonb_to_record jsonb_to_recordset jsonb_to_tsvector "
    "like line lo_* loread lowrite lseg macaddr8_set7bit makeaclitem "
    "mode multirange multirange_intersect_agg_transfn mxid_age nameconcatoid "
    "normalize notlike npoints numeric_div_trunc numeric_exp numeric_inc numeric_ln numeric_log "
    "numeric_sqrt nummultirange numnode numrange_subdiff oidvectortypes "
    "pclose percentile_cont percentile_disc pg_available_extension_versions "
    "pg_available_extensions pg_backup_start pg_backup_stop pg_client_encoding "
    "pg_collation_actual_version pg_collation_for pg_column_compression pg_column_is_updatable "
    "pg_column_size pg_conf_load_time pg_config pg_control_* pg_conversion_is_visible pg_copy_* "
    "pg_create_physical_replication_slot pg_create_restore_point pg_current_logfile "
    "pg_cursor "
    "pg_database_collation_actual_version pg_describe_object pg_encoding_max_length "
    "pg_event_trigger_* pg_extension_config_dump pg_extension_update_paths pg_filenode_relation "
    "pg_get_backend_memory_contexts pg_get_catalog_foreign_keys pg_get_function_arg_default "
    "pg_get_keywords pg_get_multixact_members pg_get_object_address "
    "pg_get_replication_slots pg_get_shmem_allocations pg_get_statisticsobjdef_expressions "
    "pg_get_wal_replay_pause_state pg_get_wal_resource_managers pg_hba_file_rules "
    "pg_ident_file_mappings pg_identify_object pg_identify_object_as_address "
    "pg_import_system_collations pg_index_column_has_property pg_index_has_property "
    "pg_indexam_has_property pg_indexam_progress_phasename "
    "pg_is_wal_replay_paused pg_isolation_test_session_is_blocked pg_jit_available "
    "pg_last_committed_xact pg_last_xact_replay_timestamp pg_lock_status "
    "pg_log_backend_memory_contexts pg_logical_* pg_ls_* pg_mcv_list_items "
    "pg_nextoid "
    "pg_prepared_statement pg_prepared_xact pg_promote pg_read_binary_file pg_read_file "
    "pg_read_file_old pg_relation_filenode pg_relation_filepath pg_relation_is_updatable "
    "pg_reload_conf pg_replication_origin_* pg_rotate_logfile pg_rotate_logfile_old "
    "pg_safe_snapshot_blocking_pids pg_sequence_last_value pg_sequence_parameters "
    "pg_settings_get_flags pg_show_all_file_settings pg_show_all_settings "
    "pg_show_replication_origin_status pg_size_bytes pg_sleep_for pg_sleep_until "
    "pg_stat_* pg_statistics_obj_is_visible pg_stop_making_pinned_objects pg_switch_wal "
    "pg_tablespace_databases pg_tablespace_size pg_timezone_abbrevs pg_timezone_names "
    "pg_ts_* pg_wal_replay_* "
    "pg_walfile_name pg_walfile_name_offset pg_xact_commit_timestamp "
    "pg_xact_commit_timestamp_origin phraseto_tsquery plainto_tsquery point popen "
    "query_to_xml query_to_xml_and_xmlschema query_to_xmlschema querytree radius range_agg "
    "range_intersect_agg range_intersect_agg_transfn "
    "schema_to_xml schema_to_xml_and_xmlschema schema_to_xmlschema "
    "setseed setweight sind slope spg_poly_quad_compress strip table_to_xml "
    "table_to_xml_and_xmlschema table_to_xmlschema tand text textlen timeofday to_ascii "
    "to_tsquery to_tsvector ts_debug ts_delete ts_filter ts_headline ts_lexize ts_parse ts_rank "
    "ts_rank_cd ts_rewrite ts_stat ts_token_type tsmultirange tsquery_phrase "
    "tsrange_subdiff tstzmultirange tstzrange_subdiff unistr "
    "websearch_to_tsquery width xml xml_is_well_formed xml_is_well_formed_content "
    "xml_is_well_formed_document xmlagg xmlcomment xmlexists xmlvalidate xpath xpath_exists";

constexpr std::string_view kOperators =
    R"(!! ## &< &<| &> *< *<= *<> *= *> *>= <-> <<| <^ >^ ?# ?- ?-| ?|| @-@ @? @@ @@@ |&> |>> ~<=~ ~<~ ~= ~>=~ ~>~)";

// Each is a name and its parameters' types.
constexpr std::string_view kOverloads =
    "!~~,bytea,bytea +,_aclitem,aclitem +,numeric,pg_lsn -,_aclitem,aclitem "
    "@>,_aclitem,aclitem age,xid array_to_json,anyarray,bool "
    "json_populate_record,anyelement,json,bool json_populate_recordset,anyelement,json,bool "
    "btrim,bytea,bytea "
    "length,bytea,name ltrim,bytea,bytea "
    "overlaps,time,interval,time,interval overlaps,time,interval,time,time "
    "overlaps,time,time,time,interval overlay,bytea,bytea,int4 overlay,bytea,bytea,int4,int4 "
    "pg_database_size,oid pg_get_viewdef,oid,int4 pg_relation_size,regclass,text "
    "row_to_json,record,bool rtrim,bytea,bytea "
    "~~,bytea,bytea like_escape,bytea,bytea bit_count,bytea set_bit,bytea,int8,int4";

constexpr std::string_view kSystemTables =
    "pg_available_extension_versions pg_available_extensions "
    "pg_backend_memory_contexts pg_config pg_file_settings pg_group pg_hba_file_rules "
    "pg_ident_file_mappings pg_largeobject pg_prepared_xacts "
    "pg_replication_origin pg_replication_origin_status pg_rules pg_shdepend pg_shmem_allocations "
    "pg_stat* pg_timezone_abbrevs pg_timezone_names pg_user_mappings";

constexpr std::pair<std::string_view, std::string_view> kColumnsOfSystemTables[] = {
    {"pg_aggregate", "aggnumdirectargs"},
    {"pg_cursors", "creation_time"},
    {"pg_prepared_statements", "custom_plans from_sql generic_plans prepare_time"},
    {"pg_stat_replication",
     "backend_start client_hostname client_port pid reply_time sent_lsn sync_priority usename "
     "usesysid"},
    {"pg_stats", "elem_count_histogram most_common_elem*"},
    {"routines",
     "as_locator character_* collation_* created datetime_precision dtd_identifier external_name "
     "interval_* is_* last_altered max* module_* new_savepoint_level numeric_* parameter_style "
     "result_cast_* routine_body schema_level_routine scope_* specific_catalog sql_* "
     "to_sql_specific_* type_udt_* udt_*"},
    {"schemata", "default_character_set_* sql_path"},
    {"triggers", "action_* created event_object_catalog"}};

constexpr std::string_view kSettings =
    "allow_in_place_tablespaces allow_system_table_mods archive_* authentication_timeout "
    "autovacuum* backend_flush_after backslash_quote backtrace_functions bgwriter_* block_size "
    "bonjour bonjour_name checkpoint_* client_connection_check_interval cluster_name commit_delay "
    "commit_siblings composite_type_mismatch compute_query_id config_file constraint_exclusion "
    "cpu_* cursor_tuple_fraction data_checksums data_directory data_sync_retry db_user_namespace "
    "deadlock_timeout debug_* default_statistics_target default_text_search_config "
    "default_toast_compression dynamic_library_path dynamic_shared_memory_type "
    "effective_io_concurrency enable_* event_source exit_on_error extension_destdir "
    "external_pid_file force_parallel_mode from_collapse_limit fsync full_page_writes geqo* "
    "gin_fuzzy_search_limit gin_pending_list_limit hash_mem_multiplier hba_file hot_standby "
    "hot_standby_feedback huge_page_size huge_pages ident_file ignore_checksum_failure "
    "ignore_invalid_pages ignore_system_indexes jit_* join_collapse_limit krb_caseins_users "
    "krb_server_keyfile lc_* listen_addresses lo_compat_privileges local_preload_libraries log_* "
    "logging_collector logical_decoding_work_mem maintenance_io_concurrency max_* min_* "
    "old_snapshot_threshold output_plugin_libraries parallel_leader_participation "
    "parallel_setup_cost parallel_tuple_cost port post_auth_delay pre_auth_delay primary_conninfo "
    "primary_slot_name promote_trigger_file recovery_* recursive_worktable_factor "
    "remove_temp_files_after_crash restart_after_crash restore_command "
    "restrict_nonsystem_relation_kind segment_size seq_page_cost session_preload_libraries "
    "shared_buffers shared_memory_size shared_memory_size_in_huge_pages shared_memory_type "
    "shared_preload_libraries ssl* stats_fetch_consistency superuser_reserved_connections "
    "synchronous_standby_names syslog_* temp_buffers temp_file_limit temp_tablespaces "
    "timezone_abbreviations trace_* track_* unix_socket_* update_process_title vacuum_* wal_* "
    "xmlbinary zero_damaged_pages";

Function read_overload(std::string_view text) {
  const std::vector<std::string_view> parts = split(text, ',');
  Function function{.name = std::string(parts.front())};
  function.kind =
      absl::ascii_isalpha(text.front()) ? FunctionKind::kScalar : FunctionKind::kOperator;
  for (const std::string_view name : std::span(parts).subspan(1)) {
    const TypeInfo* type = find_type(name);
    CHECK(type != nullptr, "{} has a parameter of unknown type", text);
    function.params.push_back(type->id);
  }
  return function;
}

}  // namespace

bool is_listed(std::string_view list, std::string_view name) {
  return std::ranges::any_of(split(list, ' '), [&](std::string_view entry) {
    return entry.ends_with('*') ? name.starts_with(entry.substr(0, entry.size() - 1))
                                : name == entry;
  });
}

bool is_absent_name(std::string_view name) {
  return std::ranges::count(kPostgresFunctions, name) != 0 || is_listed(kFunctions, name) ||
         std::ranges::count(split(kOperators, ' '), name) != 0;
}

bool lacks_some_functions(TypeId type) {
  const Category category = type_info(type).category;
  return category == Category::kBitString || category == Category::kNetwork ||
         category == Category::kRange || type == TypeId::kTid;
}

bool is_absent_system_table(std::string_view name) { return is_listed(kSystemTables, name); }

bool is_absent_column(std::string_view system_table, std::string_view name) {
  return std::ranges::any_of(kColumnsOfSystemTables, [&](const auto& each) {
    return each.first == system_table && is_listed(each.second, name);
  });
}

bool is_absent_setting(std::string_view name) { return is_listed(kSettings, to_lower(name)); }

std::span<const Function> absent_overloads() {
  static const std::vector<Function> all = [] {
    std::vector<Function> functions;
    std::ranges::transform(split(kOverloads, ' '), std::back_inserter(functions), read_overload);
    return functions;
  }();
  return all;
}

bool is_ambiguous_without_types(std::string_view binary_operator) {
  return binary_operator == "&&" || binary_operator == "?|" || binary_operator == "#";
}

}  // namespace baton::types
