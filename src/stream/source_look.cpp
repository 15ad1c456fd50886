#include "stream/source_look.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/error.h"
#include "stream/remote_slot.h"
#include "stream/remote_tables.h"
#include "types/io.h"

namespace baton::stream {
namespace {

using catalog::Oid;

constexpr const char* kVirtualDigest = R"((
    SELECT md5(adbin::text) FROM pg_attrdef
    WHERE attgenerated = 'v' AND adrelid = attrelid AND adnum = attnum))";
// Printing the expression itself would lock the table.
constexpr const char* kCalledByFormula = R"((
    SELECT string_agg(quote_ident(proname) || '()', ' ')
    FROM pg_attrdef d, pg_depend JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid
    WHERE attgenerated <> '' AND adrelid = attrelid AND adnum = attnum
      AND (classid, objid, objsubid) IN (('pg_attrdef'::regclass, d.oid, 0),
                                         ('pg_class'::regclass, adrelid, adnum))))";

Oid parse_oid(const std::string& text) { return static_cast<Oid>(parse_count(text)); }

Stamp parse_stamp(const std::string& text) {
  const std::pair<std::string, std::string> both = absl::StrSplit(text, ' ');
  return {parse_oid(both.first), both.second == "0"};
}

std::string oid_array(const std::set<Oid>& oids) {
  return fmt::format("ANY ('{{{}}}'::oid[])", absl::StrJoin(oids, ","));
}

// Reads the catalogs plainly, and joins them here. The publisher's own views of publications lock
// the tables, and ignore the snapshot.
class LookReader {
 public:
  LookReader(Publisher& publisher, std::span<const std::string> publications)
      : publisher_(publisher) {
    for (const std::string& name : publications) {
      followed_[name] = catalog::kNoOid;
    }
  }

  SourceLook read(const std::set<Oid>& wanted) {
    const std::string life = publisher_.is_baton()
                                 ? ""
                                 : publisher_.query_row(
                                       "SELECT CASE WHEN NOT pg_is_in_recovery() THEN stats_reset "
                                       "END FROM pg_stat_bgwriter",
                                       1)[0];
    read_relations();
    read_publications();
    for (const auto& [oid, relation] : relations_) {
      TableLook table{life, followed_};
      const std::set<std::string> listed_columns =
          is_sent_by_name(oid) ? add_memberships(oid, table) : std::set<std::string>();
      if (!table.memberships.empty()) {
        look_.published[{relation.part.schema, relation.part.name}] = oid;
      }
      look_.present[oid] = {relation.part, !table.memberships.empty()};
      if (wanted.contains(oid)) {
        table.is_partitioned = relation.is_partitioned;
        listed_columns_[oid] = listed_columns;
        look_.tables[oid] = std::move(table);
      }
    }
    read_files();
    read_types();
    read_columns(wanted);
    for (auto& [oid, table] : look_.tables) {
      add_parts(oid, table);
      table.parts.at(oid).parent = catalog::kNoOid;
      table.parts.at(oid).attached = {};
      add_columns(oid, table);
    }
    return std::move(look_);
  }

 private:
  struct RelationRow {
    TableLook::Part part;
    bool is_partitioned = false;
    Oid schema = catalog::kNoOid;
    std::string moved_by;  // The stamp of its place in its schema, if a publication goes by that.
    std::vector<Oid> partitions;
  };
  struct PublicationRow {
    TableLook::Membership membership;
    bool has_all_tables = false;
    bool goes_via_root = false;
    std::map<Oid, Publisher::Row> tables;
    std::map<Oid, std::string> schemas;
  };
  struct TypeRow {
    Oid inner = catalog::kNoOid;  // Its elements' type, or the one beneath a domain or range.
    Oid relation = catalog::kNoOid;
    std::map<Oid, TableLook::Label> labels;
  };
  struct ColumnRow {
    std::uint16_t number = 0;
    Oid type = catalog::kNoOid;  // None if it is dropped.
    TableLook::Column column;
  };

  std::string in_postgresql(const std::string& sql, const std::string& otherwise = "NULL") const {
    return publisher_.is_baton() ? otherwise : sql;
  }
  std::string stamp_of(const std::string& row) const {
    // An update that is rolled back writes over cmin.
    return in_postgresql(
        fmt::format("{0}.xmin || ' ' || CASE WHEN {0}.xmax = 0 THEN {0}.cmin::text ELSE '' END",
                    row),
        "'0'");
  }

  void read_relations() {
    for (const Publisher::Row& row : publisher_.query(
             R"(SELECT c.oid, nspname, relname, relkind, relfilenode, relnamespace, relpersistence
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't')",
             7)) {
      const bool is_partitioned = row[3] == "p";
      relations_[parse_oid(row[0])] = {
          {.schema = row[1],
           .name = row[2],
           .file = is_partitioned ? 0 : parse_count(row[4]),
           .is_unlogged = row[3] == "f" || (!is_partitioned && row[6] == "u")},
          is_partitioned,
          parse_oid(row[5])};
    }
    for (const Publisher::Row& row :
         publisher_.query(fmt::format("SELECT inhrelid, inhparent, {} FROM pg_inherits i WHERE NOT "
                                      "inhdetachpending",
                                      stamp_of("i")),
                          3)) {
      const auto child = relations_.find(parse_oid(row[0]));
      const auto parent = relations_.find(parse_oid(row[1]));
      if (child != relations_.end() && parent != relations_.end() &&
          parent->second.is_partitioned) {
        child->second.part.parent = parent->first;
        child->second.part.attached = parse_stamp(row[2]);
        parent->second.partitions.push_back(child->first);
      }
    }
  }

  void read_publications() {
    for (const Publisher::Row& row : publisher_.query(
             fmt::format("SELECT oid, pubname, puballtables, pubinsert, pubupdate, pubdelete, "
                         "pubtruncate, pubviaroot, {} FROM pg_publication p",
                         in_postgresql("xmin")),
             9)) {
      if (const auto followed = followed_.find(row[1]); followed != followed_.end()) {
        catalog::ChangeKinds kinds = 0;
        for (int bit = 0; bit < 4; ++bit) {
          kinds |= row[3 + bit] == "t" ? 1 << bit : 0;
        }
        look_.kinds |= kinds;
        look_.goes_via_roots |= row[7] == "t";
        followed->second = parse_oid(row[0]);
        publications_[followed->second] = {
            {row[1], fmt::format("{} {} {}", row[0], row[7], row[8]), kinds},
            row[2] == "t",
            row[7] == "t"};
      }
    }
    for (Publisher::Row& row : publisher_.query(
             fmt::format(
                 "SELECT prpubid, prrelid, oid, {}, prattrs FROM pg_publication_rel",
                 in_postgresql("md5(regexp_replace(prqual::text, ':location [-0-9]+', '', 'g'))")),
             5)) {
      if (const auto own = publications_.find(parse_oid(row[0])); own != publications_.end()) {
        own->second.tables[parse_oid(row[1])] = row;
      }
    }
    std::set<Oid> schemas;
    for (const Publisher::Row& row :
         publisher_.query("SELECT pnpubid, pnnspid, oid FROM pg_publication_namespace", 3)) {
      if (const auto own = publications_.find(parse_oid(row[0])); own != publications_.end()) {
        own->second.schemas[*schemas.insert(parse_oid(row[1])).first] = row[2];
      }
    }
    if (!schemas.empty()) {
      read_moves(schemas);
    }
  }

  void read_moves(const std::set<Oid>& schemas) {
    for (const Publisher::Row& row : publisher_.query(
             "SELECT objid, xmin FROM pg_depend WHERE classid = 'pg_class'::regclass AND "
             "refclassid = 'pg_namespace'::regclass AND refobjid = " +
                 oid_array(schemas),
             2)) {
      if (const auto found = relations_.find(parse_oid(row[0])); found != relations_.end()) {
        found->second.moved_by = row[1];
      }
    }
  }

  // Nothing is sent of an unlogged table, and a partition goes by its highest published ancestor.
  bool is_sent_by_name(Oid oid) const {
    const TableLook::Part& part = relations_.at(oid).part;
    TableLook above;
    if (part.parent != catalog::kNoOid) {
      add_memberships(part.parent, above);
    }
    return !part.is_unlogged && above.memberships.empty();
  }

  // Returns the numbers in its column list, or none.
  std::set<std::string> add_memberships(Oid oid, TableLook& table) const {
    std::set<std::string> listed_columns;
    for (const auto& [unused, publication] : publications_) {
      if (relations_.at(oid).is_partitioned && !publication.goes_via_root) {
        continue;  // It has only the partitions.
      }
      const auto add = [&, common = publication.membership](const std::string& terms,
                                                            const std::string& selection = "") {
        table.memberships.insert(
            {common.publication, common.terms + terms, common.kinds, selection});
      };
      if (publication.has_all_tables) {
        add("");
      }
      std::string selection;  // The table's own holds even where a parent is listed too.
      std::string path;
      for (Oid above = oid; above != catalog::kNoOid; above = relations_.at(above).part.parent) {
        const RelationRow& relation = relations_.at(above);
        if (const auto own = publication.tables.find(above); own != publication.tables.end()) {
          const Publisher::Row& row = own->second;
          if (above == oid) {
            selection = row[3] + row[4];
            listed_columns = absl::StrSplit(row[4], ' ', absl::SkipEmpty());
          }
          add(fmt::format("{} table {}", path, row[2]), selection);
        }
        if (const auto own = publication.schemas.find(relation.schema);
            own != publication.schemas.end()) {
          add(fmt::format("{} schema {} {}", path, own->second, relation.moved_by));
        }
        path += fmt::format(" under {}", relation.part.attached.writer);
      }
    }
    return listed_columns;
  }

  void read_partition_changes() {
    if (look_.tables.empty() || !publisher_.is_baton_since(7)) {
      return;
    }
    for (const Publisher::Row& row : publisher_.query(
             "SELECT oid, baton_partition_changes(oid) FROM pg_class WHERE relkind = 'p'", 2)) {
      if (const auto found = relations_.find(parse_oid(row[0])); found != relations_.end()) {
        found->second.part.file_writers = {parse_oid(row[1])};
      }
    }
  }

  void read_files() {
    if (publisher_.is_baton()) {
      return read_partition_changes();
    }
    for (const Publisher::Row& row : publisher_.query(
             R"(SELECT t.oid, t.xmin FROM pg_class t WHERE t.oid >= 16384 AND t.relkind = 'r'
                UNION ALL SELECT t.oid, c.xmin FROM pg_class t JOIN pg_class c ON c.oid = t.reltoastrelid
                UNION ALL SELECT indrelid, c.xmin FROM pg_index JOIN pg_class c ON c.oid = indexrelid)",
             2)) {
      if (const auto found = relations_.find(parse_oid(row[0]));
          found != relations_.end() && !found->second.is_partitioned) {
        found->second.part.file_writers.insert(parse_oid(row[1]));
      }
    }
  }

  void add_parts(Oid oid, TableLook& table) const {
    table.parts[oid] = relations_.at(oid).part;
    for (const Oid partition : relations_.at(oid).partitions) {
      add_parts(partition, table);
    }
  }

  void read_types() {
    for (const Publisher::Row& row : publisher_.query(
             fmt::format("SELECT oid, greatest(typelem, typbasetype, {}), typrelid FROM pg_type t "
                         "WHERE oid >= 16384",
                         in_postgresql("(SELECT rngsubtype FROM pg_range WHERE t.oid IN "
                                       "(rngtypid, rngmultitypid))",
                                       "typelem")),
             3)) {
      types_[parse_oid(row[0])] = {parse_oid(row[1]), parse_oid(row[2])};
    }
    for (const Publisher::Row& row :
         publisher_.query(fmt::format("SELECT e.oid, enumtypid, typname, enumlabel, {} "
                                      "FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid",
                                      stamp_of("e")),
                          5)) {
      const Oid type = parse_oid(row[1]);
      types_[type].labels[parse_oid(row[0])] = {type, row[2], row[3], parse_stamp(row[4])};
    }
  }

  // Beneath any arrays, domains and ranges. Null for one that is built in.
  const TypeRow* innermost(Oid type) const {
    const auto found = types_.find(type);
    return found == types_.end()                    ? nullptr
           : found->second.inner == catalog::kNoOid ? &found->second
                                                    : innermost(found->second.inner);
  }

  std::string digest_of(const std::string& calls) {
    if (calls.empty()) {
      return {};
    }
    if (!functions_) {
      functions_ = read_functions(publisher_);
    }
    return catalog::digest_of_calls(calls, *functions_);
  }

  // Also those of the composite types in them.
  void read_columns(const std::set<Oid>& relations) {
    look_.relations.insert(relations.begin(), relations.end());
    std::set<Oid> inner;
    for (const Publisher::Row& row : publisher_.query(
             fmt::format(
                 "SELECT attrelid, attnum, CASE WHEN attisdropped THEN 0::oid ELSE atttypid END, "
                 "attname, attgenerated, {}, {}, {}, {} FROM pg_attribute a WHERE attnum > 0 AND "
                 "attrelid = {} ORDER BY attnum",
                 stamp_of("a"), in_postgresql("'=' || array_to_string(attmissingval, '')"),
                 in_postgresql(kVirtualDigest), in_postgresql(kCalledByFormula),
                 oid_array(relations)),
             9)) {
      const ColumnRow& added = columns_[parse_oid(row[0])].emplace_back(
          ColumnRow{static_cast<std::uint16_t>(parse_count(row[1])),
                    parse_oid(row[2]),
                    {row[3], !row[4].empty(), true, parse_stamp(row[5]),
                     row[6].empty() ? std::nullopt : std::optional(row[6].substr(1)),
                     row[7] + digest_of(row[8])}});
      if (const TypeRow* type = innermost(added.type); type != nullptr &&
                                                       type->relation != catalog::kNoOid &&
                                                       !look_.relations.contains(type->relation)) {
        inner.insert(type->relation);
      }
    }
    if (!inner.empty()) {
      read_columns(inner);
    }
  }

  void add_columns(Oid oid, TableLook& table) {
    const std::set<std::string>& listed = listed_columns_.at(oid);
    for (const ColumnRow& row : columns_[oid]) {
      table.last_column = row.number;
      if (row.type != catalog::kNoOid) {
        TableLook::Column& column = table.columns[row.number] = row.column;
        column.is_listed = listed.empty() || listed.contains(std::to_string(row.number));
        if (column.is_listed) {
          add_type(row.type, table);
        }
      }
    }
    // PostgreSQL keeps those defaults in the partitions.
    if (table.is_partitioned && !publisher_.is_baton()) {
      add_defaults_of_partitions(table);
    }
  }

  void add_defaults_of_partitions(TableLook& table) {
    std::set<Oid> parts;
    for (const auto& [oid, part] : table.parts) {
      parts.insert(oid);
    }
    for (const Publisher::Row& row : publisher_.query(
             "SELECT attname, min(array_to_string(attmissingval, '')) FROM pg_attribute WHERE "
             "atthasmissing AND attrelid = " +
                 oid_array(parts) + " GROUP BY attname",
             2)) {
      for (auto& [number, column] : table.columns) {
        column.in_old_rows = column.name == row[0] ? row[1] : column.in_old_rows;
      }
    }
  }

  void add_type(Oid oid, TableLook& table) {
    const TypeRow* type = innermost(oid);
    if (type == nullptr) {
      return;
    }
    table.labels.insert(type->labels.begin(), type->labels.end());
    if (type->relation != catalog::kNoOid && table.records.emplace(type->relation, "").second) {
      for (const ColumnRow& field : columns_[type->relation]) {
        table.records[type->relation] += in_quotes(field.column.name);
        add_type(field.type, table);
      }
    }
  }

  Publisher& publisher_;
  SourceLook look_;
  std::map<std::string, Oid> followed_;
  std::map<Oid, RelationRow> relations_;
  std::map<Oid, PublicationRow> publications_;
  std::map<Oid, std::set<std::string>> listed_columns_;
  std::map<Oid, TypeRow> types_;
  std::map<Oid, std::vector<ColumnRow>> columns_;
  std::optional<std::vector<catalog::FunctionText>> functions_;  // Read when first needed.
};

// ATTACH PARTITION writes every column's row anew. In a table that was made as a partition, they
// are as old as the system columns', unless each has been altered. A crash or a failed ALTER
// loses the commands' numbers, so they must also lie before those, and be untouched.
bool were_made_as_partitions(Publisher& publisher, const std::set<Oid>& parts) {
  return publisher
             .query(fmt::format(
                 R"(SELECT DISTINCT own.attrelid FROM pg_attribute own JOIN pg_attribute system
                      ON system.attrelid = own.attrelid AND system.attnum = -1
                    WHERE own.attrelid = {} AND own.attinhcount > 0
                      AND own.xmin = system.xmin AND own.cmin = system.cmin
                      AND own.ctid < system.ctid AND own.xmax = 0)",
                 oid_array(parts)))
             .size() == parts.size();
}

// On PostgreSQL. It takes no right to the tables.
bool have_no_pages(Publisher& publisher, const std::set<Oid>& tables) {
  return publisher
      .query("SELECT FROM pg_class WHERE oid = " + oid_array(tables) +
             " AND pg_relation_size(oid) > 0")
      .empty();
}

// Nothing if the role may not read the table, or it has been dropped or renamed since.
std::optional<std::vector<Publisher::Row>> select_from(Publisher& publisher,
                                                       const TableLook::Part& table,
                                                       std::string_view columns,
                                                       std::string_view rest = "") try {
  return publisher.query(fmt::format("SELECT {} FROM {}{}.{} {}", columns,
                                     table.file != 0 ? "ONLY " : "", in_quotes(table.schema),
                                     in_quotes(table.name), rest));
} catch (const SqlError& error) {
  if (error.state != sqlstate::kObjectNotInPrerequisiteState &&
      error.state != sqlstate::kInsufficientPrivilege) {
    throw;
  }
  return std::nullopt;
}

}  // namespace

Sight Sight::parse(const std::string& text) {
  const std::vector<std::string> ids =
      absl::StrSplit(text, absl::ByAnyChar(":,"), absl::SkipEmpty());
  Sight sight{static_cast<Xid>(parse_count(ids.at(1)))};
  for (std::size_t i = 2; i < ids.size(); ++i) {
    sight.running.insert(static_cast<Xid>(parse_count(ids[i])));
  }
  return sight;
}

catalog::ChangeKinds TableLook::kinds() const {
  catalog::ChangeKinds all = 0;
  for (const Membership& membership : memberships) {
    all |= membership.kinds;
  }
  return all;
}

bool TableLook::was_written_since(Xid horizon) const {
  const auto is_since = [&](Xid writer) { return !precedes(writer, horizon); };
  const auto has_new_stamp = [&](const auto& each) { return is_since(each.second.stamp.writer); };
  const auto has_new_file = [&](const auto& each) {
    return std::ranges::any_of(each.second.file_writers, is_since);
  };
  return std::ranges::any_of(columns, has_new_stamp) ||
         std::ranges::any_of(labels, has_new_stamp) || std::ranges::any_of(parts, has_new_file);
}

void TableLook::forget_commands() {
  for (auto& [oid, part] : parts) {
    part.attached.is_first_command = false;
  }
  for (auto& [number, column] : columns) {
    column.stamp.is_first_command = false;
  }
  for (auto& [oid, label] : labels) {
    label.stamp.is_first_command = false;
  }
}

bool marks_sources(Publisher& publisher) {
  return publisher.is_baton_since(6) &&
         publisher.query_row("SELECT baton_marks_sources()", 1)[0] == "t";
}

SourceLook read_look(Publisher& publisher, std::span<const std::string> publications,
                     const std::set<Oid>& tables) {
  return LookReader(publisher, publications).read(tables);
}

Attachment read_attachment(Publisher& publisher, const TableLook& table, Oid partition) {
  std::set<Oid> parts{partition};
  for (std::size_t known = 0; std::exchange(known, parts.size()) != parts.size();) {
    for (const auto& [oid, part] : table.parts) {
      if (parts.contains(part.parent)) {
        parts.insert(oid);
      }
    }
  }
  if (!publisher.is_baton() &&
      (were_made_as_partitions(publisher, parts) || have_no_pages(publisher, parts))) {
    return Attachment::kEmpty;
  }
  const TableLook::Part& part = table.parts.at(partition);
  const bool goes_by_age = part.attached.is_first_command && parts.size() == 1;
  // A frozen row's ID may have wrapped, and then has a negative age.
  const auto oldest = goes_by_age ? select_from(publisher, part, "xmin, age(xmin) < 0",
                                                "ORDER BY 2 DESC, age(xmin) DESC LIMIT 1")
                                  : select_from(publisher, part, "", "LIMIT 1");
  if (!oldest || oldest->empty() || !goes_by_age) {
    return oldest && oldest->empty() ? Attachment::kEmpty : Attachment::kWithRows;
  }
  const Xid writer = parse_oid(oldest->at(0).at(0));
  return oldest->at(0).at(1) == "t" || !precedes(part.attached.writer, writer)
             ? Attachment::kWithRows
             : Attachment::kUnsure;
}

std::string read_bounds(Publisher& publisher, Oid partition) {
  return publisher.query_row(
      fmt::format("SELECT coalesce(pg_get_partition_constraintdef({}), 'true')", partition), 1)[0];
}

// age() counts from the next ID, without taking it. The first ordinary one is 3.
Xid last_transaction(Publisher& publisher) {
  return static_cast<Xid>(
      parse_count(publisher.query_row("SELECT (age('3'::xid)::int8 + 2) & 4294967295", 1)[0]));
}

std::optional<Xid> horizon_of_slot(Publisher& publisher, const std::string& slot) {
  if (publisher.is_baton()) {
    return std::nullopt;
  }
  const std::vector<Publisher::Row> rows = publisher.query(
      "SELECT catalog_xmin FROM pg_replication_slots WHERE catalog_xmin IS NOT "
      "NULL AND slot_name = " +
          types::quote_literal(slot),
      1);
  return rows.empty() ? std::nullopt : std::optional<Xid>(parse_oid(rows[0][0]));
}

std::optional<RowCount> count_rows(Publisher& publisher, const TableLook::Part& table,
                                   const std::string& filter) {
  const auto rows = select_from(publisher, table, "count(*), pg_current_snapshot()",
                                filter.empty() ? "" : "WHERE " + filter);
  if (!rows) {
    return std::nullopt;
  }
  return RowCount{static_cast<std::int64_t>(parse_count(rows->at(0).at(0))),
                  Sight::parse(rows->at(0).at(1))};
}

bool may_have_own_rows(Publisher& publisher, Oid oid, const TableLook::Part& table) {
  if (!publisher.is_baton() && table.file != 0 && have_no_pages(publisher, {oid})) {
    return false;
  }
  const auto rows = select_from(publisher, table, "", "LIMIT 1");
  return !rows || !rows->empty();
}

}  // namespace baton::stream
