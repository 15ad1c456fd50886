#include "types/id_snapshot.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "types/codecs/codecs.h"
#include "types/functions/builtins.h"
#include "types/row_list.h"

namespace baton::types {
namespace {

Value value_of(IdSnapshot snapshot, Context& context) {
  std::vector<std::int64_t>& ids = snapshot.in_progress;
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return Value::of_bytes(context.arena->copy(snapshot.text()));
}

Value read_text(std::string_view text, Type /*type*/, Context& context) {
  return value_of(IdSnapshot::parse(text), context);
}

Value read_binary(std::string_view bytes, Type /*type*/, Context& context) {
  BinaryInput in(bytes);
  const auto count = in.read<std::uint32_t>();
  IdSnapshot snapshot{in.read<std::int64_t>(), in.read<std::int64_t>()};
  while (snapshot.in_progress.size() < count) {
    snapshot.in_progress.push_back(in.read<std::int64_t>());
  }
  in.finish();
  if (!snapshot.is_valid()) {
    throw_invalid_binary();
  }
  return value_of(std::move(snapshot), context);
}

void write_binary(Value value, const Context& /*context*/, std::string& out) {
  const IdSnapshot snapshot = IdSnapshot::parse(value.as_bytes());
  append_big_endian(static_cast<std::uint32_t>(snapshot.in_progress.size()), out);
  append_big_endian(snapshot.xmin, out);
  append_big_endian(snapshot.xmax, out);
  for (const std::int64_t id : snapshot.in_progress) {
    append_big_endian(id, out);
  }
}

void add_readers(Registry& registry, const std::string& prefix, TypeId snapshot, TypeId id) {
  registry.function(prefix + "snapshot_xmin", {snapshot}, id,
                    [](Text text) { return IdSnapshot::parse(text).xmin; });
  registry.function(prefix + "snapshot_xmax", {snapshot}, id,
                    [](Text text) { return IdSnapshot::parse(text).xmax; });
  registry.function(prefix + "visible_in_snapshot", {id, snapshot}, TypeId::kBool,
                    [](Int asked, Text text) { return IdSnapshot::parse(text).sees(asked); });
  registry.set_function(prefix + "snapshot_xip", {snapshot}, id,
                        list_opener([](Row row, RowList& rows) {
                          for (const Int each : IdSnapshot::parse(row[0].as_bytes()).in_progress) {
                            rows.add(Value::of_int(each));
                          }
                        }));
}

}  // namespace

IdSnapshot IdSnapshot::parse(std::string_view text) {
  const std::vector<std::string_view> parts = split(text, ':');
  const auto read = [](std::string_view digits, std::int64_t& id) {
    return absl::SimpleAtoi({digits.data(), digits.size()}, &id);
  };
  IdSnapshot snapshot;
  bool valid = parts.size() == 3 && read(parts[0], snapshot.xmin) && read(parts[1], snapshot.xmax);
  if (valid && !parts[2].empty()) {
    for (const std::string_view digits : split(parts[2], ',')) {
      valid = valid && read(digits, snapshot.in_progress.emplace_back());
    }
  }
  if (!valid || !snapshot.is_valid()) {
    throw_invalid_text("pg_snapshot", text);
  }
  return snapshot;
}

std::string IdSnapshot::text() const {
  return fmt::format("{}:{}:{}", xmin, xmax, fmt::join(in_progress, ","));
}

bool IdSnapshot::is_valid() const {
  return xmin > 0 && xmin <= xmax && std::ranges::is_sorted(in_progress) &&
         (in_progress.empty() || (in_progress.front() >= xmin && in_progress.back() < xmax));
}

bool IdSnapshot::sees(std::int64_t id) const {
  return id < xmax && !std::ranges::binary_search(in_progress, id);
}

const Codec codecs::kIdSnapshot = {read_text, codecs::write_bytes, read_binary, write_binary};

void add_id_snapshot_functions(Registry& registry) {
  add_readers(registry, "pg_", TypeId::kSnapshot, TypeId::kXid8);
  add_readers(registry, "txid_", TypeId::kTxidSnapshot, TypeId::kInt8);
  registry.function("xid", {TypeId::kXid8}, TypeId::kXid, [](Int id) { return id & UINT32_MAX; });
}

}  // namespace baton::types
