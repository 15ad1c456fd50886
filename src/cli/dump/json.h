// The JSON form of a manifest, which machines that share a dump also send each other.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/dump/manifest.h"

namespace baton::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Object, schema, name)

inline void to_json(nlohmann::json& json, const Step& step) {
  json = {{"sql", step.sql}, {"needs", step.needs}};
  if (!step.unless_type.empty()) {
    json["unless_type"] = step.unless_type;
  }
  if (!step.columns.empty()) {
    json["columns"] = step.columns;
  }
}
// In version 1 a step is only its SQL.
inline void from_json(const nlohmann::json& json, Step& step) {
  step = json.is_string() ? Step(json.get<std::string>()) : Step(json.at("sql"), json.at("needs"));
  step.unless_type = json.is_string() ? "" : json.value("unless_type", "");
  step.columns = json.is_string() ? "" : json.value("columns", "");
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleDefinition, name, creation, once_all_exist)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Definitions, roles, before_rows, sequence_states,
                                                indexes, after_indexes, views, after_views,
                                                privileges, database_privileges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Digest, rows, bytes, xxh3)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Part, file, table, columns, range, digest, place,
                                                object, generated)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableLayout::Column, name, type, base_type)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableLayout, object, columns)

// An unfinished restore knows its dump by the checksum of this, so an older one's gains no field.
inline void to_json(nlohmann::json& json, const Manifest& manifest) {
  json = {{"definitions", manifest.definitions}, {"parts", manifest.parts},
          {"position", manifest.position},       {"time", manifest.time},
          {"left_out", manifest.left_out},       {"next_id", manifest.next_id}};
  if (!manifest.tables.empty()) {
    json["tables"] = manifest.tables;
  }
  if (!manifest.id.empty()) {
    json["id"] = manifest.id;
  }
}
inline void from_json(const nlohmann::json& json, Manifest& manifest) {
  manifest = {.definitions = json.value("definitions", Definitions()),
              .parts = json.value("parts", std::vector<Part>()),
              .position = json.value("position", ""),
              .time = json.value("time", ""),
              .left_out = json.value("left_out", std::vector<std::string>()),
              .next_id = json.value("next_id", ""),
              .tables = json.value("tables", std::vector<TableLayout>()),
              .id = json.value("id", "")};
}

}  // namespace baton::cli
