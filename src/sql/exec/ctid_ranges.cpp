#include "sql/exec/ctid_ranges.h"

#include <algorithm>
#include <cstdint>

#include "tree/node.h"
#include "types/array.h"

namespace baton::sql::exec {

CtidRanges::CtidRanges(const plan::KeyMatch& ctids, State& state)
    : takes_arrays_(ctids.kind == plan::KeyMatch::Kind::kArrayElements),
      sources_(make_evaluators(ctids.values, {state})) {}

// A ctid is a key and then a hash, unless a client has made it up.
void CtidRanges::add(Value ctid) {
  constexpr std::size_t kHashBytes = sizeof(std::uint64_t);
  const std::string_view bytes = ctid.is_null() ? "" : ctid.as_bytes();
  if (bytes.size() >= kHashBytes && bytes.size() - kHashBytes <= tree::kMaxKeyBytes) {
    keys_.push_back(arena_.copy(bytes.substr(0, bytes.size() - kHashBytes)));
  }
}

void CtidRanges::start() {
  release();
  for (const EvaluatorPtr& source : sources_) {
    if (const Value value = source->scalar(arena_); takes_arrays_ && !value.is_null()) {
      std::ranges::for_each(types::Array::unpack(value).elements, [this](Value one) { add(one); });
    } else {
      add(value);
    }
  }
  std::ranges::sort(keys_);
  keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
}

std::optional<txn::KeyRange> CtidRanges::next() {
  if (given_ == keys_.size()) {
    return std::nullopt;
  }
  const std::string_view key = keys_[given_++];
  upper_.assign(key).push_back('\0');
  return txn::KeyRange{key, upper_};
}

std::size_t CtidRanges::release() {
  keys_.clear();
  given_ = 0;
  arena_.reset();
  return keys_.capacity();
}

}  // namespace baton::sql::exec
