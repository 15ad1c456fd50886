#include "server/backup/manifest.h"

#include "base/bytes.h"
#include "log/file_format.h"

namespace baton::server {

BackupManifest BackupManifest::decode(std::string_view bytes, bool is_old) {
  ByteReader in(bytes);
  BackupManifest manifest{
      {in.varint(), in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<bool>()}};
  if (is_old) {
    manifest.began = manifest.facts.time;
    while (!in.done()) {
      manifest.files.push_back({std::string(in.sized()), in.varint(), in.varint()});
    }
    return manifest;
  }
  manifest.began = in.varint<std::int64_t>();
  manifest.is_scheduled = in.varint<bool>();
  manifest.redo = in.varint<Lsn>();
  manifest.proof = in.sized();
  manifest.log_parts = in.varint();
  do {
    PageLayer& layer =
        manifest.layers.emplace_back(PageLayer{std::string(in.sized()), in.varint()});
    if (!log::parse_numbered_name(layer.copy)) {
      throw SqlError(sqlstate::kDataCorrupted, "a manifest names parts outside its folder");
    }
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      layer.runs.push_back({in.varint(), in.varint(), in.varint<pages::ShardSet>()});
    }
  } while (!in.done());
  return manifest;
}

std::string BackupManifest::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(facts.cluster).varint(facts.end).varint(facts.time).varint(facts.has_archive);
  out.varint(began).varint(is_scheduled).varint(redo).sized(proof).varint(log_parts);
  for (const PageLayer& layer : layers) {
    out.sized(layer.copy).varint(layer.bytes).varint(layer.runs.size());
    for (const PartRun& run : layer.runs) {
      out.varint(run.first).varint(run.count).varint(run.shards);
    }
  }
  return bytes;
}

}  // namespace baton::server
