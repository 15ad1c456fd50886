// has_table_privilege and its kin, which answer by the newest catalog as a real check would.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "sql/system/acl_text.h"
#include "sql/system/functions.h"
#include "types/array.h"
#include "types/io.h"
#include "types/row_list.h"

namespace baton::sql::system {
namespace {

using catalog::Authority;
using catalog::Privileges;
using catalog::Securable;
using catalog::Table;
using catalog::UsedRight;
using types::Call;
using types::Oid;
using types::Row;
using types::TypeId;
using types::Value;
using enum types::TypeId;

// What a role holds on one object.
struct Holding {
  Privileges possible = 0;
  Privileges held = 0;
  Privileges grantable = 0;
};

SqlError unknown_privilege(std::string_view name) {
  return {sqlstate::kInvalidParameterValue, "unrecognized privilege type: \"{}\"", name};
}

std::vector<std::string> split_privileges(std::string_view list) {
  std::vector<std::string> names = absl::StrSplit(std::string(list), ',');
  for (std::string& name : names) {
    absl::StripAsciiWhitespace(&name);
    absl::AsciiStrToUpper(&name);
  }
  return names;
}

// `list` is such as 'select, update with grant option'. Gives those of them that are held.
Privileges held_among(const Holding& holding, std::string_view list) {
  constexpr std::string_view kOption = " WITH GRANT OPTION";
  Privileges found = 0;
  for (const std::string_view name : split_privileges(list)) {
    const bool option = name.ends_with(kOption);
    const auto privilege =
        catalog::find_privilege(name.substr(0, name.size() - (option ? kOption.size() : 0)));
    if (!privilege || (*privilege & holding.possible) == 0) {
      throw unknown_privilege(name);
    }
    found |= (option ? holding.grantable : holding.held) & *privilege;
  }
  return found;
}

// The arguments of one call: maybe a role, then the object, and last the privileges. The role and
// the object are each a name or an OID.
class Inquiry {
 public:
  Inquiry(Row row, std::size_t object_arguments)
      : row_(row),
        host_(host_of(row.call)),
        newest_(&host_.catalog_of_names() != &host_.statement_catalog()
                    ? host_.catalog_session().newest_catalog()
                    : nullptr),
        rights_(newest_ ? newest_->rights() : host_.facts().authority().rights()),
        first_(row.size() - object_arguments - 1) {}

  const Authority& role() const {
    if (first_ == 0) {
      return rights_.acting(host_.facts().authority().role().oid);
    }
    const Authority* found =
        is_name(0) ? nullptr : rights_.find(static_cast<Oid>(row_[0].as_int()));
    if (is_name(0) && row_[0].as_bytes() != "public") {
      return rights_.get(row_[0].as_bytes());
    }
    return found != nullptr ? *found : rights_.everyone();
  }

  std::string_view privileges() const { return row_[row_.size() - 1].as_bytes(); }

  Oid object(TypeId kind) const {
    if (!is_name(first_)) {
      return row_[first_].as_int();
    }
    const std::string_view name = row_[first_].as_bytes();
    return host_.object_oid(kind, kind == kRegNamespace || kind == kRegRole
                                      ? types::quote_identifier(name)
                                      : std::string(name));
  }

  const Table* table() const { return host_.catalog_of_names().find_table(object(kRegClass)); }

  std::optional<catalog::ColumnPosition> column(const Table& table) const {
    const Value given = row_[first_ + 1];
    if (!is_name(first_ + 1)) {
      const bool exists = given.as_int() >= 1 && given.as_int() <= std::ssize(table.columns) &&
                          !table.columns[given.as_int() - 1].dropped;
      return exists ? std::optional<catalog::ColumnPosition>(given.as_int() - 1) : std::nullopt;
    }
    if (const auto position = table.find_column(given.as_bytes())) {
      return position;
    }
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   given.as_bytes(), table.name);
  }

  Holding on(Oid object, Securable kind) const {
    const Privileges all = catalog::all_privileges(kind);
    return {
        all, role().held(object, kind),
        role().owns(object) ? all : role().grantable(rights_.access(object).acl_or_initial(kind))};
  }

  Holding on(const Table& table, std::span<const catalog::ColumnPosition> columns) const {
    Holding holding = on(table.oid, Securable::kTable);
    holding.possible = catalog::kColumnPrivileges;
    const std::vector<catalog::Acl>& lists = rights_.access(table.oid).columns;
    for (const catalog::ColumnPosition column : columns) {
      holding.held |= role().held(table, column);
      holding.grantable |= column < lists.size() ? role().grantable(lists[column]) : 0;
    }
    return holding;
  }

  std::optional<bool> about_relation(Securable kind) const {
    const Table* found = table();
    if (found == nullptr) {
      return std::nullopt;
    }
    if (kind == Securable::kSequence && found->kind != catalog::TableKind::kSequence) {
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", found->name);
    }
    Holding holding = on(found->oid, kind);
    holding.held = role().held(*found);
    return has_any(holding, {.object = found->oid});
  }

  std::optional<bool> about_any_column() const {
    const Table* found = table();
    return found ? std::optional(has_any(on(*found, found->live_columns()),
                                         {.on = UsedRight::On::kAnyColumn, .object = found->oid}))
                 : std::nullopt;
  }

  std::optional<bool> about_column() const {
    const Table* found = table();
    const auto position = found != nullptr ? column(*found) : std::nullopt;
    return position
               ? std::optional(has_any(
                     on(*found, std::array{*position}),
                     {.on = UsedRight::On::kColumn, .object = found->oid, .column = *position}))
               : std::nullopt;
  }

  std::optional<bool> about_schema() const {
    const Oid schema = object(kRegNamespace);
    return host_.catalog_of_names().find_schema(schema) != nullptr
               ? std::optional(has_any(on(schema, Securable::kSchema), {.object = schema}))
               : std::nullopt;
  }

  std::optional<bool> about_function() const {
    const Oid routine = object(kRegProcedure);
    return host_.catalog_of_names().find_routine(routine) != nullptr
               ? std::optional(has_any(on(routine, Securable::kRoutine), {.object = routine}))
               : std::nullopt;
  }

  std::optional<bool> about_database() const {
    const Value given = row_[first_];
    if (is_name(first_) && given.as_bytes() != host_.facts().database_name()) {
      throw SqlError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist",
                     given.as_bytes());
    }
    return is_name(first_) || given.as_int() == catalog::kDatabase
               ? std::optional(has_any(on(catalog::kDatabase, Securable::kDatabase),
                                       {.object = catalog::kDatabase}))
               : std::nullopt;
  }

  std::optional<bool> about_role() const {
    const Oid other = object(kRegRole);
    bool found = false;
    for (const std::string& name : split_privileges(privileges())) {
      const bool is_admin =
          name.ends_with(" WITH ADMIN OPTION") || name.ends_with(" WITH GRANT OPTION");
      if (!is_admin && name != "USAGE" && name != "MEMBER") {
        throw unknown_privilege(name);
      }
      using enum UsedRight::On;
      const UsedRight right{.on = is_admin          ? kAdmin
                                  : name == "USAGE" ? kInherited
                                                    : kMember,
                            .object = other};
      found = found || answer(right.is_role_of(role()), right);
    }
    return found;
  }

 private:
  bool has_any(const Holding& holding, UsedRight right) const {
    right.any_of = held_among(holding, privileges());
    return answer(right.any_of != 0, right);
  }

  bool answer(bool is_held, UsedRight right) const {
    if (is_held) {
      right.role = role().role().oid;
      host_.note_answer(right);
    }
    return is_held;
  }

  bool is_name(std::size_t argument) const {
    const TypeId type = row_.type(argument).id;
    return type == kText || type == kName;
  }

  Row row_;
  Host& host_;
  const catalog::CatalogPtr newest_;  // Only if a function has changed the statement's.
  const catalog::Rights& rights_;
  std::size_t first_;
};

// Adds a form for each way of giving the role and the object.
template <typename Answer>
void add_inquiry(types::Registry& registry, std::string_view name, TypeId object_name,
                 Answer /*answer*/) {
  const auto body = [](Row row) -> std::optional<bool> {
    return row.has_null() ? std::nullopt : Answer{}(Inquiry(row, 1));
  };
  for (const TypeId object : {object_name, kOid}) {
    registry.function(name, {object, kText}, kBool, body).stable();
    registry.function(name, {kName, object, kText}, kBool, body).stable();
    registry.function(name, {kOid, object, kText}, kBool, body).stable();
  }
}

void add_column_inquiry(types::Registry& registry) {
  constexpr std::string_view kFunction = "has_column_privilege";
  const auto body = [](Row row) -> std::optional<bool> {
    return row.has_null() ? std::nullopt : Inquiry(row, 2).about_column();
  };
  for (const TypeId table : {kText, kOid}) {
    for (const TypeId column : {kText, kInt2}) {
      registry.function(kFunction, {table, column, kText}, kBool, body).stable();
      registry.function(kFunction, {kName, table, column, kText}, kBool, body).stable();
      registry.function(kFunction, {kOid, table, column, kText}, kBool, body).stable();
    }
  }
}

// What the owner, and everyone, may do with a new object of the kind that this letter names.
Value default_privileges(const Call& call, char kind, Oid owner) {
  struct Defaults {
    char kind;
    std::string_view owner;
    std::string_view everyone;
  };
  constexpr std::array<Defaults, 12> kDefaults{{{'r', "arwdDxt", ""},
                                                {'s', "rwU", ""},
                                                {'n', "UC", ""},
                                                {'d', "CTc", "Tc"},
                                                {'f', "X", "X"},
                                                {'l', "U", "U"},
                                                {'T', "U", "U"},
                                                {'L', "rw", ""},
                                                {'t', "C", ""},
                                                {'F', "U", ""},
                                                {'S', "U", ""},
                                                {'c', "", ""}}};
  const auto* const found = std::ranges::find(kDefaults, kind, &Defaults::kind);
  if (found == kDefaults.end()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized object type abbreviation");
  }
  const std::string role = acl_name(host_of(call).catalog_of_names().rights(), owner);
  std::vector<Value> items;
  const auto grant = [&](std::string_view to, std::string_view privileges) {
    if (!privileges.empty()) {
      const std::string item = fmt::format("{}={}/{}", to, privileges, role);
      items.push_back(Value::of_bytes(call.arena().copy(item)));
    }
  };
  grant("", found->everyone);
  grant(role, found->owner);
  return types::make_array(kAclItem, items, call.arena());
}

void explode_acl(Row row, types::RowList& list) {
  const catalog::Rights& rights = host_of(row.call).catalog_of_names().rights();
  for (const Value item : types::Array::unpack(row[0]).elements) {
    if (item.is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "ACL arrays must not contain null values");
    }
    const catalog::Grant grant = parse_acl_item(item.as_bytes(), rights);
    for (unsigned left = grant.privileges; left != 0; left &= left - 1) {
      const Privileges privilege = left & -left;
      list.add(Value::of_int(grant.grantor));
      list.add(Value::of_int(grant.grantee));
      list.add(Value::of_bytes(catalog::privilege_name(privilege)));
      list.add(Value::of_bool((grant.grantable & privilege) != 0));
    }
  }
}

}  // namespace

void add_privilege_functions(types::Registry& registry) {
  add_inquiry(registry, "has_table_privilege", kText,
              [](const Inquiry& ask) { return ask.about_relation(Securable::kTable); });
  add_inquiry(registry, "has_sequence_privilege", kText,
              [](const Inquiry& ask) { return ask.about_relation(Securable::kSequence); });
  add_inquiry(registry, "has_any_column_privilege", kText,
              [](const Inquiry& ask) { return ask.about_any_column(); });
  add_inquiry(registry, "has_schema_privilege", kText,
              [](const Inquiry& ask) { return ask.about_schema(); });
  add_inquiry(registry, "has_function_privilege", kText,
              [](const Inquiry& ask) { return ask.about_function(); });
  add_inquiry(registry, "has_database_privilege", kText,
              [](const Inquiry& ask) { return ask.about_database(); });
  add_inquiry(registry, "pg_has_role", kName, [](const Inquiry& ask) { return ask.about_role(); });
  add_column_inquiry(registry);
  registry
      .function("acldefault", {kChar, kOid}, kAclItemArray,
                [](const Call& call, char kind, Oid owner) {
                  return default_privileges(call, kind, owner);
                })
      .stable();
  registry
      .set_function(
          "aclexplode", {kAclItemArray}, kRecord,
          types::list_opener([](Row row, types::RowList& list) { explode_acl(row, list); }))
      .with_columns({{"grantor", kOid},
                     {"grantee", kOid},
                     {"privilege_type", kText},
                     {"is_grantable", kBool}})
      .stable();
}

}  // namespace baton::sql::system
