#include "catalog/source_change.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/forms.h"
#include "txn/store.h"

namespace baton::catalog {

std::string SourceChange::digest_of(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::string SourceChange::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(kind).varint(table).sized(schema).sized(name);
  out.sized(object_schema).sized(object).sized(old_label).sized(new_label);
  for (const Share& share : shares) {
    out.varint(share.publication).sized(share.name).varint(share.before).varint(share.after);
  }
  return bytes;
}

SourceChange SourceChange::decode(ByteReader& in) {
  SourceChange change{in.varint<Kind>(), in.varint<Oid>()};
  for (std::string* text : {&change.schema, &change.name, &change.object_schema, &change.object,
                            &change.old_label, &change.new_label}) {
    *text = in.sized();
  }
  while (!in.done()) {
    change.shares.push_back({in.varint<Oid>(), std::string(in.sized()), in.varint<ChangeKinds>(),
                             in.varint<ChangeKinds>()});
  }
  return change;
}

bool logs_source_changes(txn::Transaction& transaction) {
  return admits(transaction.store().log().version(), NewForm::kSourceChanges);
}

}  // namespace baton::catalog
