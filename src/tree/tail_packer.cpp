#include "tree/tail_packer.h"

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/compression.h"
#include "tree/symbols.h"

namespace baton::tree {
namespace {

// Fewer are quick to decompress together.
constexpr std::size_t kLeastTailBytesForSymbols = 512;
constexpr std::size_t kSampleBytes = 24 << 10;
constexpr std::size_t kMostSampledNodes = 8;
constexpr std::size_t kNodesBetweenSamples = 4096;
constexpr double kLossForNewSymbols = 1.06;

// LZ4 must save a fifth more than symbols do, and either a sixteenth, to be worth its slower reads.
bool beats_symbols(double by_lz4, double by_symbols) { return by_lz4 < 0.8 * by_symbols; }
bool beats_plain(std::size_t packed, std::size_t plain) { return packed < plain - plain / 16; }

struct TailSample {
  std::string text;
  std::vector<std::uint64_t> ends;
  std::size_t nodes = 0;
  std::size_t bytes_by_lz4 = 0;
};

struct Lesson {
  std::shared_ptr<const SymbolTable> symbols;  // None if LZ4 is better.
  double ratio = 1;
  bool is_proven = false;  // It has held its own against symbols from a later sample.
};

// Leaves can share a table in memory only while it is kept, so it is unless a new one does
// clearly better. Once it is proven, no new one is sought while it does as well as it did.
Lesson learn_from(TailSample sample, const Lesson& earlier) {
  const std::size_t bytes = sample.text.size();
  sample.text.append(kLongestSymbol, '\0');
  const auto try_out = [&](std::shared_ptr<const SymbolTable> symbols) {
    std::string codes;
    std::vector<std::uint64_t> code_ends(sample.ends.size());
    symbols->encode(sample.text, sample.ends, codes, code_ends);
    const double packed = sample.nodes * symbols->stored().size() + codes.size();
    return Lesson{std::move(symbols), packed / bytes};
  };
  const Lesson as_before = earlier.symbols ? try_out(earlier.symbols) : Lesson{};
  if (earlier.is_proven && as_before.ratio < kLossForNewSymbols * earlier.ratio &&
      !beats_symbols(sample.bytes_by_lz4, as_before.ratio * bytes)) {
    return {earlier.symbols, std::min(earlier.ratio, as_before.ratio), true};
  }
  std::vector<std::string_view> tails;
  for (std::size_t start = 0; const std::size_t end : sample.ends) {
    tails.emplace_back(&sample.text[start], end - start);
    start = end;
  }
  const Lesson fresh = try_out(std::make_shared<const SymbolTable>(tails, sample.nodes));
  const Lesson best = earlier.symbols && as_before.ratio < kLossForNewSymbols * fresh.ratio
                          ? Lesson{earlier.symbols, as_before.ratio, true}
                          : fresh;
  return beats_symbols(sample.bytes_by_lz4, best.ratio * bytes) ? Lesson{} : best;
}

class Lessons {
 public:
  // What is known of the tree, once this node has been seen too.
  Lesson study(TreeId tree, std::string_view tails, std::span<const std::uint64_t> ends) {
    std::unique_lock lock(mutex_);
    Known& known = find(tree);
    if (known.nodes_to_pass > 0) {
      --known.nodes_to_pass;
      return known.lesson;
    }
    TailSample& sample = known.sample;
    for (const std::uint64_t end : ends) {
      sample.ends.push_back(sample.text.size() + end);
    }
    sample.text += tails;
    std::string compressed;
    compress_block(tails, compressed);
    sample.bytes_by_lz4 += compressed.size();
    if (++sample.nodes < kMostSampledNodes && sample.text.size() < kSampleBytes) {
      return known.lesson;
    }
    known.nodes_to_pass = kNodesBetweenSamples;
    TailSample whole = std::exchange(sample, {});
    const Lesson earlier = known.lesson;
    lock.unlock();
    const Lesson lesson = learn_from(std::move(whole), earlier);
    lock.lock();
    return find(tree).lesson = lesson;
  }

 private:
  struct Known {
    TreeId tree{};
    std::uint64_t last_use = 0;
    std::size_t nodes_to_pass = 0;
    TailSample sample;
    Lesson lesson;
  };

  Known& find(TreeId tree) {
    auto* found = std::ranges::find(trees_, tree, &Known::tree);
    if (found == trees_.end()) {
      found = std::ranges::min_element(trees_, {}, &Known::last_use);
      *found = {.tree = tree};
    }
    found->last_use = ++uses_;
    return *found;
  }

  std::mutex mutex_;
  std::array<Known, 16> trees_;
  std::uint64_t uses_ = 0;
};

}  // namespace

PackedTails pack_tails(TreeId tree, std::string_view tails, std::span<std::uint64_t> ends,
                       std::string& out) {
  static auto* const lessons = new Lessons;  // Threads may outlive the end of main().
  const Lesson lesson =
      tails.size() < kLeastTailBytesForSymbols ? Lesson{} : lessons->study(tree, tails, ends);
  if (lesson.symbols) {
    thread_local std::vector<std::uint64_t> code_ends;
    thread_local std::string together;
    const std::string_view table = lesson.symbols->stored();
    code_ends.resize(ends.size());
    lesson.symbols->encode(tails, ends, out.assign(table), code_ends);
    const bool is_unlike_sample = beats_symbols(lesson.ratio * tails.size(), out.size());
    if (is_unlike_sample) {
      compress_block(tails, together);
    }
    if (beats_plain(out.size(), tails.size()) &&
        !(is_unlike_sample && beats_symbols(together.size(), out.size()))) {
      std::ranges::copy(code_ends, ends.begin());
      return {TailForm::kSymbols, table.size()};
    }
  }
  if (!tails.empty()) {
    compress_block(tails, out);
    if (beats_plain(out.size(), tails.size())) {
      return {TailForm::kLz4};
    }
  }
  out = tails;
  return {TailForm::kPlain};
}

}  // namespace baton::tree
