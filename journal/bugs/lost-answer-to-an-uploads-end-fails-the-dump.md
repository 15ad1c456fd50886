# A slow or lost answer to an upload's end failed the dump

**Found by** an independent tester (a model).

**How it showed.** The dump failed, though its file was whole.

**Cause.** The repeat got `NoSuchUpload`. And libcurl's limit is a rate, so a space every 5 s counted as
silence.

**Fix.** At `NoSuchUpload` the file is read back and compared by its checksum, since stores differ in how they
make an ETag. A request is silent only if no byte moves for 30 s.

**Test.** `test_the_answer_to_an_uploads_end_may_be_lost_or_slow`, in tests/e2e/test_unreliable_store.py.
