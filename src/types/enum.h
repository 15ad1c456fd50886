// Enum types. The catalog holds their labels, and a Context's host finds them.
//
// A value's bytes, also on disk, are its type's OID and then its label's rank. Ranks compare as
// bytes and never change, and another always fits between two. So rows and indexes stay as they are
// when a label is added or renamed, and only reading and printing a value need the catalog.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "types/context.h"
#include "types/value.h"

namespace baton::types {

struct Field;

struct EnumLabel {
  Oid oid = 0;
  std::string text;
  std::string rank;
};

struct EnumType {
  TypeId id() const { return TypeId{oid}; }
  Value value_of(const EnumLabel& label, Arena& arena) const;

  Oid oid = 0;
  Oid schema = 0;
  std::string name;
  std::vector<EnumLabel> labels;  // In order of rank.
  std::string comment;
};

// Which version of an enum is wanted: that for new values, the statement's, or the newest.
enum class EnumUse : std::uint8_t { kRead, kPrint, kPrintNewest };

struct RowField {
  bool operator==(const RowField&) const = default;

  std::string name;
  Type type;
};
using RowShape = std::vector<RowField>;

class EnumHost : public Host {
 public:
  // Of a row type (record.h). Nothing if there is none.
  virtual std::optional<RowShape> find_row_shape(TypeId /*id*/) { return std::nullopt; }
  // Whether a running function may hold records from before or after a change of a table's columns.
  virtual bool spans_a_schema_change() { return false; }
  // If so, this rearranges such a record's fields before they become those of `shape` by position.
  // `origin` is the relation that they were read from, or 0 if that is not known.
  virtual void realign(std::vector<Field>& /*fields*/, Oid /*origin*/, TypeId /*row_type*/,
                       const RowShape& /*shape*/, Context& /*context*/) {}
  // Gives a value of the base type the domain's modifier, and throws unless the domain allows it.
  virtual Value fit_domain(Value value, Type /*type*/, Context& /*context*/) { return value; }
  // Null if there is none. The result lasts until the next call.
  virtual const EnumType* find_enum(TypeId id, EnumUse use) = 0;
};

// An empty rank stands for no bound.
std::string rank_between(std::string_view low, std::string_view high);

// Throws 42704 if the type has been dropped.
const EnumType& find_enum(TypeId id, EnumUse use, const Context& context);
std::string_view rank_of(Value value);

// Knows one version of one enum, and leaves everything else to `other`, which may be null.
class OneEnum final : public EnumHost {
 public:
  explicit OneEnum(EnumType type, Host* other = nullptr) : type_(std::move(type)), other_(other) {}

  std::optional<std::string> object_name(TypeId kind, Oid oid) override;
  Oid object_oid(TypeId kind, std::string_view name) override;
  const EnumType* find_enum(TypeId id, EnumUse use) override;

 private:
  EnumType type_;
  Host* other_;
};

// As format_type(), but an enum has the name that the context's host gives it.
std::string format_type(Type type, const Context& context);

}  // namespace baton::types
