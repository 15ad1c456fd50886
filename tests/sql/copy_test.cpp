// COPY's formats apart from any table. Whole statements are in cases/copy.
#include <gtest/gtest.h>

#include "sql/copy/dumper.h"
#include "sql/copy/loader.h"
#include "sql/parse/parse.h"
#include "support/sample_values.h"
#include "types/scan.h"

namespace baton::sql::copy {
namespace {

using types::TypeId;
using types::Value;
using Rows = std::vector<std::string>;

class Copy : public ::testing::Test {
 protected:
  static Options options(std::string_view list) {
    return read_options(*parse(fmt::format("COPY t FROM STDIN ({})", list))[0].as<ast::Copy>());
  }

  std::string show(const exec::Batch& batch, std::size_t row) const {
    std::string text;
    for (std::size_t i = 0; i < columns.size(); ++i) {
      const Value value = batch.columns[i][row];
      text += value.is_null() ? "null"
                              : "<" + to_text(value, columns[i].type.id, samples.context) + ">";
    }
    return text;
  }

  // The rows, or the one error with its context.
  Rows load(std::string_view data, std::string_view option_list, std::size_t chunk_bytes = 1) {
    Loader loader("t", columns, options(option_list), samples.context, [&] {
      const std::string_view chunk = data.substr(0, chunk_bytes);
      data.remove_prefix(chunk.size());
      return chunk;
    });
    Rows rows;
    try {
      while (const exec::Batch batch = loader.next(exec::kBatchRows)) {
        for (std::size_t row = 0; row < batch.rows; ++row) {
          rows.push_back(show(batch, row));
        }
      }
    } catch (const SqlError& error) {
      return {fmt::format("{} {}", error.state.code, error.context)};
    }
    return rows;
  }

  // Dumps sample rows, adds them to `rows`, and gives the data without its framing.
  std::string dump(std::string_view option_list, int count, Rows& rows) {
    std::vector<Value> values(columns.size());
    std::vector<const Value*> pointers;
    pointers.reserve(values.size());
    for (const Value& value : values) {
      pointers.push_back(&value);
    }
    Dumper dumper(columns, options(option_list), samples.context);
    for (int row = 0; row < count; ++row) {
      for (std::size_t i = 0; i < columns.size(); ++i) {
        values[i] = samples.below(6) == 0 ? Value::null() : samples.value(columns[i].type.id);
      }
      dumper.add_row({1, pointers.data()}, 0);
      rows.push_back(show({1, pointers.data()}, 0));
    }
    dumper.add_end();
    std::string data;
    for (ByteReader in(dumper.take_messages()); !in.done();) {
      EXPECT_EQ(in.fixed<char>(), 'd');
      data += in.bytes(types::swap_bytes(in.fixed<std::uint32_t>()) - 4);
    }
    return data;
  }

  test::Samples samples{1};
  std::vector<Column> columns = {{"id", TypeId::kInt4}, {"note", TypeId::kText}};
};

constexpr std::string_view kFormats[] = {"FORMAT text",
                                         "DELIMITER '-', NULL '#', HEADER",
                                         "FORMAT csv, HEADER",
                                         "FORMAT csv, DELIMITER ' ', QUOTE '1', NULL 'a'",
                                         "FORMAT csv, ESCAPE '\\', ENCODING 'gb18030'",
                                         "FORMAT binary"};

// There is enough data to refill the input many times, with rows cut at every kind of place.
TEST_F(Copy, LoadsWhatItDumped) {
  for (const TypeId type : test::Samples::all_types()) {
    columns.push_back({fmt::format("c{}", columns.size()), type});
  }
  for (const std::string_view format : kFormats) {
    SCOPED_TRACE(format);
    Rows rows;
    const std::string data = dump(format, 1000, rows);
    for (const std::size_t chunk_bytes : {1, 7, 4093, 1 << 30}) {
      EXPECT_EQ(load(data, format, chunk_bytes), rows);
    }
  }
}

TEST_F(Copy, RowsMayEndAnywhereAroundARefill) {
  for (std::size_t padding = (64 << 10) - 24; padding < (64 << 10); ++padding) {
    const std::string filler(padding, 'x');
    EXPECT_EQ(load("1," + filler + "\r\n2,\"é\"\"\r\n\"\r\n\\.\r\n", "FORMAT csv"),
              (Rows{"<1><" + filler + ">", "<2><é\"\r\n>"}));
  }
}

TEST_F(Copy, FilesLoadAsPeopleSaveThem) {
  for (const std::string_view data : {"1,a\n2,b\n", "1,a\r\n2,b\r\n", "1,a\r2,b\r", "1,a\n2,b",
                                      "1,a\r\n2,b\n", "\xEF\xBB\xBF\"1\",a\n2,b\n\\.\n\n"}) {
    EXPECT_EQ(load(data, "FORMAT csv"), (Rows{"<1><a>", "<2><b>"})) << data;
  }
  EXPECT_EQ(load("1\t\x80\xE9\n", "ENCODING 'WIN1252'"), Rows{"<1><€é>"});
  EXPECT_EQ(load("", "FORMAT csv, HEADER"), Rows{});
}

TEST_F(Copy, ErrorsSayWhere) {
  const auto error = [&](std::string_view data, std::string_view format = "FORMAT csv") {
    return load(data, format).at(0);
  };
  EXPECT_EQ(error("1,\"a\nb\"\nx,c\n"), "22P02 COPY t, line 3, column id: \"x\"");
  EXPECT_EQ(error("id,note\n1\n", "FORMAT csv, HEADER"), "22P04 COPY t, line 2: \"1\"");
  EXPECT_EQ(error("1,a\n2,\"b\n3,c\n"), "22P04 COPY t, line 2");
  EXPECT_EQ(error("1,a\n2,b\rc\n"), "22P04 COPY t, line 2");
  EXPECT_EQ(error("1,a\n2,\xE9\n"), "22021 COPY t, line 2");
  EXPECT_EQ(error("1,a\n\\.\n2,b\n"), "22P04 COPY t, line 2");
  EXPECT_EQ(error("1\ta\n2\t\x81\n", "ENCODING 'WIN1252'"), "22P05 COPY t, line 2");
  EXPECT_EQ(error("", "FORMAT binary"), "22P04 COPY t, line 1");
}

TEST_F(Copy, RefusesARowBeyondTheLimit) {
  EXPECT_EQ(load("1,\"" + std::string(kMaxRowBytes, 'x'), "FORMAT csv", 1 << 20),
            Rows{"54000 COPY t, line 1"});
}

TEST_F(Copy, DamagedDataGivesValidTextOrAnError) {
  for (const std::string_view format : kFormats) {
    int refused = 0;
    for (int round = 0; round < 1000; ++round) {
      Rows rows;
      const std::string data = samples.damage(dump(format, 3, rows));
      for (const std::string& result : load(data, format, 5)) {
        ASSERT_NO_THROW(types::check_utf8(result)) << data;
        refused += result.starts_with("22") ? 1 : 0;
      }
    }
    EXPECT_GT(refused, 100) << format;
  }
}

}  // namespace
}  // namespace baton::sql::copy
