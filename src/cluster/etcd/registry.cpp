#include "cluster/etcd/registry.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/forms.h"
#include "cluster/json.h"
#include "cluster/protocol/region.h"

namespace baton::cluster {
namespace {

using nlohmann::json;

constexpr std::string_view kFounders = "founders/";
constexpr std::string_view kMembers = "members/";

std::string decode(const json& base64) {
  std::string bytes;
  absl::Base64Unescape(base64.get<std::string>(), &bytes);
  return bytes;
}

// etcd writes 64-bit numbers as strings, and leaves out whatever is empty.
void parse_range(const json& range, std::size_t prefix_length, RegistryContents& contents) {
  if (range.contains("count") && !range.contains("kvs")) {
    contents.member_count = json::parse(range.at("count").get<std::string>());
  }
  for (const json& entry : range.value("kvs", json::array())) {
    const std::string key = decode(entry.at("key")).substr(prefix_length);
    json value = json::parse(decode(entry.at("value")));
    const std::uint64_t revision = json::parse(entry.at("mod_revision").get<std::string>());
    if (!key.starts_with(kMembers)) {
      contents.revisions[key] = revision;
    }
    if (key == "id") {
      contents.cluster_id = value;
    } else if (key == "generation") {
      contents.state.record.generation = value;
    } else if (key == "record") {
      value["revision"] = revision;
      value["generation"] = contents.state.record.generation;  // Its key sorts earlier.
      contents.state.record = value;
    } else if (key == "enrolment") {
      contents.last_enrolment = value;
    } else if (key == "note") {
      contents.state.note = value;
    } else if (key.starts_with(kMembers)) {
      contents.members[key.substr(kMembers.size())] = value;
      contents.enrolled_at[key.substr(kMembers.size())] = revision;
    } else if (key.starts_with(kFounders)) {
      contents.founders.push_back(key.substr(kFounders.size()));
    } else if (key == "objector") {
      contents.objector = value;
    } else if (key == "password") {
      contents.password = value;
    }
  }
}

RegistryContents parse_responses(const json& responses, std::size_t prefix_length) {
  RegistryContents contents;
  for (const json& response : responses) {
    if (response.contains("response_range")) {
      parse_range(response.at("response_range"), prefix_length, contents);
    }
  }
  return contents;
}

// The first key that comes after all those that start with `prefix`.
std::string past(std::string prefix) {
  ++prefix.back();
  return prefix;
}

json range(const std::string& from, const std::string& to, bool count_only = false) {
  return {{"request_range",
           {{"key", absl::Base64Escape(from)},
            {"range_end", absl::Base64Escape(to)},
            {"count_only", count_only}}}};
}

json has_revision(const std::string& key, std::uint64_t revision) {
  return {{"key", key},
          {"target", "MOD"},
          {"result", "EQUAL"},
          {"mod_revision", std::to_string(revision)}};
}

json has_value(const std::string& key, const json& value) {
  return {{"key", key},
          {"target", "VALUE"},
          {"result", "EQUAL"},
          {"value", absl::Base64Escape(value.dump())}};
}

// The revision is etcd's own, and the generation has a key to itself.
json as_stored(const Record& record) {
  json value = record;
  value.erase("revision");
  value.erase("generation");
  return value;
}

}  // namespace

EtcdRegistry::EtcdRegistry(const Settings& settings)
    : settings_(settings),
      prefix_(fmt::format("/baton/{}/", settings.name)),
      client_(settings.etcd, settings.etcd_tls) {}

RegistryContents EtcdRegistry::read() { return transact({}, {}); }

RegistryContents EtcdRegistry::read_all_members() {
  const absl::Cleanup narrows = [this, name = std::exchange(narrowed_to_, {})] { narrow(name); };
  return read();
}

RegistryContents EtcdRegistry::add_founder(const std::string& name) {
  return transact({{std::string(kFounders) + name, true}}, {{"record", 0}});
}

RegistryContents EtcdRegistry::set_objector(const std::string& name, std::uint64_t revision) {
  return transact({{"objector", name.empty() ? json() : json(name)}}, {{"record", revision}});
}

RegistryContents EtcdRegistry::create() {
  const Names& voters = settings_.first_voters;
  // A partner that has the data objects to anything but its own standby.
  const bool is_let = read().objector == name_abroad(settings_.standby_of.name, "");
  // A standby takes its partner's version, and must not raise that by being promoted.
  const ClusterVersion version =
      settings_.standby_of.name.empty() ? kThisRelease.newest : version_of(NewForm::kRegions);
  return found(random_hex(16),
               {.primary = voters.front(),
                .voters = voters,
                .version = version,
                .region = settings_.first_region()},
               {}, {{"record", 0}, {"objector", is_let ? revisions_.at("objector") : 0}});
}

RegistryContents EtcdRegistry::recreate(const std::string& cluster_id, const Record& record,
                                        Tip note, std::uint64_t revision) {
  return found(cluster_id, record, note, {{"record", revision}});
}

RegistryContents EtcdRegistry::found(const std::string& cluster_id, const Record& record, Tip note,
                                     const Revisions& expected) {
  Writes writes = {
      {"id", cluster_id}, {"generation", random_hex(16)}, {"record", as_stored(record)},
      {"note", note},     {"placement", nullptr},         {"objector", nullptr}};
  for (const std::string& founder : settings_.first_voters) {
    writes[std::string(kFounders) + founder] = nullptr;
  }
  return transact(writes, expected);
}

RegistryContents EtcdRegistry::enrol(const Member& member, std::uint64_t revision) {
  const std::string key = std::string(kMembers) + member.name;
  return transact({{key, member}, {"enrolment", random_hex(8)}}, {{key, revision}});
}

RegistryContents EtcdRegistry::strike_off(const std::string& name, std::uint64_t revision) {
  const std::string key = std::string(kMembers) + name;
  return transact({{key, nullptr}}, {{key, revision}});
}

RegistryContents EtcdRegistry::set_password(const std::string& sealed) {
  return transact({{"password", sealed}}, {});
}

RegistryContents EtcdRegistry::perform(const RegistryRequest& request,
                                       const std::string& generation) {
  Writes writes;
  Revisions expected = {{"record", request.revision}};
  if (request.record) {
    writes["record"] = as_stored(*request.record);
    expected["objector"] = 0;
  }
  if (request.note) {
    writes["note"] = *request.note;
  }
  return transact(writes, expected, generation);
}

RegistryContents EtcdRegistry::transact(const Writes& writes, Revisions expected,
                                        const std::string& generation) {
  if (std::ranges::none_of(writes, [&](auto& write) { return expected.contains(write.first); })) {
    for (const auto& [name, value] : writes) {
      expected[name] = revisions_[name];
    }
  }
  const auto key = [&](const std::string& name) { return absl::Base64Escape(prefix_ + name); };
  json body = {{"failure", reads()}};
  for (const auto& [name, revision] : expected) {
    body["compare"].push_back(has_revision(key(name), revision));
  }
  if (!generation.empty()) {
    body["compare"].push_back(has_value(key("generation"), generation));
  }
  for (const auto& [name, value] : writes) {
    const json put = {{"key", key(name)}, {"value", absl::Base64Escape(value.dump())}};
    body["success"].push_back(value.is_null() ? json{{"request_delete_range", {{"key", key(name)}}}}
                                              : json{{"request_put", put}});
  }
  for (json& read : reads()) {
    body["success"].push_back(std::move(read));
  }
  try {
    RegistryContents contents =
        parse_responses(client_.transact(body).at("responses"), prefix_.size());
    revisions_ = contents.revisions;
    const Names& voters = contents.state.record.voters;
    const bool other_voters = std::exchange(voters_, voters) != voters;
    return other_voters && !narrowed_to_.empty() ? read() : contents;
  } catch (const json::exception& error) {
    throw RegistryError(fmt::format("etcd's answer makes no sense: {}", error.what()));
  }
}

json EtcdRegistry::reads() const {
  const std::string members = prefix_ + std::string(kMembers);
  json reads = json::array({range(members, past(members), true)});
  if (narrowed_to_.empty()) {
    reads.push_back(range(prefix_, past(prefix_)));
    return reads;
  }
  reads.push_back(range(prefix_, members));
  reads.push_back(range(past(members), past(prefix_)));
  Names names = voters_;
  names.push_back(narrowed_to_);
  for (const std::string& name : names) {
    reads.push_back(range(members + name, members + name + '\0'));
  }
  return reads;
}

void EtcdRegistry::probe() {
  client_.transact({{"success", json::array({range(prefix_, prefix_ + '\0')})}});
}

EtcdRegistry::Entry EtcdRegistry::swap_key(const std::string& cluster_id, const std::string& name,
                                           const std::optional<Entry>& change) {
  const std::string key = absl::Base64Escape(prefix_ + name);
  const json read = {{"request_range", {{"key", key}}}};
  const std::string id_key = prefix_ + "id";
  const json read_id = range(id_key, id_key + '\0');
  json body = {{"success", json::array({read_id})}, {"failure", json::array({read_id, read})}};
  if (change) {
    body["compare"].push_back(has_value(absl::Base64Escape(id_key), cluster_id));
    body["compare"].push_back(has_revision(key, change->revision));
    body["success"].push_back(
        {{"request_put", {{"key", key}, {"value", absl::Base64Escape(change->value)}}}});
  }
  body["success"].push_back(read);
  const json responses = client_.transact(body).at("responses");
  if (parse_responses(json::array({responses.front()}), prefix_.size()).cluster_id != cluster_id) {
    throw RegistryError("etcd does not know this cluster");
  }
  const json& answer = responses.back().at("response_range");
  Entry entry;
  if (answer.contains("kvs")) {
    const json& found = answer.at("kvs").at(0);
    entry = {decode(found.at("value")), std::stoull(found.at("mod_revision").get<std::string>())};
  }
  return entry;
}

}  // namespace baton::cluster
