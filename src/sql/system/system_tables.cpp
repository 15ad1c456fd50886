#include "sql/system/system_tables.h"

#include <absl/strings/str_split.h>

#include <array>

#include "base/check.h"
#include "sql/system/table_rows.h"

namespace baton::sql::system {
namespace {

// For the kinds of object that Baton does not have. Tools still join these tables.
void no_rows(const catalog::VirtualContext& /*context*/, catalog::RowSink& /*sink*/) {}

constexpr std::string_view kUserColumns =
    "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool "
    "passwd:text valuntil:timestamptz useconfig:_text";
constexpr std::string_view kGrantColumns =
    "grantor:name grantee:name table_catalog:name table_schema:name table_name:name "
    "privilege_type:varchar is_grantable:varchar with_hierarchy:varchar";

// The OIDs, names and types are PostgreSQL 15's, which is what clients are told to expect.
constexpr auto kSystemTables = std::to_array<Definition>({
    {2601, "pg_am", pg_am_rows, "oid:oid amname:name amhandler:regproc amtype:char"},
    {2602, "pg_amop", no_rows,
     "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 "
     "amoppurpose:char amopopr:oid amopmethod:oid amopsortfamily:oid"},
    {2603, "pg_amproc", no_rows,
     "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 "
     "amproc:regproc"},
    {2604, "pg_attrdef", pg_attrdef_rows,
     "oid:oid adrelid:oid:table adnum:int2 adbin:pg_node_tree"},
    {1249, "pg_attribute", pg_attribute_rows,
     "attrelid:oid:table attname:name atttypid:oid attstattarget:int4 attlen:int2 attnum:int2 "
     "attndims:int4 attcacheoff:int4 atttypmod:int4 attbyval:bool attalign:char attstorage:char "
     "attcompression:char attnotnull:bool atthasdef:bool atthasmissing:bool attidentity:char "
     "attgenerated:char attisdropped:bool attislocal:bool attinhcount:int4 attcollation:oid "
     "attacl:_aclitem attoptions:_text attfdwoptions:_text attmissingval:_text"},
    {1261, "pg_auth_members", pg_auth_members_rows,
     "roleid:oid member:oid grantor:oid admin_option:bool"},
    {catalog::kAuthIdTable, "pg_authid", pg_authid_rows,
     "oid:oid rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
     "rolcanlogin:bool rolreplication:bool rolbypassrls:bool rolconnlimit:int4 rolpassword:text "
     "rolvaliduntil:timestamptz"},
    {2605, "pg_cast", no_rows,
     "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char"},
    {1259, "pg_class", pg_class_rows,
     "oid:oid:table relname:name:name relnamespace:oid reltype:oid reloftype:oid relowner:oid "
     "relam:oid "
     "relfilenode:oid reltablespace:oid relpages:int4 reltuples:float4 relallvisible:int4 "
     "reltoastrelid:oid relhasindex:bool relisshared:bool relpersistence:char relkind:char "
     "relnatts:int2 relchecks:int2 relhasrules:bool relhastriggers:bool relhassubclass:bool "
     "relrowsecurity:bool relforcerowsecurity:bool relispopulated:bool relreplident:char "
     "relispartition:bool relrewrite:oid relfrozenxid:xid relminmxid:xid relacl:_aclitem "
     "reloptions:_text relpartbound:pg_node_tree"},
    {3456, "pg_collation", pg_collation_rows,
     "oid:oid collname:name collnamespace:oid collowner:oid collprovider:char "
     "collisdeterministic:bool collencoding:int4 collcollate:text collctype:text "
     "colliculocale:text collversion:text"},
    {2606, "pg_constraint", pg_constraint_rows,
     "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
     "convalidated:bool conrelid:oid:table contypid:oid conindid:oid conparentid:oid "
     "confrelid:oid:parent confupdtype:char confdeltype:char confmatchtype:char conislocal:bool "
     "coninhcount:int4 "
     "connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid conffeqop:_oid "
     "confdelsetcols:_int2 conexclop:_oid conbin:pg_node_tree"},
    {2607, "pg_conversion", no_rows,
     "oid:oid conname:name connamespace:oid conowner:oid conforencoding:int4 contoencoding:int4 "
     "conproc:regproc condefault:bool"},
    {1262, "pg_database", pg_database_rows,
     "oid:oid datname:name datdba:oid encoding:int4 datlocprovider:char datistemplate:bool "
     "datallowconn:bool datconnlimit:int4 datfrozenxid:xid datminmxid:xid dattablespace:oid "
     "datcollate:text datctype:text daticulocale:text datcollversion:text datacl:_aclitem"},
    {2964, "pg_db_role_setting", pg_db_role_setting_rows,
     "setdatabase:oid setrole:oid setconfig:_text"},
    {826, "pg_default_acl", pg_default_acl_rows,
     "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_aclitem"},
    {2608, "pg_depend", pg_depend_rows,
     "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid:used "
     "refobjsubid:int4 deptype:char"},
    {2609, "pg_description", pg_description_rows,
     "objoid:oid classoid:oid objsubid:int4 description:text"},
    {3501, "pg_enum", pg_enum_rows, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name"},
    {2600, "pg_aggregate", pg_aggregate_rows,
     "aggfnoid:regproc aggkind:char aggtransfn:text aggfinalfn:text aggcombinefn:regproc "
     "aggserialfn:regproc aggdeserialfn:regproc aggmtransfn:regproc aggminvtransfn:regproc "
     "aggmfinalfn:regproc aggfinalextra:bool aggmfinalextra:bool aggfinalmodify:char "
     "aggmfinalmodify:char aggsortop:oid aggtranstype:oid aggtransspace:int4 aggmtranstype:oid "
     "aggmtransspace:int4 agginitval:text aggminitval:text"},
    {3466, "pg_event_trigger", pg_event_trigger_rows,
     "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char evttags:_text"},
    {3079, "pg_extension", pg_extension_rows,
     "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text "
     "extconfig:_oid extcondition:_text"},
    {2328, "pg_foreign_data_wrapper", no_rows,
     "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_aclitem "
     "fdwoptions:_text"},
    {1417, "pg_foreign_server", no_rows,
     "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text srvacl:_aclitem "
     "srvoptions:_text"},
    {3118, "pg_foreign_table", no_rows, "ftrelid:oid ftserver:oid ftoptions:_text"},
    {2610, "pg_index", pg_index_rows,
     "indexrelid:oid:table indrelid:oid:table indnatts:int2 indnkeyatts:int2 indisunique:bool "
     "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool indimmediate:bool "
     "indisclustered:bool indisvalid:bool indcheckxmin:bool indisready:bool indislive:bool "
     "indisreplident:bool indkey:int2vector indcollation:oidvector indclass:oidvector "
     "indoption:int2vector indexprs:pg_node_tree indpred:pg_node_tree"},
    {12043, "pg_indexes", pg_indexes_rows,
     "schemaname:name:schema tablename:name:name indexname:name tablespace:name indexdef:text"},
    {2611, "pg_inherits", pg_inherits_rows,
     "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
    {3394, "pg_init_privs", pg_init_privs_rows,
     "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:_aclitem"},
    {2612, "pg_language", pg_language_rows,
     "oid:oid lanname:name lanowner:oid lanispl:bool lanpltrusted:bool lanplcallfoid:oid "
     "laninline:oid lanvalidator:oid lanacl:_aclitem"},
    {2995, "pg_largeobject_metadata", no_rows, "oid:oid lomowner:oid lomacl:_aclitem"},
    {12038, "pg_matviews", pg_matviews_rows,
     "schemaname:name:schema matviewname:name:name matviewowner:name tablespace:name "
     "hasindexes:bool "
     "ispopulated:bool definition:text"},
    {2615, "pg_namespace", pg_namespace_rows, "oid:oid nspname:name nspowner:oid nspacl:_aclitem"},
    {2616, "pg_opclass", pg_opclass_rows,
     "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcowner:oid opcfamily:oid "
     "opcintype:oid opcdefault:bool opckeytype:oid"},
    {2617, "pg_operator", no_rows,
     "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool "
     "oprcanhash:bool oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid "
     "oprcode:regproc oprrest:regproc oprjoin:regproc"},
    {2753, "pg_opfamily", no_rows,
     "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid"},
    {6243, "pg_parameter_acl", no_rows, "oid:oid parname:text paracl:_aclitem"},
    {3350, "pg_partitioned_table", pg_partitioned_table_rows,
     "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector "
     "partclass:oidvector partcollation:oidvector partexprs:pg_node_tree"},
    {12018, "pg_policies", pg_policies_rows,
     "schemaname:name tablename:name policyname:name permissive:text roles:_name cmd:text "
     "qual:text with_check:text"},
    {3256, "pg_policy", pg_policy_rows,
     "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
     "polqual:pg_node_tree polwithcheck:pg_node_tree"},
    {1255, "pg_proc", pg_proc_rows,
     "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid procost:float4 "
     "prorows:float4 provariadic:oid prosupport:regproc prokind:char prosecdef:bool "
     "proleakproof:bool proisstrict:bool proretset:bool provolatile:char proparallel:char "
     "pronargs:int2 pronargdefaults:int2 prorettype:oid proargtypes:oidvector "
     "proallargtypes:_oid proargmodes:_char proargnames:_text proargdefaults:pg_node_tree "
     "protrftypes:_oid prosrc:text probin:text prosqlbody:pg_node_tree proconfig:_text "
     "proacl:_aclitem"},
    {6104, "pg_publication", pg_publication_rows,
     "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool "
     "pubdelete:bool pubtruncate:bool pubviaroot:bool"},
    {6237, "pg_publication_namespace", no_rows, "oid:oid pnpubid:oid pnnspid:oid"},
    {6106, "pg_publication_rel", pg_publication_rel_rows,
     "oid:oid prpubid:oid prrelid:oid prqual:pg_node_tree prattrs:int2vector"},
    {12068, "pg_publication_tables", pg_publication_tables_rows,
     "pubname:name schemaname:name tablename:name attnames:_name rowfilter:text"},
    {3541, "pg_range", pg_range_rows,
     "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid "
     "rngcanonical:regproc rngsubdiff:regproc"},
    {2618, "pg_rewrite", pg_rewrite_rows,
     "oid:oid rulename:name ev_class:oid ev_type:char ev_enabled:char is_instead:bool "
     "ev_qual:pg_node_tree ev_action:pg_node_tree"},
    {12000, "pg_roles", pg_roles_rows,
     "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
     "rolcanlogin:bool rolreplication:bool rolconnlimit:int4 rolpassword:text "
     "rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:_text oid:oid"},
    {3596, "pg_seclabel", no_rows,
     "objoid:oid classoid:oid objsubid:int4 provider:text label:text"},
    {12099, "pg_seclabels", no_rows,
     "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text "
     "provider:text label:text"},
    {2224, "pg_sequence", pg_sequence_rows,
     "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
     "seqcache:int8 seqcycle:bool"},
    {12048, "pg_sequences", pg_sequences_rows,
     "schemaname:name:schema sequencename:name:name sequenceowner:name data_type:regtype "
     "start_value:int8 "
     "min_value:int8 max_value:int8 increment_by:int8 cycle:bool cache_size:int8 last_value:int8"},
    {catalog::kShadowTable, "pg_shadow", pg_shadow_rows, kUserColumns},
    {2396, "pg_shdescription", no_rows, "objoid:oid classoid:oid description:text"},
    {3592, "pg_shseclabel", no_rows, "objoid:oid classoid:oid provider:text label:text"},
    {12170, "pg_statio_all_tables", pg_statio_all_tables_rows,
     "relid:oid schemaname:name:schema relname:name:name heap_blks_read:int8 heap_blks_hit:int8 "
     "idx_blks_read:int8 idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 "
     "tidx_blks_read:int8 tidx_blks_hit:int8"},
    {12053, "pg_stats", no_rows,
     "schemaname:name tablename:name attname:name inherited:bool null_frac:float4 avg_width:int4 "
     "n_distinct:float4 most_common_vals:_text most_common_freqs:_float4 histogram_bounds:_text "
     "correlation:float4"},
    {3381, "pg_statistic_ext", no_rows,
     "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 "
     "stxkeys:int2vector stxkind:_char stxexprs:pg_node_tree"},
    {12033, "pg_tables", pg_tables_rows,
     "schemaname:name:schema tablename:name:name tableowner:name tablespace:name hasindexes:bool "
     "hasrules:bool hastriggers:bool rowsecurity:bool"},
    {1213, "pg_tablespace", pg_tablespace_rows,
     "oid:oid spcname:name spcowner:oid spcacl:_aclitem spcoptions:_text"},
    {3576, "pg_transform", no_rows,
     "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc"},
    {2620, "pg_trigger", pg_trigger_rows,
     "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char "
     "tgisinternal:bool tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool "
     "tginitdeferred:bool tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:pg_node_tree "
     "tgoldtable:name tgnewtable:name"},
    {3602, "pg_ts_config", no_rows,
     "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid"},
    {3603, "pg_ts_config_map", no_rows, "mapcfg:oid maptokentype:int4 mapseqno:int4 mapdict:oid"},
    {3600, "pg_ts_dict", no_rows,
     "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid dictinitoption:text"},
    {3601, "pg_ts_parser", no_rows,
     "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc "
     "prsheadline:regproc prslextype:regproc"},
    {3764, "pg_ts_template", no_rows,
     "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc"},
    {1247, "pg_type", pg_type_rows,
     "oid:oid:type typname:name:typename typnamespace:oid typowner:oid typlen:int2 typbyval:bool "
     "typtype:char "
     "typcategory:char typispreferred:bool typisdefined:bool typdelim:char typrelid:oid "
     "typsubscript:regproc typelem:oid typarray:oid typinput:regproc typoutput:regproc "
     "typreceive:regproc typsend:regproc typmodin:regproc typmodout:regproc typanalyze:regproc "
     "typalign:char typstorage:char typnotnull:bool typbasetype:oid typtypmod:int4 typndims:int4 "
     "typcollation:oid typdefaultbin:pg_node_tree typdefault:text typacl:_aclitem"},
    {12014, "pg_user", pg_user_rows, kUserColumns},
    {1418, "pg_user_mapping", no_rows, "oid:oid umuser:oid umserver:oid umoptions:_text"},
    {12028, "pg_views", pg_views_rows,
     "schemaname:name:schema viewname:name:name viewowner:name definition:text"},
});

constexpr auto kInformationTables = std::to_array<Definition>({
    {13001, "schemata", schemata_rows, "catalog_name:name schema_name:name schema_owner:name"},
    {13002, "tables", tables_rows,
     "table_catalog:name table_schema:name:schema table_name:name:name table_type:varchar "
     "self_referencing_column_name:name reference_generation:varchar "
     "user_defined_type_catalog:name user_defined_type_schema:name user_defined_type_name:name "
     "is_insertable_into:varchar is_typed:varchar commit_action:varchar"},
    {13003, "columns", columns_rows,
     "table_catalog:name table_schema:name:schema table_name:name:name column_name:name "
     "ordinal_position:int4 column_default:varchar is_nullable:varchar data_type:varchar "
     "character_maximum_length:int4 character_octet_length:int4 numeric_precision:int4 "
     "numeric_precision_radix:int4 numeric_scale:int4 datetime_precision:int4 "
     "interval_type:varchar interval_precision:int4 character_set_catalog:name "
     "character_set_schema:name character_set_name:name collation_catalog:name "
     "collation_schema:name collation_name:name domain_catalog:name domain_schema:name "
     "domain_name:name udt_catalog:name udt_schema:name udt_name:name scope_catalog:name "
     "scope_schema:name scope_name:name maximum_cardinality:int4 dtd_identifier:name "
     "is_self_referencing:varchar is_identity:varchar identity_generation:varchar "
     "identity_start:varchar identity_increment:varchar identity_maximum:varchar "
     "identity_minimum:varchar identity_cycle:varchar is_generated:varchar "
     "generation_expression:varchar is_updatable:varchar"},
    {13004, "table_constraints", table_constraints_rows,
     "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
     "table_schema:name:schema table_name:name:name constraint_type:varchar is_deferrable:varchar "
     "initially_deferred:varchar enforced:varchar nulls_distinct:varchar"},
    {13005, "key_column_usage", key_column_usage_rows,
     "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
     "table_schema:name:schema table_name:name:name column_name:name ordinal_position:int4 "
     "position_in_unique_constraint:int4"},
    {13008, "check_constraints", check_constraints_rows,
     "constraint_catalog:name constraint_schema:name constraint_name:name check_clause:varchar"},
    {13009, "constraint_column_usage", constraint_column_usage_rows,
     "table_catalog:name table_schema:name table_name:name column_name:name "
     "constraint_catalog:name constraint_schema:name constraint_name:name"},
    {13010, "referential_constraints", referential_constraints_rows,
     "constraint_catalog:name constraint_schema:name constraint_name:name "
     "unique_constraint_catalog:name unique_constraint_schema:name unique_constraint_name:name "
     "match_option:varchar update_rule:varchar delete_rule:varchar"},
    {13011, "sequences", sequences_rows,
     "sequence_catalog:name sequence_schema:name sequence_name:name data_type:varchar "
     "numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 "
     "start_value:varchar minimum_value:varchar maximum_value:varchar increment:varchar "
     "cycle_option:varchar"},
    {13012, "views", views_rows,
     "table_catalog:name table_schema:name table_name:name view_definition:varchar "
     "check_option:varchar is_updatable:varchar is_insertable_into:varchar "
     "is_trigger_updatable:varchar is_trigger_deletable:varchar "
     "is_trigger_insertable_into:varchar"},
    {13020, "routines", routines_rows,
     "specific_schema:name specific_name:name routine_catalog:name routine_schema:name "
     "routine_name:name routine_type:varchar data_type:varchar routine_definition:varchar "
     "external_language:varchar security_type:varchar"},
    {13021, "triggers", triggers_rows,
     "trigger_catalog:name trigger_schema:name trigger_name:name event_manipulation:varchar "
     "event_object_schema:name event_object_table:name action_statement:varchar "
     "action_orientation:varchar action_timing:varchar"},
    {13006, "table_privileges", table_privileges_rows, kGrantColumns},
    {13007, "role_table_grants", role_table_grants_rows, kGrantColumns},
});

}  // namespace

catalog::Table make_table(const Definition& definition, catalog::Oid schema) {
  catalog::Table table{.oid = definition.oid,
                       .schema = schema,
                       .name = std::string(definition.name),
                       .kind = catalog::TableKind::kSystem,
                       .virtual_rows = definition.rows};
  using enum catalog::VirtualKey;
  const std::map<std::string, catalog::VirtualKey> keys{
      {"table", kOid},         {"name", kName},        {"schema", kSchemaName}, {"type", kTypeOid},
      {"typename", kTypeName}, {"parent", kParentOid}, {"used", kUsedOid}};
  const std::vector<std::string> columns = absl::StrSplit(std::string(definition.columns), ' ');
  for (const std::string& column : columns) {
    const std::vector<std::string> parts = absl::StrSplit(column, ':');
    const types::TypeInfo* type = types::find_type(parts.at(1));
    CHECK(type != nullptr, "{} has a column of unknown type {}", table.name, parts[1]);
    if (parts.size() > 2) {
      table.virtual_keys.emplace_back(table.columns.size(), keys.at(parts[2]));
    }
    table.columns.push_back({.name = parts[0], .type = type->id});
  }
  return table;
}

std::vector<catalog::Table> system_tables() {
  std::vector<catalog::Table> tables;
  tables.reserve(kSystemTables.size() + kInformationTables.size());
  for (const Definition& definition : kSystemTables) {
    tables.push_back(make_table(definition, catalog::kSystemSchema));
  }
  for (const Definition& definition : kInformationTables) {
    tables.push_back(make_table(definition, catalog::kInformationSchema));
  }
  return tables;
}

}  // namespace baton::sql::system
