# Each target first installs the Debian 12 packages that it lacks (scripts/install-packages.sh).

PYTHON := /usr/bin/python3
CORES := $(shell nproc)
# An end-to-end test runs a cluster and its clients, on so many cores of its own.
PYTEST = $(PYTHON) -m pytest -q --dist=loadgroup --numprocesses=$(shell expr $(CORES) / $(1) \| 1)
CTEST := ctest --parallel $(CORES) --output-on-failure --no-tests=error --progress --test-dir
CXX_FILES = $(shell find src tests bench -name '*.cpp' -o -name '*.h')
SHELL_FILES = .ci/run $(shell find scripts models -name '*.sh') $(wildcard packaging/debian/*)

# Passed to bench/run_night.py, as in `make night NIGHT="--size full"`.
NIGHT ?= --size small
# Passed to both stress runs of bench/run_handoffs.py.
HANDOFFS ?= --seconds 600
# Sources for `make lint` to check one by one. Empty means all, several to a unit.
TIDY_FILES ?=
# Huge pages save the compilers up to a tenth of their time.
WITH_HUGE_PAGES := GLIBC_TUNABLES=glibc.malloc.hugetlb=1
TIDY := $(WITH_HUGE_PAGES) run-clang-tidy-22 -j $(CORES) -quiet \
  -extra-arg=-Wno-unknown-warning-option

# The releases that the tests upgrade from, and their commits.
RELEASES := build/baton-0.4.0 build/baton-0.5.0 build/baton-0.6.0
COMMIT_0.4.0 := 0817cba4
COMMIT_0.5.0 := 38fefbaa
COMMIT_0.6.0 := be1079f4

# So that checkouts in different folders share the compiler's cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

OPTIONS_build-asan := -DBATON_SANITIZE=address,undefined
OPTIONS_build-tsan := -DBATON_SANITIZE=thread
OPTIONS_build-lint := -DBATON_UNITY=OFF

.PHONY: all deb night handoffs test test-layers test-processes test-models format clean
.PHONY: lint lint-format lint-python lint-shell lint-cpp sanitize sanitize-asan sanitize-tsan
.NOTPARALLEL:  # Ninja and the test runners use every core already.

all: packages-build build/build.ninja
	cmake --build build --target baton

deb: all
	cd build && cpack

night: packages-night build/build.ninja
	cmake --build build --target baton night_dump night_lag
	bench/run_night.py $(NIGHT)

handoffs: packages-night build/build.ninja
	cmake --build build --target baton stress_imports stress_scans
	bench/run_handoffs.py imports $(HANDOFFS)
	bench/run_handoffs.py scans $(HANDOFFS)

test: test-layers test-processes test-models

test-layers: compile-build
	$(CTEST) build

test-processes: compile-build $(RELEASES)
	$(call PYTEST,2)

test-models: packages-test
	models/check.sh

lint: lint-format lint-python lint-shell lint-cpp

lint-format: packages-lint
	@clang-format-19 --dry-run --Werror $(CXX_FILES)

lint-python: packages-lint
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy

lint-shell: packages-lint
	shellcheck $(SHELL_FILES)

# One check sees only a unit's own file. Its pass over single sources also shows that they compile.
lint-cpp: packages-lint build/build.ninja build-lint/build.ninja
	cmake --build build-lint --target build.ninja
ifeq ($(TIDY_FILES),)
	$(TIDY) -p build
	@$(TIDY) -p build-lint -checks='-*,misc-unused-using-decls' -extra-arg=-Wno-error \
	  $$(grep -rlE '^ *using [a-z_:]+::\w+;' --include='*.cpp' src tests bench)
else
	$(TIDY) -p build-lint $(TIDY_FILES)
endif

format: packages-lint
	@clang-format-19 -i $(CXX_FILES)

sanitize: sanitize-asan sanitize-tsan

# g++ 12's sanitizers cannot start under the wide address randomization of newer kernels.
sanitize-asan sanitize-tsan: sanitize-%: compile-build-%
	setarch --addr-no-randomize $(CTEST) build-$*
	setarch --addr-no-randomize $(call PYTEST,3) --build=build-$* -m sanitize

clean:
	rm -rf build build-asan build-tsan build-lint

compile-%: packages-test %/build.ninja
	$(WITH_HUGE_PAGES) cmake --build $*

$(RELEASES): build/baton-%: | packages-test
	rm -rf $@.source && mkdir -p $@.source
	git archive --output=$@.source/source.tar $(COMMIT_$*)
	tar --extract --file=$@.source/source.tar --directory=$@.source
	$(WITH_HUGE_PAGES) $(MAKE) --directory=$@.source
	mv $@.source/build/baton $@ && rm -r $@.source

packages-%:
	@scripts/install-packages.sh $*

.PRECIOUS: %/build.ninja
%/build.ninja:
	cmake -S . -B $* -G Ninja $(OPTIONS_$*) -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
