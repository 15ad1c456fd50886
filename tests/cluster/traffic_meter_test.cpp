#include "cluster/traffic_meter.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/disk.h"
#include "io/memory.h"
#include "support/temp_dir.h"

namespace baton::cluster {
namespace {

// The kernel counts nothing for /proc, so that stands for a log device that is idle.
TEST(TrafficMeter, ALogWithADeviceOfItsOwnIsNotChargedForTheDatasReads) {
  const test::TempDir data;
  TrafficMeter together(data.path(), {});
  TrafficMeter apart(data.path(), "/proc");
  Facts with_data{.open = true};
  Facts alone{.open = true};
  together.add_facts(with_data);
  apart.add_facts(alone);

  const io::Mapping bytes(1 << 20);
  const auto file = io::system_disk().open(data.path() / "pages", io::Disk::Create::kIfMissing);
  file->write_and_sync(0, bytes.first(bytes.size()));
  file->read(0, bytes.first(bytes.size()));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));  // It measures no sooner.
  together.add_facts(with_data);
  apart.add_facts(alone);
  if (with_data.disk_just_now.in == 0) {
    GTEST_SKIP() << "the kernel counts no reads of this file system";
  }
  EXPECT_EQ(alone.disk_just_now.in, 0);
}

}  // namespace
}  // namespace baton::cluster
