#include "server/config.h"

#include <gmock/gmock.h>

#include <gtest/gtest.h>
#include <fstream>

#include "base/error.h"
#include "io/private_file.h"
#include "server/machine.h"
#include "support/temp_dir.h"

namespace baton::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kLeast =
    "name = 'a'\ndata_dir = 'data'\npassword_verifier = 'SCRAM-SHA-256$x'\n";
constexpr const char* kCluster =
    "[cluster]\nname = 'ledger'\nsecret = '0123456789abcdef'\netcd = ['http://127.0.0.1:1']\n";

class ConfigFile : public testing::Test {
 protected:
  Config read(const std::string& more) const {
    io::write_private_file(file, kLeast + more);
    return read_config(file);
  }
  std::string complaint(const std::string& more) const {
    try {
      read(more);
      return "none";
    } catch (const SqlError& error) {
      return error.message;
    }
  }

  test::TempDir dir;
  const std::filesystem::path file = dir.path() / "node.toml";
};

TEST_F(ConfigFile, TheLeastIsAStandaloneNodeOnLoopback) {
  const Config config = read("");
  EXPECT_EQ(config.host, "127.0.0.1");
  EXPECT_EQ(config.data_dir, dir.path() / "data");
  EXPECT_FALSE(config.cluster);
}

TEST_F(ConfigFile, WhatIsWrittenIsReadBack) {
  Config written = read(std::string(kCluster) + "first_voters = ['a', 'b']");
  written.user = "o'Brien \"é\"";
  written.memory_bytes = (40 << 20) + 1;
  written.retention_bytes = 3ULL << 40;
  written.history = "90min";
  write_config(written, file);
  const Config config = read_config(file);
  EXPECT_EQ(config.user, written.user);
  EXPECT_EQ(config.memory_bytes, written.memory_bytes);
  EXPECT_EQ(config.retention_bytes, written.retention_bytes);
  EXPECT_EQ(history_of(config), std::chrono::minutes(90));
  EXPECT_THAT(config.cluster->first_voters, ElementsAre("a", "b"));
}

TEST_F(ConfigFile, MemoryFollowsTheMachineUnlessItIsASize) {
  const auto machine = static_cast<double>(available_memory());
  EXPECT_NEAR(memory_of(read("")), 0.65 * machine, 2);
  write_config(read("memory = '12.5%'"), file);
  EXPECT_NEAR(memory_of(read_config(file)), machine / 8, 2);
  EXPECT_FALSE(read_config(file).temp_file_bytes);
  EXPECT_EQ(memory_of(read("memory = '0.00001%'")), 32 << 20);
}

TEST(Machine, TheLowestLimitOfAnyEnclosingGroupCounts) {
  const test::TempDir root;
  const auto put = [&](const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text << '\n';
  };
  put("proc/self/cgroup", "0::/slice/unit");
  put("sys/fs/cgroup/slice/unit/memory.max", "max");
  EXPECT_GT(available_memory(root.path()), 9'000'000);
  put("sys/fs/cgroup/slice/memory.max", "9000000");
  EXPECT_EQ(available_memory(root.path()), 9'000'000);
  put("sys/fs/cgroup/slice/unit/memory.high", "8000000");
  EXPECT_EQ(available_memory(root.path()), 8'000'000);
  put("proc/self/cgroup", "5:cpu:/\n4:memory:/outside/the/container");
  put("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000000");
  EXPECT_EQ(available_memory(root.path()), 7'000'000);
}

TEST_F(ConfigFile, AMistakeIsRefusedByName) {
  const std::string cluster = kCluster;
  for (const auto& [text, named] : std::vector<std::pair<std::string, std::string>>{
           {"prot = 1", "unknown setting \"prot\""},
           {"port = 65536", "\"port\""},
           {"port = 0", "\"port\""},
           {"port = '5432'", "\"port\""},
           {"workers = -1", "\"workers\""},
           {"workers = 1.0", "\"workers\""},
           {"memory = '100%'", "\"memory\""},
           {"memory = 'nan%'", "\"memory\""},
           {"memory = 1024", "\"memory\""},
           {"memory = '1MB'", "\"memory\""},
           {"history = '60'", "\"history\""},
           {"retention = '99999999999TB'", "\"retention\""},
           {"cluster = 'ledger'", "\"cluster\""},
           {"port =", "line 4"},
           {"host = '10.0.0.1'", "\"tls\""},
           {"host = '0.0.0.0'", "\"tls\""},
           {"host = '10.0.0.1'\ntls = false\nhttp_port = 80", "\"metrics_token\""},
           {"http_port = 5432", "\"http_port\""},
           {"tls = true", "\"tls\""},
           {"[tls]\ncertificate = 'c'", "\"tls.key\""},
           {"[tls]\ncert = 'c'", "unknown setting \"tls.cert\""},
           {cluster, "\"cluster.first_voters\""},
           {cluster + "first_voters = ['a', 'a']", "\"cluster.first_voters\""},
           {cluster + "first_voters = ['a', 2]", "\"cluster.first_voters\""},
           {cluster + "voters = []", "unknown setting \"cluster.voters\""},
           {"host = '0.0.0.0'\n" + cluster, "\"host\""},
       }) {
    EXPECT_THAT(complaint(text), HasSubstr(named)) << text;
  }
}

TEST_F(ConfigFile, NothingLeavesTheMachineInClearUnlessTheFileSaysSo) {
  const auto with_etcd = [](const std::string& url) {
    return "[cluster]\nname = 'ledger'\nsecret = '0123456789abcdef'\nfirst_voters = ['a', 'b']\n"
           "etcd = ['" +
           url + "']\n";
  };
  const std::string host = "host = '10.0.0.1'\n";
  const std::string tls = "[tls]\ncertificate = 'c'\nkey = 'k'\n";
  const std::string plain_etcd = with_etcd("http://10.0.0.2:2379");
  const std::string secure_etcd = with_etcd("https://10.0.0.2:2379");
  EXPECT_THAT(complaint(plain_etcd), HasSubstr("\"cluster.etcd\""));
  EXPECT_THAT(complaint(host + tls + plain_etcd), HasSubstr("\"cluster.etcd\""));
  EXPECT_THAT(complaint(host + tls + secure_etcd), HasSubstr("\"tls.authority\""));
  EXPECT_TRUE(peer_secret(read(host + tls + "authority = 'a'\n" + secure_etcd)).encrypts);
  EXPECT_FALSE(peer_secret(read(host + "tls = false\n" + plain_etcd)).encrypts);
}

TEST_F(ConfigFile, ANodeOfAClusterNeedsAUsableName) {
  for (const std::string name : {"", "name = '../x'\n"}) {
    io::write_private_file(file, name + kCluster);
    EXPECT_THAT([&] { read_config(file); },
                testing::ThrowsMessage<SqlError>(HasSubstr("\"name\"")));
  }
}

TEST_F(ConfigFile, AFileSavedOnWindowsReadsTheSame) {
  io::write_private_file(
      file, "\xEF\xBB\xBFport = 99\r\ndata_dir = 'd'\r\npassword_verifier = 'SCRAM-SHA-256$x'");
  EXPECT_EQ(read_config(file).port, 99);
}

TEST_F(ConfigFile, AFileThatOthersCanReadIsRefused) {
  read("");
  std::filesystem::permissions(file, std::filesystem::perms::group_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT([&] { read_config(file); }, testing::ThrowsMessage<SqlError>(HasSubstr("chmod 600")));
}

}  // namespace
}  // namespace baton::server
