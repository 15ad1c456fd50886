#include "cli/commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "base/error.h"
#include "cli/backup/backup.h"
#include "cli/check.h"
#include "cli/dump/dump.h"
#include "cli/dump/restore.h"
#include "cli/init/init.h"
#include "cli/place_options.h"
#include "cli/status.h"
#include "cli/up/cluster_folder.h"
#include "cli/up/up.h"
#include "io/private_file.h"
#include "pgwire/scram.h"
#include "server/admin.h"
#include "server/node.h"

namespace baton::cli {
namespace {

constexpr int kFailure = 1;
constexpr int kBadArguments = 2;
constexpr int kMostJobs = 1024;
constexpr int kMostReplicas = 2000;
constexpr const char* kAboutLease =
    "A region stops if it cannot reach its standby for so long. 0s allows two writers (10s)";
// The type of an option that can make sense of a URL.
constexpr const char* kTakesUrls = "TEXT|URL";

// A running cluster, named by the folder of `baton up` or by the settings of any one node.
struct ClusterChoice {
  std::string folder;
  std::string config_file;

  void add_to(CLI::App& command) {
    CLI::App& group = *command.add_option_group("Cluster");
    group.add_option("--dir", folder, "The folder of a cluster made by `baton up`");
    group.add_option("--config", config_file, "The settings of any node of the cluster");
    group.require_option(1);
  }

  server::Config any_node() const {
    return folder.empty() ? server::read_config(config_file)
                          : ClusterFolder(folder).read_configs().front();
  }

  std::vector<cluster::NodeStatus> query() const {
    if (!folder.empty()) {
      return query_nodes(ClusterFolder(folder).read_configs());
    }
    const server::Config config = any_node();
    return config.cluster ? server::query_cluster(config) : query_nodes({config});
  }
};

CLI::Validator size_in_bytes() {
  const auto convert = [](std::string& text) -> std::string {
    const std::optional<std::uint64_t> bytes = server::parse_size(text);
    if (!bytes) {
      return fmt::format("{} is not a size such as 512MB or 4GB", text);
    }
    text = std::to_string(*bytes);
    return "";
  };
  return {convert, "SIZE"};
}

// A URL is a valid relative path too, so every option refuses one unless it says otherwise.
void refuse_urls(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with(kTakesUrls)) {
      option->check([](const std::string& text) {
        return server::is_url(text) ? "takes no URL. For a path of that name, start with ./" : "";
      });
    }
  }
  for (CLI::App* inner : command.get_subcommands({})) {  // With the groups of options.
    refuse_urls(*inner);
  }
}

template <typename Options>
void add_client_options(CLI::App& command, Options& options) {
  command
      .add_option("-d,--dbname", options.conninfo,
                  "A libpq connection string; the PG* environment variables fill in the rest")
      ->type_name(kTakesUrls);
  command.add_option("-j,--jobs", options.jobs, "How many sessions work at once")
      ->check(CLI::Range(1, kMostJobs))
      ->capture_default_str();
}

// Returns --folder.
CLI::Option* add_place_options(CLI::App& command, PlaceOptions& options, const std::string& what) {
  CLI::Option* folder =
      command.add_option("-f,--folder", options.folder, what + ", or s3://BUCKET/PREFIX");
  command.add_option("--key-file", options.key_file,
                     "The key that encrypts it: 64 hexadecimal digits");
  return folder->type_name(kTakesUrls)->check([](const std::string& text) {
    return server::is_url(text) && !server::Place{text}.is_bucket()
               ? "takes no URL but s3://BUCKET/PREFIX"
               : "";
  });
}

template <typename Options>
void add_dump_options(CLI::App& command, Options& options, PlaceOptions& where) {
  add_client_options(command, options);
  add_place_options(command, where, "The dump's folder")->required();
  Selection& chosen = options.selection;
  command.add_option("-t,--table", chosen.tables, "Only these tables, views and sequences");
  command.add_option("-T,--exclude-table", chosen.excluded_tables, "Not these");
  command.add_option("-n,--schema", chosen.schemas, "Only these schemas");
  command.add_option("-N,--exclude-schema", chosen.excluded_schemas, "Not these");
}

void add_up(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& up_command =
      *app.add_subcommand("up", "Run etcd, a primary and its replicas on this machine");
  up_command.add_option("--dir", options->folder, "Where the cluster is kept")->required();
  up_command.add_option("--replicas", options->replicas, "How many (2); 0 is a standalone node")
      ->check(CLI::Range(0, kMostReplicas));
  up_command
      .add_option("--borrowing-replicas", options->borrowing_replicas,
                  "Further replicas, which keep only a cache (0)")
      ->check(CLI::Range(0, kMostReplicas));
  up_command.add_option("--page-servers", options->page_servers, "Nodes that store the pages (0)")
      ->check(CLI::Range(0, 64));
  up_command.add_option("--page-copies", options->page_copies, "How many store each page (3)")
      ->check(CLI::Range(1, 8));
  up_command.add_option("--port", options->port, "Node i takes SQL on this port plus i (5500)")
      ->check(CLI::Range(1, 65535));
  up_command.add_option("--http-port", options->http_port,
                        "The same for metrics and health (none)");
  up_command.add_flag("--tls", options->tls, "Make certificates, and encrypt every connection");
  up_command
      .add_option("--memory", options->memory_bytes,
                  "Each node's memory budget (a share of half the machine's)")
      ->transform(size_in_bytes());
  up_command.add_option("--replica-memory", options->replica_memory_bytes, "Another for replicas")
      ->transform(size_in_bytes());
  up_command
      .add_option("--page-server-memory", options->page_server_memory_bytes,
                  "Another for page servers")
      ->transform(size_in_bytes());
  up_command.add_option("--primary-cores", options->primary_cores, "Node 0's cores, such as 0-7");
  up_command.add_option("--replica-cores", options->replica_cores, "Cores that the others share");
  up_command.add_option("--replica-workers", options->replica_workers,
                        "Session threads of each replica (its share of the cores)");
  CLI::Option* source = up_command.add_option("--standby-of", options->standby_of,
                                              "Makes it the standby of the cluster in that folder");
  up_command.add_option("--standby-lease", options->standby_lease, kAboutLease)->needs(source);
  up_command.callback([options] { up(*options); });
}

void add_init(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command =
      *app.add_subcommand("init", "Make a deployment's secrets, certificates and settings");
  command.option_defaults()->always_capture_default();
  command.add_option("--dir", options->folder, "Where to write them")->required();
  command.add_option("nodes", options->nodes, "NAME=HOST for each; the first three vote")
      ->required();
  command.add_option("--page-server", options->page_servers, "One of those that stores pages")
      ->allow_extra_args(false);
  command.add_option("--zone", options->zones, "NAME=ZONE: where one of those is")
      ->allow_extra_args(false);
  command.add_option("--never-votes", options->never_voting, "One of those that stays a replica")
      ->allow_extra_args(false);
  command
      .add_option("--borrowing-replica", options->borrowing, "One of those that keeps only a cache")
      ->allow_extra_args(false);
  command.add_option("--name", options->name, "The cluster's name");
  command.add_option("--port", options->port, "For SQL; peers and HTTP take the next two")
      ->check(CLI::Range(1, 65533));
  command.add_option("--etcd-port", options->etcd_port, "etcd takes this and the next")
      ->check(CLI::Range(1, 65534));
  command
      .add_option("--memory", options->memory_bytes,
                  "Each node's memory budget (65% of its machine's)")
      ->transform(size_in_bytes());
  command.add_option("--data-dir", options->data_dir, "Each node's data folder");
  CLI::Option* source = command.add_option("--standby-of", options->standby_of,
                                           "Makes it the standby of the deployment in that folder");
  command.add_option("--standby-lease", options->standby_lease, kAboutLease)->needs(source);
  command.callback([options] { init(*options); });
}

void add_serve(CLI::App& app) {
  auto file = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("serve", "Run one node");
  command.add_option("--config", *file, "The node's TOML file")->required();
  command.callback([file] { server::run_node(server::read_config(*file)); });
}

void add_status(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  CLI::App& command = *app.add_subcommand("status", "Show each node's role and positions");
  choice->add_to(command);
  auto options = std::make_shared<StatusOptions>();
  command.add_flag("--json", options->json, "Print JSON");
  command.add_flag("--watch", options->watch, "Show lag and rates every second, until interrupted");
  command.callback([choice, options] { show_status(*options, [&] { return choice->query(); }); });
}

void add_dump(CLI::App& app) {
  auto options = std::make_shared<DumpOptions>();
  CLI::App& command = *app.add_subcommand("dump", "Copy one snapshot of the database to a folder");
  auto where = std::make_shared<PlaceOptions>();
  add_dump_options(command, *options, *where);
  command.add_option("--part-rows", options->part_rows, "Split tables into ranges of about this")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--snapshot", options->snapshot, "Reads in this exported snapshot");
  command.add_flag("--resume", options->resume, "Finishes the folder's dump, if it has one");
  command
      .add_option("--resume-within", options->resume_within_seconds,
                  "Seconds for which an interrupted dump's snapshot is kept, or 0")
      ->check(CLI::Range(0, 30 * 86'400))
      ->capture_default_str();
  command.add_flag("--schema-only", options->schema_only, "Leaves out all rows");
  command.add_flag("--compress", options->compress, "Compresses the parts with zstd");
  command.add_option("--format", options->format, "Writes the parts as COPY text, or as CSV")
      ->check(CLI::IsMember({"copy", "csv"}))
      ->capture_default_str();
  command.add_option("--leave-out", options->leave_out,
                     "Goes on without this thing of PostgreSQL's, named as the refusal lists it");
  command.add_option("--leave-out-file", options->leave_out_file, "The same, for a name a line")
      ->check(CLI::ExistingFile);
  command.add_flag("!--no-discover", options->discover, "Do not look for replicas to read from");
  command
      .add_option("--patience", options->patience_seconds, "Seconds before a silent node is left")
      ->check(CLI::Range(2, 86'400))
      ->capture_default_str();
  CLI::Option* listen =
      command.add_option("--listen", options->listen, "Lets other machines join, at HOST:PORT");
  command.add_option("--machines", options->machines, "How many to wait for, with this one")
      ->check(CLI::Range(1, 1024))
      ->needs(listen);
  command.add_option("--join", options->join, "Writes some parts of the dump at HOST:PORT")
      ->excludes(listen);
  command.callback([options, where] {
    options->folder = DumpFolder(where->place());
    dump(*options);
  });
}

void add_restore(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *app.add_subcommand("restore", "Check a dump, then load it");
  auto where = std::make_shared<PlaceOptions>();
  add_dump_options(command, *options, *where);
  command.add_option("--view", options->views, "A view's columns, if a dump by 0.4.0 needs them");
  CLI::Option* check_only =
      command.add_flag("--check", options->check_only, "Only check it, with no database");
  command
      .add_flag("--share", options->share_only, "Only the parts that were written to this folder")
      ->needs(check_only);
  command.callback([options, where] {
    options->folder = DumpFolder(where->place());
    restore(*options);
  });
}

void add_point_in_time(CLI::App& command, const std::shared_ptr<PlaceOptions>& where) {
  auto options = std::make_shared<PointInTime>();
  command.add_option("--data-dir", options->data_dir, "The empty folder to fill")->required();
  CLI::Option* time = command.add_option("--time", options->time, "Keep commits up to this time");
  CLI::Option* position =
      command.add_option("--position", options->position, "Or up to this log position")
          ->excludes(time);
  CLI::Option* voter = command.add_flag("--without-pages", options->without_pages,
                                        "For a voter of a cluster with page servers");
  command
      .add_option("--page-server", options->page_server, "For one of its page servers, such as 2/8")
      ->needs(position)
      ->excludes(voter);
  command.add_option("--memory", options->memory_bytes, "For replaying the log")
      ->transform(size_in_bytes());
  command.callback([options, where] {
    options->vault = where->place();
    restore_backup(*options);
  });
}

void add_backup(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("backup", "Physical backups, and recovery to a point in time");
  group.require_subcommand(1);
  auto where = std::make_shared<PlaceOptions>();
  const auto add = [&](std::string_view name, const char* what) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(std::string(name), what);
    add_place_options(command, *where, "The folder of backups and log")->required(name != "take");
    return command;
  };
  auto choice = std::make_shared<ClusterChoice>();
  auto node = std::make_shared<std::string>();
  CLI::App& take = add("take", "Copy a running node's data");
  choice->add_to(take);
  take.add_option("--node", *node, "Which node (a replica)");
  auto is_incremental = std::make_shared<bool>();
  take.add_flag("--incremental", *is_incremental,
                "Only the pages that have changed since the last");
  take.callback([=] {
    const server::Config any_node = choice->any_node();
    take_backup(any_node, *node, where->place_or(any_node.archive), *is_incremental);
  });
  add("verify", "Check every backup and the log, without restoring").callback([where] {
    verify_backups(where->place());
  });
  auto keep = std::make_shared<std::size_t>();
  add("prune", "Remove old backups, and the log that only they need")
      .callback([where, keep] { prune_backups(where->place(), *keep); })
      ->add_option("--keep", *keep, "How many of the newest to keep")
      ->check(CLI::Range(1, 1'000'000))
      ->required();
  add_point_in_time(add("restore", "Make the first data folder of a new cluster"), where);
}

void add_check(CLI::App& app) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App& command = *app.add_subcommand("check", "Verify each node's pages, trees and indexes");
  add_client_options(command, *options);
  command.add_flag("!--no-discover", options->discover, "Check only the node that is named");
  command.callback([options] { check(*options); });
}

void add_switchover(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  auto target = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("switchover", "Make a synchronous replica the primary");
  choice->add_to(command);
  command.add_option("--to", *target, "Which one (either)");
  auto seconds = std::make_shared<unsigned>(600);
  command.add_option("--warm-seconds", *seconds,
                     "How long it may take to fill its cache first (600)");
  command.callback([choice, target, seconds] {
    fmt::print("{} is the primary\n",
               server::switchover(choice->any_node(), *target, std::chrono::seconds(*seconds)));
  });
}

void add_raise_version(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  CLI::App& command = *app.add_subcommand(
      "raise-version", "Start the new formats after an upgrade; older releases cannot come back");
  choice->add_to(command);
  command.callback([choice] {
    fmt::print("the cluster version is {}\n", raw(server::raise_version(choice->any_node())));
  });
}

void add_recover(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  auto vouched = std::make_shared<std::vector<std::string>>();
  CLI::App& command =
      *app.add_subcommand("recover", "Open a cluster that cannot prove it has every saved commit");
  choice->add_to(command);
  command
      .add_option(
          "--trust", *vouched,
          "Running voters whose disks you vouch for; commits that no running node has are lost")
      ->delimiter(',')
      ->required();
  command.callback([choice, vouched] {
    const std::string primary = server::recover(choice->any_node(), *vouched);
    primary.empty() ? fmt::print("the standby's record is made again\n")
                    : fmt::print("{} is the primary\n", primary);
  });
}

void add_forget(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  auto name = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("forget", "Remove a node or a standby that is gone for good");
  choice->add_to(command);
  CLI::App& what = *command.add_option_group("What");
  what.add_option("--node", *name, "Its name");
  what.add_flag("--standby")->description("The standby cluster");
  what.require_option(1);
  command.callback([choice, name] {
    name->empty() ? server::forget_standby(choice->any_node())
                  : server::forget(choice->any_node(), *name);
  });
}

void add_promote(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  CLI::App& command = *app.add_subcommand("promote", "Put a standby cluster in charge");
  choice->add_to(command);
  auto force = std::make_shared<bool>();
  command.add_flag("--force", *force,
                   "The other region is lost: give up the commits that have not arrived");
  auto seconds = std::make_shared<unsigned>(600);
  command.add_option("--warm-seconds", *seconds,
                     "How long it may take to fill its caches first (600)");
  command.callback([choice, force, seconds] {
    fmt::print("{} is the primary\n", server::promote(choice->any_node(), server::Force{*force},
                                                      std::chrono::seconds(*seconds)));
  });
}

void add_reopen(CLI::App& app) {
  auto choice = std::make_shared<ClusterChoice>();
  CLI::App& command = *app.add_subcommand(
      "reopen", "Open a cluster that cannot reach its standby, which you know was not promoted");
  choice->add_to(command);
  command.callback(
      [choice] { fmt::print("{} is the primary\n", server::reopen(choice->any_node())); });
}

void add_verifier(CLI::App& app) {
  app.add_subcommand("verifier", "Turn the password on standard input into a password_verifier")
      ->callback([] {
        std::string password;
        if (!std::getline(std::cin, password) || io::bare_line(password).empty()) {
          throw std::runtime_error("expected a password on standard input");
        }
        fmt::print("{}\n", pgwire::make_verifier(std::string(io::bare_line(password))));
      });
}

}  // namespace

int run_command_line(std::vector<std::string> arguments) {
  CLI::App app("A multi-version transactional store that speaks the PostgreSQL protocol", "baton");
  app.set_version_flag("--version", fmt::format("baton {}", kThisRelease.name));
  app.require_subcommand(1);
  for (const auto add : {add_up, add_init, add_serve, add_status, add_dump, add_restore, add_backup,
                         add_check, add_switchover, add_raise_version, add_recover, add_promote,
                         add_reopen, add_forget, add_verifier}) {
    add(app);
  }
  refuse_urls(app);
  try {
    // As from a variable that is not set. It must not pass for an option that was left out.
    for (const std::string& word : arguments) {
      if (word.empty() || (word.starts_with("--") && word.find('=') == word.size() - 1)) {
        throw CLI::ValidationError(word.empty() ? "An argument is empty" : word + " has no value");
      }
    }
    std::ranges::reverse(arguments);  // CLI11 takes them from the back.
    app.parse(arguments);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadArguments;
  } catch (const SqlError& error) {
    fmt::print(stderr, "baton: {}\n", error.message);
    for (const std::string& more : {error.detail, error.hint}) {
      fmt::print(stderr, "{}{}", more, more.empty() ? "" : "\n");
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "baton: {}\n", error.what());
  }
  return kFailure;
}

}  // namespace baton::cli
