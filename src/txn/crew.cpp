#include "txn/crew.h"

#include <bitset>

#include "log/background.h"
#include "pages/redo.h"
#include "runtime/task.h"
#include "tree/page_change.h"

namespace baton::txn {

Crew::Crew(tree::Forest& forest) : forest_(forest) {
  for (Share& share : shares_) {
    threads_.push_back(log::start_thread("replay worker", [this, &share] { work(share); }));
  }
}

Crew::~Crew() {
  stopping_ = true;
  barrier_.arrive_and_wait();
}

void Crew::start(std::span<const log::Record> records) {
  shares_ = {};
  meetings_.clear();
  for (const log::Record& record : records) {
    if (record.type == log::RecordType::kWrite) {
      shares_[raw(tree::WriteRecord::leaf_of(record.payload)) % kWorkers].records.push_back(record);
    } else if (record.type == log::RecordType::kPages) {
      std::bitset<kWorkers> touched;
      ByteReader from(record.payload);
      for (auto left = from.varint(); left > 0; --left, from.fixed<bool>()) {
        touched.set(from.varint() % kWorkers);
      }
      std::atomic<int>& meeting = meetings_.emplace_back(touched.count());
      for (std::size_t worker = 0; worker < kWorkers; ++worker) {
        if (touched[worker]) {
          shares_[worker].records.push_back(record);
          shares_[worker].meetings.push_back(&meeting);
        }
      }
    }
  }
  barrier_.arrive_and_wait();
}

void Crew::work(Share& share) {
  Lookahead lookahead(forest_);
  Lsn versions{};
  for (barrier_.arrive_and_wait(); !stopping_; barrier_.arrive_and_wait()) {
    lookahead.start(share.records);
    auto meeting = share.meetings.begin();
    for (std::size_t index = 0; index < share.records.size(); ++index) {
      const log::Record& record = share.records[index];
      const tree::WriteRecord& write = lookahead.advance_to(index);
      for (runtime::Backoff backoff; versions < record.end && (versions = versions_) < record.end;) {
        backoff.pause();
      }
      if (record.type == log::RecordType::kWrite) {
        pages::Redo redo(forest_.pool, record);
        if (auto page = redo.latch(write.leaf)) {
          write.replay_on(forest_, record.end, *page);
        } else {
          write.cut_dead_range(forest_);
        }
        continue;
      }
      std::atomic<int>& absent = **meeting++;
      if (--absent == 0) {
        tree::PageChange::replay(forest_, record);
        absent = -1;
      }
      for (runtime::Backoff backoff; absent != -1;) {
        backoff.pause();
      }
    }
    barrier_.arrive_and_wait();
  }
}

}  // namespace baton::txn
