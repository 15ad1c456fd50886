#include "sql/bind/literals.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/misfit_index.h"
#include "sql/bind/coerce.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/field_uses.h"
#include "sql/bind/object_literals.h"
#include "types/cast_table.h"
#include "types/io.h"
#include "types/kernel.h"
#include "types/range.h"
#include "types/record.h"
#include "types/typmod.h"

namespace baton::sql::binding {
namespace {

// Releases before 0.4.0 read every date month first, and stored some as they were written.
Value read_in_session(const Binder& binder, const bound::Constant& literal, Type type) {
  types::Context context = binder.session;
  if (literal.is_stored) {
    context.date_style = {};
  }
  return types::from_text(literal.value.as_bytes(), type, context);
}

void record_literal(Binder& binder, const ExprPtr& literal, std::string_view fixed_text,
                    Type type) {
  const auto found = binder.recording->literals.find(literal);
  if (found == binder.recording->literals.end()) {
    return;
  }
  binder.recording->substitutions[found->second] =
      fmt::format("{}::{}", types::quote_literal(fixed_text), type_name(type));
}

ExprPtr read_regclass(Binder& binder, const ExprPtr& literal, std::string_view text) {
  const catalog::Oid oid = resolve_regclass(without_database(text, binder.session.host),
                                            binder.catalog, binder.search_path);
  if (!is_oid_text(text)) {  // Looking a name up takes the use of its schema, and nothing more.
    const std::size_t need = binder.need(*binder.catalog.find_relation(oid).table, 0);
    binder.statement.needs[need].only_for_columns = true;
  }
  if (binder.recording != nullptr) {
    binder.recording->uses[oid];
    record_literal(binder, literal, std::to_string(oid), TypeId::kRegClass);
  }
  return int_constant(oid, TypeId::kRegClass);
}

ExprPtr read_enum(Binder& binder, const ExprPtr& literal, std::string_view text, Type type) {
  const Value value = read_enum_literal(text, type.id, binder.catalog, binder.statement.arena);
  if (Recording* recording = binder.recording; recording && recording->literals.contains(literal)) {
    recording->substitutions[recording->literals[literal]] =
        stored_enum_literal(value, type.id, binder.catalog);
  }
  return make_expr(bound::Constant{value}, type);
}

bool is_date_or_time(TypeId type) {
  return types::type_info(type).category == types::Category::kDateTime;
}

bool is_about_a_name(const SqlError& error) {
  return std::string_view(error.state.code).starts_with("42") ||
         error.state == sqlstate::kInvalidSchemaName;
}

// Nothing if a name in the literal is unknown, and may be. Stored text, such as a policy's, may
// never be run.
std::optional<Value> unless_unknown(const Binder& binder, const bound::Constant& literal,
                                    absl::FunctionRef<Value()> read) try {
  return read();
} catch (const SqlError& error) {
  if ((!binder.keeps_unknown_names && !literal.is_stored) || !is_about_a_name(error)) {
    throw;
  }
  return std::nullopt;
}

// Has the literal stored so that it keeps its objects. False if only a session can read that.
bool record_objects(Binder& binder, const ExprPtr& literal, Value value, Type type) {
  Recording& recording = *binder.recording;
  const std::string_view written = literal->as<bound::Constant>()->value.as_bytes();
  const auto needs_no_session = [&](std::string_view text) {
    return read_object_literal(text, type, binder.catalog, binder.statement.arena).has_value();
  };
  if (type.id == TypeId::kRegType && types::object_of(static_cast<TypeId>(value.as_int())) != 0) {
    throw unsupported("a user's type as a regtype in a view or stored expression");
  }
  const TypeId kind = types::is_array(type.id) ? types::element_of(type.id) : type.id;
  if (!recording.literals.contains(literal) ||
      (kind == TypeId::kRegType && needs_no_session(written))) {
    return true;
  }
  if ((type.id == TypeId::kRegProc || type.id == TypeId::kRegProcedure) &&
      binder.catalog.find_routine(value.as_int()) == nullptr) {
    if (value.as_int() >= catalog::kFirstUserOid) {  // In quotes it would be a dependency.
      recording.substitutions[recording.literals[literal]] =
          fmt::format("({})::{}", value.as_int(), type_name(type));
    }
    return true;
  }
  const std::string text = stored_object_literal(value, type.id, binder.catalog);
  record_literal(binder, literal, text, type);
  if ((kind == TypeId::kRegRole || kind == TypeId::kRegNamespace) && text != written) {
    recording.by_name.push_back(recording.literals[literal]);
  }
  return needs_no_session(text);
}

// The session's names and types, without its checks of domains.
class UncheckedHost : public types::EnumHost {
 public:
  explicit UncheckedHost(types::EnumHost& session) : session_(session) {}

  std::optional<std::string> object_name(TypeId kind, types::Oid oid) override {
    return session_.object_name(kind, oid);
  }
  types::Oid object_oid(TypeId kind, std::string_view name) override {
    return session_.object_oid(kind, name);
  }
  std::optional<types::RowShape> find_row_shape(TypeId id) override {
    return session_.find_row_shape(id);
  }
  const types::EnumType* find_enum(TypeId id, types::EnumUse use) override {
    return session_.find_enum(id, use);
  }

 protected:
  types::EnumHost& session_;
};

// Release 0.4.0 stored names without their schemas, and pg_dump's script has no search path to find
// them by. So what the session's path lacks is looked for in public.
class OldNamesHost final : public UncheckedHost {
 public:
  using UncheckedHost::UncheckedHost;

  types::Oid object_oid(TypeId kind, std::string_view name) override try {
    return session_.object_oid(kind, name);
  } catch (const SqlError& unknown) {
    if (!is_about_a_name(unknown) || unknown.state == sqlstate::kAmbiguousFunction) {
      throw;
    }
    try {
      return session_.object_oid(kind, fmt::format("public.{}", name));
    } catch (const SqlError& error) {
      if (!catalog::is_about_data(error)) {
        throw;
      }
    }
    throw;
  }
  Value fit_domain(Value value, Type type, types::Context& context) override {
    types::Context own = context;
    own.host = &session_;
    return session_.fit_domain(value, type, own);
  }
};

ExprPtr look_up_when_run(const ExprPtr& literal, Type type) {
  static const types::Function function = [] {
    types::Function cast = types::make_cast_function(
        types::strict_kernel([](const types::Call& call, std::string_view text) {
          OldNamesHost host(call.context.host_as<types::EnumHost>());
          types::Context context = call.context;
          context.host = &host;
          return types::from_text(call.arena().copy(text), call.result_type, context);
        }),
        types::Volatility::kStable);
    cast.needs_session = true;
    return cast;
  }();
  return make_expr(bound::Call{&function}, type, {make_expr(literal->node, TypeId::kText)});
}

ExprPtr read_objects(Binder& binder, const ExprPtr& literal, Type type) {
  const bound::Constant& written = *literal->as<bound::Constant>();
  const std::optional<Value> value =
      binder.session.host == nullptr
          ? read_object_literal(written.value.as_bytes(), type, binder.catalog,
                                binder.statement.arena)
          : unless_unknown(binder, written, [&] { return read_in_session(binder, written, type); });
  if (!value) {  // What is only being stored does not run.
    return binder.recording != nullptr ? null_constant(type) : look_up_when_run(literal, type);
  }
  if (binder.recording != nullptr && !record_objects(binder, literal, *value, type)) {
    return read_when_run(literal, type);  // So no index can have it.
  }
  return make_expr(bound::Constant{*value}, type);
}

// A definition is bound again by whoever copies it, as to a new partition, and a domain's functions
// must not get that role's rights. They run when the literal is used.
Value read_row_literal(Binder& binder, const bound::Constant& written, Type type) {
  if (binder.recording == nullptr) {
    return read_in_session(binder, written, type);
  }
  UncheckedHost unchecked(binder.session.host_as<types::EnumHost>());
  const absl::Cleanup end = [&, host = std::exchange(binder.session.host, &unchecked)] {
    binder.session.host = host;
  };
  return read_in_session(binder, written, type);
}

// The literal as text that means the same in every session. Refuses a bad one even if no row will
// need it.
ExprPtr fix_row_literal(Binder& binder, const ExprPtr& literal, Type type) {
  const bound::Constant& written = *literal->as<bound::Constant>();
  const std::optional<Value> value = written.is_stored || binder.session.host == nullptr
                                         ? std::nullopt
                                         : unless_unknown(binder, written, [&] {
                                             return read_row_literal(binder, written, type);
                                           });
  if (value && binder.recording != nullptr && has_part(type.id, binder.catalog, is_object_name)) {
    const std::string text = stored_object_literal(*value, type.id, binder.catalog);
    record_literal(binder, literal, text, type);
    return binder.text_constant(text);
  }
  if (value && has_part(type.id, binder.catalog, is_date_or_time)) {
    const std::string text = types::to_text(*value, type.id, {.host = binder.session.host});
    binder.statement.reads_session = true;
    if (binder.recording != nullptr) {
      record_literal(binder, literal, text, type);
    }
    return binder.text_constant(text);
  }
  return literal;
}

}  // namespace

bool depends_on_session(std::string_view text, TypeId type) {
  const TypeId scalar = types::is_array(type) ? types::element_of(type) : type;
  if (types::is_range(scalar)) {
    return depends_on_session(text, types::bound_type_of(scalar));
  }
  if (scalar == TypeId::kTimestampTz) {
    return true;
  }
  if (types::type_info(scalar).category != types::Category::kDateTime) {
    return false;
  }
  // Only a year or an hour at the start settles the order of the fields.
  const std::size_t digits = text.find_first_not_of("0123456789");
  const bool is_plain =
      digits < text.size() &&
      (scalar == TypeId::kTime ? text[digits] == ':' : digits == 4 && text[digits] == '-');
  return !is_plain || std::ranges::any_of(text, absl::ascii_isalpha);
}

ExprPtr read_literal(Binder& binder, const ExprPtr& literal, Type type) {
  const Value written = literal->as<bound::Constant>()->value;
  if (written.is_null()) {
    return null_constant(type);
  }
  const std::string_view text = written.as_bytes();
  if (type.id == TypeId::kRegClass) {
    return read_regclass(binder, literal, text);
  }
  if (types::enum_of(type.id) != TypeId::kInvalid) {
    return read_enum(binder, literal, text, type);
  }
  if (types::holds_rows(type.id)) {     // Its fields are read by the catalog that it runs with.
    if (text.find('(') != text.npos) {  // An array may have no row in it.
      record_filled_row(binder, type.id);
    }
    const ExprPtr text = fix_row_literal(binder, literal, type);
    return text->as<bound::Constant>()->is_stored &&
                   has_part(type.id, binder.catalog, is_object_name)
               ? look_up_when_run(text, type)
               : read_when_run(text, type);
  }
  if (is_object_literal(type.id)) {
    return read_objects(binder, literal, type);
  }
  const Value value = read_in_session(binder, *literal->as<bound::Constant>(), type);
  if (depends_on_session(text, type.id)) {
    binder.statement.reads_session = true;
    if (binder.recording != nullptr) {
      record_literal(binder, literal, types::to_text(value, type.id, types::Context{}), type);
    }
  }
  return make_expr(bound::Constant{value}, type);
}

ExprPtr read_fitted_literal(Binder& binder, const ExprPtr& literal, Type type) {
  if (literal->as<bound::Constant>()->is_stored) {
    return literal;
  }
  const bool has_intervals =
      type.id == TypeId::kInterval || type.id == types::array_of(TypeId::kInterval);
  ExprPtr read = read_literal(binder, literal, has_intervals ? type : Type(type.id));
  const auto* constant = read->as<bound::Constant>();
  if (constant == nullptr || constant->value.is_null()) {
    return read;
  }
  const Value value = types::apply_typmod(constant->value, type, false, binder.statement.arena);
  if (binder.recording != nullptr && (has_intervals || !value.identical(constant->value))) {
    record_literal(binder, literal, types::to_text(value, type.id, types::Context{}), type.id);
  }
  return make_expr(bound::Constant{value}, type.id);
}

}  // namespace baton::sql::binding
