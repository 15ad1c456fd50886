#include "sql/system/operator_classes.h"

#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/well_known.h"
#include "types/ordering.h"

namespace baton::sql::system {
namespace {

using enum types::TypeId;
using types::TypeId;

// PostgreSQL's own OIDs for these differ between its versions, so clients cannot rely on them.
constexpr types::Oid kFirstClass = 10'000;

// The type whose class serves this one.
TypeId input_type(TypeId type) {
  if (types::is_array(type) || types::is_enum(type)) {
    return types::is_enum(type) ? kAnyEnum : kAnyArray;
  }
  return type == kVarchar ? kText : (types::is_object_id(type) ? kOid : type);
}

}  // namespace

types::Oid operator_class_of(TypeId type) { return kFirstClass + raw(input_type(type)); }

void pg_opclass_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const types::TypeInfo& type : types::all_types()) {
    const bool generic = type.id == kAnyArray || type.id == kAnyEnum;
    if (generic || (input_type(type.id) == type.id && type.id != kUnknown &&
                    types::find_ordering(type.id) != nullptr)) {
      rows.add({{"oid", operator_class_of(type.id)},
                {"opcmethod", kBtreeMethod},
                {"opcname", std::string(type.name.substr(generic ? 3 : 0)) + "_ops"},
                {"opcnamespace", catalog::kSystemSchema},
                {"opcowner", catalog::kBootstrapRole},
                {"opcintype", type.id},
                {"opcdefault", true}});
    }
  }
}

}  // namespace baton::sql::system
