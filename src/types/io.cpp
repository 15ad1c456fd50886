#include "types/io.h"

#include "types/codecs/codecs.h"
#include "types/range.h"

namespace baton::types {
namespace {

Value refuse_input(std::string_view /*input*/, Type type, Context& /*context*/) {
  throw SqlError(sqlstate::kFeatureNotSupported, "cannot accept a value of type {}",
                 format_type(type));
}

void refuse_output(Value /*value*/, const Context& /*context*/, std::string& /*out*/) {
  throw SqlError(sqlstate::kFeatureNotSupported, "cannot display a value of a pseudo-type");
}

constexpr Codec kPseudo = {refuse_input, refuse_output, refuse_input, refuse_output};

constexpr std::pair<TypeId, const Codec*> kCodecs[] = {
    {TypeId::kInt8, &codecs::kInt8},
    {TypeId::kInt4, &codecs::kInt4},
    {TypeId::kText, &codecs::kText},
    {TypeId::kNumeric, &codecs::kNumeric},
    {TypeId::kTimestampTz, &codecs::kTimestampTz},
    {TypeId::kBool, &codecs::kBool},
    {TypeId::kInt2, &codecs::kInt2},
    {TypeId::kFloat4, &codecs::kFloat4},
    {TypeId::kFloat8, &codecs::kFloat8},
    {TypeId::kBpchar, &codecs::kText},
    {TypeId::kVarchar, &codecs::kText},
    {TypeId::kUnknown, &codecs::kText},
    {TypeId::kDate, &codecs::kDate},
    {TypeId::kTime, &codecs::kTime},
    {TypeId::kTimestamp, &codecs::kTimestamp},
    {TypeId::kInterval, &codecs::kInterval},
    {TypeId::kBytea, &codecs::kBytea},
    {TypeId::kUuid, &codecs::kUuid},
    {TypeId::kJson, &codecs::kJson},
    {TypeId::kJsonb, &codecs::kJsonb},
    {TypeId::kName, &codecs::kName},
    {TypeId::kInet, &codecs::kInet},
    {TypeId::kCidr, &codecs::kCidr},
    {TypeId::kBit, &codecs::kBits},
    {TypeId::kVarbit, &codecs::kBits},
    {TypeId::kRefCursor, &codecs::kText},
    {TypeId::kTid, &codecs::kTid},
    {TypeId::kChar, &codecs::kChar},
    {TypeId::kOid, &codecs::kOid},
    {TypeId::kXid, &codecs::kOid},
    {TypeId::kXid8, &codecs::kXid8},
    {TypeId::kSnapshot, &codecs::kIdSnapshot},
    {TypeId::kTxidSnapshot, &codecs::kIdSnapshot},
    {TypeId::kLsn, &codecs::kLsn},
    {TypeId::kAclItem, &codecs::kText},
    {TypeId::kNodeTree, &codecs::kText},
    {TypeId::kInt2Vector, &codecs::kVector},
    {TypeId::kOidVector, &codecs::kVector},
    {TypeId::kRecord, &codecs::kRecord},
    {TypeId::kVoid, &codecs::kVoid},
    {TypeId::kRegProc, &codecs::kRegProc},
    {TypeId::kRegProcedure, &codecs::kRegProcedure},
    {TypeId::kRegOper, &codecs::kRegOper},
    {TypeId::kRegOperator, &codecs::kRegOperator},
    {TypeId::kRegClass, &codecs::kRegClass},
    {TypeId::kRegType, &codecs::kRegType},
    {TypeId::kRegNamespace, &codecs::kRegNamespace},
    {TypeId::kRegRole, &codecs::kRegRole},
};

}  // namespace

const Codec& codec_of(TypeId id) {
  for (const auto& [type, codec] : kCodecs) {
    if (type == id) {
      return *codec;
    }
  }
  if (is_row_type(id)) {
    return codecs::kRecord;
  }
  if (is_range(id)) {
    return codecs::kRange;
  }
  return is_enum(id) ? codecs::kEnum : (is_array(id) ? codecs::kArray : kPseudo);
}

void append_sized(Value value, Writer write, const Context& context, std::string& out) {
  append_big_endian<std::int32_t>(-1, out);
  if (!value.is_null()) {
    const std::size_t start = out.size();
    write(value, context, out);
    store(&out[start - 4], swap_bytes(static_cast<std::uint32_t>(out.size() - start)));
  }
}

}  // namespace baton::types
