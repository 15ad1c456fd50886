#include "server/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <set>
#include <sstream>

#include "base/error.h"
#include "cluster/etcd/etcd_client.h"
#include "io/private_file.h"
#include "runtime/socket.h"
#include "server/depot/depot.h"
#include "server/machine.h"
#include "sql/session/settings/settings.h"

namespace baton::server {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 5> kUnits = {"B", "kB", "MB", "GB", "TB"};
constexpr std::uint64_t kLeastMemoryBytes = 32 << 20;
constexpr std::size_t kLeastSecretLength = 16;
constexpr std::size_t kLongestName = 63;

void require(bool holds, std::string_view key, std::string_view rule) {
  if (!holds) {
    throw SqlError(sqlstate::kConfigFileError, "setting \"{}\" must be {}", key, rule);
  }
}

std::string format_size(std::uint64_t bytes) {
  std::size_t unit = 0;
  for (; unit + 1 < kUnits.size() && bytes != 0 && bytes % 1024 == 0; ++unit) {
    bytes /= 1024;
  }
  return fmt::format("{}{}", bytes, kUnits[unit]);
}

// Reads one table's keys, leaving a missing key's default alone, then refuses those left over.
class TableReader {
 public:
  TableReader(toml::table table, std::string prefix)
      : table_(std::move(table)), prefix_(std::move(prefix)) {}

  void text(std::string_view key, std::string& out) {
    take(key, "a string", [&](const toml::node& node) {
      out = node.value_or(std::string());
      return node.is_string();
    });
  }

  void path(std::string_view key, fs::path& out, const fs::path& folder) {
    std::string name;
    text(key, name);
    require(!is_url(name), prefix_ + std::string(key), "a path on this machine, not a URL");
    // Earlier releases took it as a name, and may have left data there.
    std::error_code unused;
    require(!name.starts_with('~') || fs::exists(folder / name, unused), prefix_ + std::string(key),
            "written in full, since only a shell knows what ~ means");
    if (!name.empty()) {
      out = folder / name;
    }
  }

  // A path, or the URL of a bucket.
  void location(std::string_view key, std::string& out, const fs::path& folder) {
    if (Place{table_[key].value_or(std::string())}.is_bucket()) {
      return text(key, out);
    }
    fs::path local;
    path(key, local, folder);
    out = local;
  }

  void flag(std::string_view key, bool& out) {
    take(key, "true or false", [&](const toml::node& node) {
      out = node.value_or(false);
      return node.is_boolean();
    });
  }

  bool has(std::string_view key) const { return table_.contains(key); }

  // Takes the key only if its value is `false`.
  bool is_false(std::string_view key) {
    return table_[key].value_exact<bool>() == false && table_.erase(key) == 1;
  }

  template <typename T>
  void number(std::string_view key, T& out, T most = std::numeric_limits<T>::max()) {
    take(key, fmt::format("a whole number from 0 to {}", most), [&](const toml::node& node) {
      const std::int64_t value = node.value_exact<std::int64_t>().value_or(-1);
      out = static_cast<T>(value);
      return value >= 0 && value <= most;
    });
  }

  void size(std::string_view key, std::uint64_t& out) {
    take(key, "a size such as \"512MB\" or \"4GB\"", [&](const toml::node& node) {
      const auto bytes = parse_size(node.value_or(std::string()));
      out = bytes.value_or(0);
      return bytes.has_value();
    });
  }

  void size(std::string_view key, std::optional<std::uint64_t>& out) {
    if (has(key)) {
      size(key, out.emplace());
    }
  }

  // Takes the key only if its value is such as "50%".
  void percentage(std::string_view key, double& out) {
    const std::string text = table_[key].value_or(std::string());
    if (text.ends_with('%')) {
      require(absl::SimpleAtod(text.substr(0, text.size() - 1), &out), key,
              "a number before its %");
      table_.erase(key);
    }
  }

  void list(std::string_view key, std::vector<std::string>& out) {
    take(key, "a list of strings", [&](const toml::node& node) {
      if (!node.is_array() || !node.is_homogeneous(toml::node_type::string)) {
        return false;
      }
      for (const toml::node& item : *node.as_array()) {
        out.push_back(item.value_or(std::string()));
      }
      return true;
    });
  }

  std::optional<TableReader> table(std::string_view key) {
    std::optional<TableReader> inner;
    take(key, "a table", [&](const toml::node& node) {
      if (node.is_table()) {
        inner.emplace(*node.as_table(), fmt::format("{}{}.", prefix_, key));
      }
      return inner.has_value();
    });
    return inner;
  }

  void refuse_the_rest() const {
    if (!table_.empty()) {
      throw SqlError(sqlstate::kConfigFileError, "unknown setting \"{}{}\"", prefix_,
                     table_.cbegin()->first.str());
    }
  }

 private:
  template <typename Read>
  void take(std::string_view key, std::string_view rule, Read read) {
    if (const toml::node* node = table_.get(key)) {
      require(read(*node), prefix_ + std::string(key), rule);
      table_.erase(key);
    }
  }

  toml::table table_;
  std::string prefix_;
};

void require_name(std::string_view name, std::string_view key) {
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  require(!name.empty() && name.size() <= kLongestName && std::ranges::all_of(name, allowed), key,
          "a name of 1 to 63 letters, digits, hyphens and underscores");
}

runtime::TlsFiles etcd_files(const Config& config) {
  const runtime::TlsFiles& own = config.cluster->etcd_tls;
  return own.certificate.empty() ? config.tls.value_or(runtime::TlsFiles{}) : own;
}

// Nothing leaves the machine unencrypted, unless the file says `tls = false`.
void validate_encryption(const Config& config) {
  if (config.tls) {
    require(!config.tls->certificate.empty(), "tls.certificate", "this node's certificate file");
    require(!config.tls->key.empty(), "tls.key", "the file with the certificate's key");
  }
  require(config.tls || config.trusts_network || runtime::Address{config.host}.is_loopback(), "tls",
          "given when \"host\" is beyond loopback. Add a [tls] table, as `baton init` does, or "
          "set tls = false on a private network");
  const cluster::Settings settings = config.cluster.value_or(cluster::Settings{});
  cluster::Names urls = settings.etcd;
  urls.insert(urls.end(), settings.standby_of.etcd.begin(), settings.standby_of.etcd.end());
  for (const std::string& text : urls) {
    const cluster::Endpoint url = *cluster::Endpoint::parse(text);
    require(url.encrypted || config.trusts_network || url.address.is_loopback(), "cluster.etcd",
            "https addresses beyond loopback, unless tls = false");
    require(!url.encrypted || !etcd_files(config).authority.empty(), "tls.authority",
            "the certificate that signed etcd's, since etcd has an https address");
  }
}

void validate_cluster(const cluster::Settings& settings) {
  require_name(settings.name, "cluster.name");
  require(settings.secret.text.size() >= kLeastSecretLength, "cluster.secret",
          "at least 16 characters long");
  const auto is_endpoint = [](const std::string& url) {
    return cluster::Endpoint::parse(url).has_value();
  };
  require(!settings.etcd.empty() && std::ranges::all_of(settings.etcd, is_endpoint), "cluster.etcd",
          "a list of addresses such as \"https://10.0.0.1:2379\"");
  if (const cluster::Partner& partner = settings.standby_of; partner != cluster::Partner{}) {
    require_name(partner.name, "cluster.standby_of.name");
    require(partner.name != settings.name, "cluster.standby_of.name", "another cluster's");
    require(!partner.etcd.empty() && std::ranges::all_of(partner.etcd, is_endpoint),
            "cluster.standby_of.etcd", "that cluster's cluster.etcd");
    require(settings.page_copies == 0, "cluster.page_copies",
            "0 in a standby, since standbys do not support page servers");
  }
  require(
      settings.standby_lease == std::chrono::seconds(0) ||
          (settings.standby_lease >= std::chrono::seconds(2) &&
           settings.standby_lease <= std::chrono::minutes(10) && !settings.standby_of.name.empty()),
      "cluster.standby_of.lease", R"(a time from "2s" to "10min", or "0s" for none)");
  const std::set<std::string> voters(settings.first_voters.begin(), settings.first_voters.end());
  require(voters.size() == settings.first_voters.size() && voters.size() >= 2 && voters.size() <= 3,
          "cluster.first_voters", "two or three different node names");
  for (const std::string& voter : voters) {
    require_name(voter, "cluster.first_voters");
  }
}

std::optional<runtime::TlsFiles> read_tls_files(TableReader& outer, std::string_view key,
                                                const fs::path& folder) {
  std::optional<runtime::TlsFiles> files;
  if (auto inner = outer.table(key)) {
    inner->path("certificate", files.emplace().certificate, folder);
    inner->path("key", files->key, folder);
    inner->path("authority", files->authority, folder);
    inner->refuse_the_rest();
  }
  return files;
}

void read_archive(TableReader& top, const fs::path& folder, Config& config) {
  top.location("archive_dir", config.archive.location, folder);
  top.path("archive_key_file", config.archive_key_file, folder);
  config.archive.key = EnvelopeKey::read(config.archive_key_file);
  top.text("backup_interval", config.backup_interval);
  top.size("backup_rate", config.backup_rate);
  unsigned kept = UINT_MAX;
  top.number("backups_kept", kept, 1'000'000U);
  config.backups_kept = kept != UINT_MAX ? std::optional(kept) : std::nullopt;
  if (auto inner = top.table("s3")) {
    require(config.archive.is_bucket(), "s3", "left out unless archive_dir starts with s3://");
    S3Access& s3 = config.archive.s3;
    inner->text("endpoint", s3.endpoint);
    inner->text("region", s3.region);
    inner->text("access_key", s3.access_key);
    inner->text("secret_key", s3.secret_key);
    inner->path("authority", s3.authority, folder);
    inner->refuse_the_rest();
  }
}

void validate_archive(const Config& config) {
  require(
      !config.archive.location.empty() || (config.archive_key_file.empty() &&
                                           config.backup_interval.empty() && !config.backups_kept),
      "archive_dir", "given with archive_key_file, backup_interval or backups_kept");
  require(config.backup_interval == "off" || backup_interval_of(config) >= std::chrono::seconds(1),
          "backup_interval", R"(a time from "1s" to "24d", such as "12h", or "off")");
  require(config.backup_rate >= 1 << 20, "backup_rate", "at least 1MB");
  Depot::open(config.archive);  // It checks a bucket's settings, and touches nothing.
}

void write_archive(const Config& config, const fs::path& file, toml::table& table) {
  const Place& archive = config.archive;
  if (archive.is_bucket()) {
    table.insert("archive_dir", archive.location);
    table.insert("s3", toml::table{{"endpoint", archive.s3.endpoint},
                                   {"region", archive.s3.region},
                                   {"access_key", archive.s3.access_key},
                                   {"secret_key", archive.s3.secret_key},
                                   {"authority", seen_from(file, archive.s3.authority)}});
  } else if (!archive.location.empty()) {
    table.insert("archive_dir", seen_from(file, archive.location));
  }
  if (!config.archive_key_file.empty()) {
    table.insert("archive_key_file", seen_from(file, config.archive_key_file));
  }
  if (!config.backup_interval.empty()) {
    table.insert("backup_interval", config.backup_interval);
  }
  if (config.backup_rate != Config().backup_rate) {
    table.insert("backup_rate", format_size(config.backup_rate));
  }
  if (config.backups_kept) {
    table.insert("backups_kept", *config.backups_kept);
  }
}

std::optional<std::chrono::milliseconds> time_with_unit(const std::string& text) {
  return !text.empty() && absl::ascii_isalpha(text.back()) ? sql::parse_milliseconds(text)
                                                           : std::nullopt;
}

Config from_toml(toml::table table, const fs::path& folder) {
  Config config;
  TableReader top(std::move(table), "");
  const bool named = top.has("name");
  top.text("name", config.name);
  top.path("data_dir", config.data_dir, folder);
  top.path("log_dir", config.log_dir, folder);
  read_archive(top, folder, config);
  top.text("host", config.host);
  top.number("port", config.port);
  top.number("peer_port", config.peer_port);
  top.number("http_port", config.http_port);
  top.percentage("memory", config.memory_percent);
  top.size("memory", config.memory_bytes);
  top.size("retention", config.retention_bytes);
  top.size("slot_retention", config.slot_retention_bytes);
  top.text("history", config.history);
  top.number("workers", config.workers, 256U);
  top.flag("pin_workers", config.pin_workers);
  top.number("max_connections", config.max_connections, 1'000'000U);
  top.size("temp_file_limit", config.temp_file_bytes);
  top.text("log_min_duration_statement", config.log_min_duration_statement);
  top.text("metrics_token", config.metrics_token);
  top.text("user", config.user);
  top.text("database", config.database);
  top.text("password_verifier", config.password_verifier);
  top.flag("page_server", config.page_server);
  top.text("zone", config.zone);
  top.flag("never_votes", config.never_votes);
  top.flag("borrowing", config.borrowing);
  config.trusts_network = top.is_false("tls");
  config.tls = read_tls_files(top, "tls", folder);
  if (auto inner = top.table("cluster")) {
    require(named, "name", "given, above [cluster], for a node of a cluster");
    cluster::Settings& settings = config.cluster.emplace();
    inner->text("name", settings.name);
    inner->text("secret", settings.secret.text);
    settings.secret.encrypts = config.tls.has_value();
    if (const auto files = read_tls_files(*inner, "etcd_tls", folder)) {
      require(!files->certificate.empty() && !files->key.empty() && !files->authority.empty(),
              "cluster.etcd_tls", "a table with certificate, key and authority");
      settings.etcd_tls = *files;
    }
    settings.etcd_tls = etcd_files(config);
    inner->list("etcd", settings.etcd);
    inner->list("first_voters", settings.first_voters);
    inner->number("page_copies", settings.page_copies, 8U);
    if (auto source = inner->table("standby_of")) {
      source->text("name", settings.standby_of.name);
      require_name(settings.standby_of.name, "cluster.standby_of.name");
      source->list("etcd", settings.standby_of.etcd);
      std::string lease;
      source->text("lease", lease);
      settings.standby_lease = lease_of(lease);
      source->refuse_the_rest();
    }
    inner->refuse_the_rest();
  }
  top.refuse_the_rest();
  validate(config);
  return config;
}

toml::table to_toml(const runtime::TlsFiles& files, const fs::path& file) {
  return toml::table{{"certificate", seen_from(file, files.certificate)},
                     {"key", seen_from(file, files.key)},
                     {"authority", seen_from(file, files.authority)}};
}

toml::array to_toml(const std::vector<std::string>& items) {
  toml::array array;
  array.insert(array.cend(), items.begin(), items.end());
  return array;
}

}  // namespace

void validate(const Config& config) {
  require_name(config.name, "name");
  require(!config.data_dir.empty(), "data_dir", "the folder to keep data in");
  validate_archive(config);
  require(!config.host.empty(), "host", "an address or a host name");
  require(config.port != 0, "port", "from 1 to 65535");
  require(config.peer_port != config.port, "peer_port", "different from port");
  require(config.http_port != config.port &&
              (config.http_port == 0 || config.http_port != config.peer_port),
          "http_port", "different from port and peer_port");
  require(config.metrics_token.size() >= kLeastSecretLength ||
              (config.metrics_token.empty() &&
               (config.http_port == 0 || runtime::Address{config.host}.is_loopback())),
          "metrics_token",
          "at least 16 characters long, and given if http_port is beyond loopback");
  require(config.memory_bytes.value_or(kLeastMemoryBytes) >= kLeastMemoryBytes, "memory",
          "at least 32MB");
  require(config.memory_percent > 0 && config.memory_percent <= 90, "memory",
          "above 0% and at most 90%");
  require(config.slot_retention_bytes >= 32 << 20, "slot_retention", "at least 32MB");
  require(config.retention_bytes >= 1 << 20, "retention", "at least 1MB");
  require(config.history == "off" || history_of(config) >= std::chrono::seconds(1), "history",
          R"(a time from "1s" to "24d", such as "1h", or "off")");
  require(config.max_connections != 0, "max_connections", "at least 1");
  const auto slow = sql::parse_milliseconds(config.log_min_duration_statement);
  require(slow && slow->count() >= -1, "log_min_duration_statement",
          R"(a time such as "250ms", or "-1")");
  require(!config.user.empty(), "user", "a user name");
  require(!config.database.empty(), "database", "a database name");
  require(absl::StartsWith(config.password_verifier, "SCRAM-SHA-256$"), "password_verifier",
          "a SCRAM-SHA-256 verifier");
  if (config.cluster) {
    require(config.host != "0.0.0.0" && config.host != "::", "host",
            "an address that other nodes can reach");
    validate_cluster(*config.cluster);
  }
  require(!config.page_server || (config.cluster && config.cluster->page_copies > 0), "page_server",
          "false unless cluster.page_copies is set");
  require(!config.page_server || std::ranges::count(config.cluster->first_voters, config.name) == 0,
          "page_server", "false on a node in cluster.first_voters");
  if (!config.zone.empty()) {
    require_name(config.zone, "zone");
  }
  require(!config.never_votes || config.cluster, "never_votes", "false on a standalone node");
  require(!config.borrowing || (config.cluster && !config.page_server &&
                                std::ranges::count(config.cluster->first_voters, config.name) == 0),
          "borrowing", "false on a standalone node, a page server or one of cluster.first_voters");
  validate_encryption(config);
}

std::uint64_t memory_of(const Config& config) {
  static const auto available = static_cast<double>(available_memory());
  const auto share = static_cast<std::uint64_t>(available * config.memory_percent / 100);
  return config.memory_bytes.value_or(std::max(share, kLeastMemoryBytes));
}

std::optional<std::chrono::milliseconds> backup_interval_of(const Config& config) {
  return time_with_unit(config.backup_interval.empty() ? "1d" : config.backup_interval);
}

std::chrono::milliseconds history_of(const Config& config) {
  return time_with_unit(config.history).value_or(std::chrono::milliseconds());
}

std::chrono::milliseconds lease_of(const std::string& text) {
  return text.empty() ? cluster::kDefaultStandbyLease
                      : time_with_unit(text).value_or(std::chrono::milliseconds(-1));
}

bool is_url(const std::string& text) {
  return RE2::PartialMatch(text, R"(^\s*[A-Za-z][A-Za-z0-9+.-]*:/)");
}

std::optional<std::uint64_t> parse_size(std::string_view text) {
  std::uint64_t count = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  const auto unit = absl::StripAsciiWhitespace({rest, text.size() - (rest - text.data())});
  for (std::size_t i = 0; error == std::errc() && i < kUnits.size(); ++i) {
    const bool fits = count <= std::numeric_limits<std::uint64_t>::max() >> (10 * i);
    if (fits && absl::EqualsIgnoreCase(unit, {kUnits[i].data(), kUnits[i].size()})) {
      return count << (10 * i);
    }
  }
  return std::nullopt;
}

std::string seen_from(const fs::path& file, const fs::path& path) {
  const fs::path inside = path.lexically_relative(fs::absolute(file).parent_path());
  return inside.empty() || *inside.begin() == ".." ? path : inside;
}

Config read_config(const fs::path& file) {
  try {
    const std::string text = io::read_private_file(file);
    return from_toml(toml::parse(text), fs::absolute(file).parent_path());
  } catch (const toml::parse_error& error) {
    throw SqlError(sqlstate::kConfigFileError, "{}, line {}: {}", file.string(),
                   error.source().begin.line, error.description());
  } catch (const SqlError& error) {
    throw SqlError(sqlstate::kConfigFileError, "{}: {}", file.string(), error.message);
  }
}

void write_config(const Config& config, const fs::path& file) {
  validate(config);
  toml::table table{{"name", config.name},
                    {"data_dir", config.data_dir.string()},
                    {"host", config.host},
                    {"port", config.port},
                    {"peer_port", config.peer_port},
                    {"http_port", config.http_port},
                    {"memory", config.memory_bytes ? format_size(*config.memory_bytes)
                                                   : fmt::format("{:.3g}%", config.memory_percent)},
                    {"workers", config.workers},
                    {"max_connections", config.max_connections},
                    {"log_min_duration_statement", config.log_min_duration_statement},
                    {"metrics_token", config.metrics_token},
                    {"user", config.user},
                    {"database", config.database},
                    {"password_verifier", config.password_verifier}};
  if (!config.log_dir.empty()) {
    table.insert("log_dir", config.log_dir.string());
  }
  if (config.history != Config().history) {
    table.insert("history", config.history);
  }
  if (config.temp_file_bytes) {
    table.insert("temp_file_limit", format_size(*config.temp_file_bytes));
  }
  for (const auto& [key, bytes] : {std::pair{"retention", config.retention_bytes},
                                   {"slot_retention", config.slot_retention_bytes}}) {
    if (bytes != kAsTheDiskAllows) {
      table.insert(key, format_size(bytes));
    }
  }
  if (const auto& files = config.tls) {
    table.insert("tls", to_toml(*files, file));
  } else if (config.trusts_network) {
    table.insert("tls", false);
  }
  if (const auto& settings = config.cluster) {
    table.insert("cluster", toml::table{{"name", settings->name},
                                        {"secret", settings->secret.text},
                                        {"etcd", to_toml(settings->etcd)},
                                        {"first_voters", to_toml(settings->first_voters)},
                                        {"page_copies", settings->page_copies}});
    if (!settings->standby_of.name.empty()) {
      toml::table source{{"name", settings->standby_of.name},
                         {"etcd", to_toml(settings->standby_of.etcd)}};
      source.insert("lease", fmt::format("{}ms", settings->standby_lease.count()));
      table["cluster"].as_table()->insert("standby_of", source);
    }
    if (etcd_files(config).certificate != config.tls.value_or(runtime::TlsFiles{}).certificate) {
      table["cluster"].as_table()->insert("etcd_tls", to_toml(settings->etcd_tls, file));
    }
  }
  write_archive(config, file, table);
  if (config.page_server) {
    table.insert("page_server", true);
  }
  if (!config.zone.empty()) {
    table.insert("zone", config.zone);
  }
  if (config.pin_workers) {
    table.insert("pin_workers", true);
  }
  if (config.borrowing) {
    table.insert("borrowing", true);
  }
  if (config.never_votes) {
    table.insert("never_votes", true);
  }
  std::ostringstream text;
  text << table << '\n';
  io::write_private_file(file, text.str());
}

}  // namespace baton::server
