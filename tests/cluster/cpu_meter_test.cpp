// What the kernel says of quotas and of a virtual machine's host, in a folder of the test's own.
#include "cluster/cpu_meter.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

#include "support/temp_dir.h"

namespace baton::cluster {
namespace {

class MeteredCpu : public testing::Test {
 protected:
  void write(const std::string& file, const std::string& text) {
    std::filesystem::create_directories((root_.path() / file).parent_path());
    std::ofstream(root_.path() / file) << text;
  }
  CpuUse next_second() {
    Facts facts;
    for (meter_.add_facts(facts); !facts.cpu; meter_.add_facts(facts)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    return *facts.cpu;
  }

  test::TempDir root_;
  CpuMeter meter_{2, root_.path()};
};

TEST_F(MeteredCpu, ShortStopsUnderAQuotaAddUp) {
  write("proc/self/cgroup", "2:cpu,cpuacct:/old\n0::/pod/own\n");
  for (const auto& [file, time] : {std::pair("sys/fs/cgroup/cpu/old/cpu.stat", "throttled_time"),
                                   std::pair("sys/fs/cgroup/pod/cpu.stat", "throttled_usec")}) {
    write(file, fmt::format("nr_periods 100\nnr_throttled 100\n{} 5\n", time));
    EXPECT_LT(next_second().stopped, 0.001);
    write(file, fmt::format("nr_periods 200\nnr_throttled 190\n{} 900000000000\n", time));
    EXPECT_DOUBLE_EQ(next_second().stopped, 0.9);
  }
}

TEST_F(MeteredCpu, WhatTheHostTakesCountsAsWaiting) {
  const auto set_ticks = [&](int busy, int stolen) {
    write("proc/stat", fmt::format("cpu  1 1 1 1 1 1 1 1\ncpu{} {} 0 0 77 0 0 0 {} 0 0\nintr 5\n",
                                   ::sched_getcpu(), busy, stolen));
  };
  set_ticks(1000, 9000);
  EXPECT_EQ(next_second().queued, 0);
  set_ticks(1020, 9080);
  EXPECT_NEAR(next_second().queued, 0.8, 0.001);
}

}  // namespace
}  // namespace baton::cluster
