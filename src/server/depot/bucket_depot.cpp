#include "server/depot/bucket_depot.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <pugixml.hpp>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "server/depot/bucket_lock.h"
#include "server/depot/s3_client.h"

namespace baton::server {
namespace {

constexpr std::size_t kRangeBytes = 16 << 20;
constexpr std::size_t kMostKeysInADelete = 1000;
constexpr int kRemovalAttempts = 8;
// An upload has at most 10,000 parts, each but the last of 5 MiB to 5 GiB. Ours double in size
// every 1,000, so a small file takes little memory and the largest has 5 TB.
constexpr std::size_t kFirstUploadPartBytes = 5 << 20;
constexpr std::size_t kUploadPartsOfOneSize = 1000;

class XmlAnswer {
 public:
  XmlAnswer(const S3Response& response, const char* root) {
    if (!document_.load_buffer(response.body.data(), response.body.size()) ||
        document_.child(root).empty()) {
      throw SqlError(sqlstate::kIoError, "the store did not answer with a {}", root);
    }
  }
  pugi::xml_node root() const { return document_.document_element(); }

 private:
  pugi::xml_document document_;
};

std::string xml_text(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return text.str();
}

std::string md5_header(std::string_view body) {
  std::array<unsigned char, 16> digest{};
  CHECK(EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1,
        "MD5 failed");
  return "Content-MD5: " + absl::Base64Escape(std::string(digest.begin(), digest.end()));
}

// In ranges, so that a broken connection costs only one of them.
class BucketReader final : public Depot::Reader {
 public:
  BucketReader(S3Client& client, std::string key) : client_(client), key_(std::move(key)) {
    fetch();
  }

  std::size_t read(std::span<char> into) override {
    std::size_t filled = 0;
    while (filled < into.size() && (!unread_.empty() || fetched_ < total_)) {
      if (unread_.empty()) {
        fetch();
      }
      const std::size_t bytes = unread_.copy(into.data() + filled, into.size() - filled);
      unread_.remove_prefix(bytes);
      filled += bytes;
    }
    return filled;
  }

 private:
  // A store that lists the file, but keeps failing to give it, is like a disk with a bad sector.
  S3Response send(const S3Request& request) {
    try {
      return client_.send(request);
    } catch (const S3KeepsFailing& error) {
      throw SqlError(is_store_well() ? sqlstate::kDataCorrupted : error.state, "{}", error.message);
    }
  }

  bool is_store_well() try {
    client_.send(
        {.query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", key_}}, .may_repeat = false});
    return true;
  } catch (const SqlError&) {
    return false;
  }

  void fetch() {
    S3Request request{
        .key = key_,
        .headers = {fmt::format("Range: bytes={}-{}", fetched_, fetched_ + kRangeBytes - 1)},
        .expected_errors = {"NoSuchKey"}};
    if (fetched_ == 0) {
      request.expected_errors.emplace_back("InvalidRange");  // It is empty.
    } else {
      request.headers.push_back("If-Match: " + version_);
    }
    S3Response response = send(request);
    if (response.error == "NoSuchKey") {
      throw SqlError(sqlstate::kUndefinedFile, "{} is missing", client_.describe(key_));
    }
    range_ = response.error.empty() ? std::move(response.body) : "";
    const std::string& extent = response.headers["content-range"];
    total_ = range_.size();
    if (response.status == 206 ? !absl::SimpleAtoi(extent.substr(extent.find('/') + 1), &total_) ||
                                     (range_.empty() && total_ != 0)
                               : fetched_ != 0) {
      throw SqlError(sqlstate::kIoError,
                     "the store did not give the range of {} that was asked for",
                     client_.describe(key_));
    }
    version_ = response.headers["etag"];
    unread_ = range_;
    fetched_ += range_.size();
  }

  S3Client& client_;
  const std::string key_;
  std::string version_;
  std::string range_;
  std::string_view unread_;
  std::uint64_t fetched_ = 0;
  std::uint64_t total_ = 0;
};

class RunningChecksum {
 public:
  RunningChecksum() { CHECK(XXH3_64bits_reset(state_.get()) == XXH_OK, "XXH3 failed"); }
  void add(std::string_view bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
  XXH64_hash_t value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  const std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> state_{XXH3_createState(),
                                                                               XXH3_freeState};
};

class BucketWriter final : public Depot::Writer {
 public:
  BucketWriter(S3Client& client, std::string key) : client_(client), key_(std::move(key)) {}

  ~BucketWriter() override {
    try {
      if (!upload_.empty()) {
        client_.send({.method = "DELETE", .key = key_, .query = {{"uploadId", upload_}}});
      }
    } catch (const SqlError& error) {
      spdlog::debug("an upload is left unfinished: {}", error.message);
    }
  }

  void append(std::string_view bytes) override {
    if (buffer_.size() >= kFirstUploadPartBytes << (parts_ / kUploadPartsOfOneSize)) {
      send_part();
    }
    buffer_.append(bytes);
    checksum_.add(bytes);
  }

  void finish() override {
    if (upload_.empty()) {
      client_.send({.method = "PUT", .key = key_, .body = buffer_});
      return;
    }
    if (!buffer_.empty()) {
      send_part();
    }
    const S3Response response = client_.send({.method = "POST",
                                              .key = key_,
                                              .query = {{"uploadId", upload_}},
                                              .body = xml_text(completion_),
                                              .expected_errors = {"NoSuchUpload"}});
    if (response.error.empty()) {
      const XmlAnswer whole(response, "CompleteMultipartUploadResult");
    } else if (!is_stored()) {  // The refusal may be the answer to a repeat of our own request.
      throw SqlError(sqlstate::kIoError, "the store has given up the upload of {}",
                     client_.describe(key_));
    }
    upload_.clear();
  }

 private:
  bool is_stored() {
    BucketReader file(client_, key_);
    RunningChecksum stored;
    buffer_.resize(1 << 20);
    while (const std::size_t bytes = file.read(buffer_)) {
      stored.add(std::string_view(buffer_).substr(0, bytes));
    }
    return stored.value() == checksum_.value();
  }

  void send_part() {
    if (upload_.empty()) {
      const XmlAnswer begun(
          client_.send({.method = "POST", .key = key_, .query = {{"uploads", ""}}}),
          "InitiateMultipartUploadResult");
      upload_ = begun.root().child_value("UploadId");
      completion_.append_child("CompleteMultipartUpload");
    }
    const std::string number = std::to_string(++parts_);
    S3Response response = client_.send({.method = "PUT",
                                        .key = key_,
                                        .query = {{"partNumber", number}, {"uploadId", upload_}},
                                        .body = buffer_});
    pugi::xml_node part = completion_.document_element().append_child("Part");
    part.append_child("PartNumber").text() = number.c_str();
    part.append_child("ETag").text() = response.headers["etag"].c_str();
    buffer_.clear();
  }

  S3Client& client_;
  const std::string key_;
  std::string buffer_;
  RunningChecksum checksum_;
  std::string upload_;  // Its ID, from the first part until it is whole.
  std::size_t parts_ = 0;
  pugi::xml_document completion_;
};

class BucketDepot final : public Depot {
 public:
  BucketDepot(const Place& place, const std::stop_token& stop) : client_(place, stop) {}

  std::string full_name(const std::string& name) const override {
    return client_.describe(client_.key_of(name));
  }
  std::uint64_t progress() const override { return client_.progress(); }
  std::uint64_t headway() const override { return client_.headway(); }

  bool exists(const std::string& name) const override { return peek(name).error != "NoSuchKey"; }

  // With a delimiter the store would fold the keys, but some then show folders that are empty.
  void walk(const std::string& folder, const std::string& after, EmptyFiles empty,
            Visit visit) const override {
    const std::string prefix = prefix_of(folder);
    std::string last;
    for_each_key(prefix, after, empty, [&](const std::string& key) {
      const std::string name =
          key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size());
      if (name > after && std::exchange(last, name) != name) {
        visit(name);
      }
    });
  }

  std::unique_ptr<Reader> read(const std::string& name) const override {
    return std::make_unique<BucketReader>(client_, client_.key_of(name));
  }
  void make_folder(const std::string& /*folder*/) const override {}
  std::unique_ptr<Writer> write(const std::string& name) const override {
    return std::make_unique<BucketWriter>(client_, client_.key_of(name));
  }
  void put(const std::string& name, std::string_view bytes) const override {
    client_.send({.method = "PUT", .key = client_.key_of(name), .body = bytes});
  }
  bool put_with_folder(const std::string& name, std::string_view bytes) const override {
    S3Response found = peek(name);
    if (found.error == "InvalidRange") {
      found = client_.send({.key = client_.key_of(name)});
    }
    return found.error.empty() ? put_if("If-Match: " + found.headers["etag"], name, bytes)
                               : put_new(name, bytes);
  }
  bool put_new(const std::string& name, std::string_view bytes) const override {
    return put_if("If-None-Match: *", name, bytes);
  }

  void remove(const std::vector<std::string>& names) const override {
    std::vector<std::string> keys(names.size());
    std::ranges::transform(names, keys.begin(), [&](auto& name) { return client_.key_of(name); });
    remove_keys(keys);
  }
  void remove_folder(const std::string& folder) const override {
    std::vector<std::string> keys;
    for_each_key(prefix_of(folder), "", EmptyFiles::kListed,
                 [&](const std::string& key) { keys.push_back(key); });
    remove_keys(keys);
  }
  // Not every store honours the condition of a DELETE, so each try follows a look at the file.
  void remove_own(const std::string& name, std::string_view bytes) const override {
    const std::string key = client_.key_of(name);
    for (int left = kRemovalAttempts - 1;; --left) {
      S3Response found = client_.send({.key = key, .expected_errors = {"NoSuchKey"}});
      if (!found.error.empty() || found.body != bytes) {
        return;
      }
      try {
        client_.send({.method = "DELETE",
                      .key = key,
                      .headers = {"If-Match: " + found.headers["etag"]},
                      .may_repeat = false});
        return;
      } catch (const SqlError&) {
        if (left == 0) {
          throw;
        }
      }
    }
  }

  std::unique_ptr<Lock> lock(const std::string& name, Waits waits) const override {
    std::unique_ptr<Lock> lock;
    while (!(lock = try_bucket_lock(client_, client_.key_of(name))) && waits == Waits::kYes) {
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
    return lock;
  }

 private:
  // The answer to a HEAD would not tell a missing file from a missing bucket.
  S3Response peek(const std::string& name) const {
    return client_.send({.key = client_.key_of(name),
                         .headers = {"Range: bytes=0-0"},
                         .expected_errors = {"NoSuchKey", "InvalidRange"}});
  }

  // A refusal may be the answer to a repeat of our own request.
  bool put_if(const std::string& condition, const std::string& name, std::string_view bytes) const {
    const S3Response done = client_.send({.method = "PUT",
                                          .key = client_.key_of(name),
                                          .headers = {condition},
                                          .body = bytes,
                                          .expected_errors = {"PreconditionFailed", "NoSuchKey"}});
    return done.error.empty() || (exists(name) && read(name)->read_rest() == bytes);
  }

  std::string prefix_of(const std::string& folder) const {
    return client_.key_of(folder.empty() ? "" : folder + "/");
  }

  void for_each_key(const std::string& prefix, const std::string& after, EmptyFiles empty,
                    absl::FunctionRef<void(const std::string&)> take) const {
    std::map<std::string, std::string> query{{"list-type", "2"}, {"prefix", prefix}};
    if (!after.empty()) {
      query["start-after"] = prefix + after;
    }
    for (bool has_more = true; has_more;) {
      const XmlAnswer page(client_.send({.query = query}), "ListBucketResult");
      for (const pugi::xml_node entry : page.root().children("Contents")) {
        // A key that ends in a slash is some tool's mark for a folder.
        if (const std::string key = entry.child_value("Key");
            key.starts_with(prefix) && !key.ends_with('/') &&
            (empty == EmptyFiles::kListed || entry.child("Size").text().as_ullong(1) != 0)) {
          take(key);
        }
      }
      query.erase("start-after");
      has_more = page.root().child("IsTruncated").text().as_bool();
      const std::string token = page.root().child_value("NextContinuationToken");
      if (has_more && std::exchange(query["continuation-token"], token) == token) {
        throw SqlError(sqlstate::kIoError, "the store's list of {} does not go on", full_name({}));
      }
    }
  }

  void remove_keys(std::span<const std::string> keys) const {
    while (!keys.empty()) {
      const auto batch = keys.first(std::min(keys.size(), kMostKeysInADelete));
      pugi::xml_document request;
      pugi::xml_node root = request.append_child("Delete");
      root.append_child("Quiet").text() = true;
      for (const std::string& key : batch) {
        root.append_child("Object").append_child("Key").text() = key.c_str();
      }
      const std::string body = xml_text(request);
      const XmlAnswer result(client_.send({.method = "POST",
                                           .query = {{"delete", ""}},
                                           .headers = {md5_header(body)},
                                           .body = body}),
                             "DeleteResult");
      keys = keys.subspan(batch.size());
    }
  }

  mutable S3Client client_;
};

}  // namespace

std::unique_ptr<Depot> open_bucket_depot(const Place& place, const std::stop_token& stop) {
  return std::make_unique<BucketDepot>(place, stop);
}

}  // namespace baton::server
