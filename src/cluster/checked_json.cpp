#include "cluster/checked_json.h"

#include <xxhash.h>

#include "base/error.h"
#include "io/private_file.h"

namespace baton::cluster {
namespace {

constexpr int kUncheckedJsonFormat = 1;
constexpr int kCheckedJsonFormat = 2;

// Members are printed in the order of their names, so the text is the same after parsing.
std::uint64_t checksum_of(const nlohmann::json& object) {
  const std::string text = object.dump();
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

void write_checked_json(const std::filesystem::path& file, nlohmann::json object) {
  object["format"] = kCheckedJsonFormat;
  const std::uint64_t checksum = checksum_of(object);
  object["checksum"] = checksum;
  io::write_private_file(file, object.dump());
}

nlohmann::json read_checked_json(const std::filesystem::path& file) {
  using nlohmann::json;
  json object = json::parse(io::read_private_file(file), nullptr, /*allow_exceptions=*/false);
  if (object.is_object()) {
    const json checksum = object.value("checksum", json());
    const bool has_checksum = object.erase("checksum") != 0;
    if (has_checksum ? checksum == checksum_of(object)
                     : object.value("format", json()) == kUncheckedJsonFormat) {
      return object;
    }
  }
  throw SqlError(sqlstate::kDataCorrupted, "the file is damaged");
}

}  // namespace baton::cluster
