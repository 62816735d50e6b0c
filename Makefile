CARGO_PROFILE ?= release
CARGO_TARGET_DIR ?= target
CARGO_OUTPUT := $(CARGO_TARGET_DIR)/$(CARGO_PROFILE)
PREFIX ?= /opt/lakeshared
PYTHON_TOOLS := build/venv/bin
# Each test worker runs a whole cluster.
TEST_WORKERS ?= $(shell echo $$((($$(nproc) * 2 + 6) / 5)))
FUZZ_SECONDS ?= 60
CONCURRENT := --no-print-directory --jobs --old-file=packages --old-file=test-packages
EXTENSION_STAMPS := $(patsubst %,build/%.stamp,pgvector pgaudit-17 pg-cron pg-partman)
# `no` saves 17 core-minutes after each change of a PostgreSQL patch, and gives a slower server.
OPTIMIZE_POSTGRES ?= yes
SERVER := $(if $(filter no,$(OPTIMIZE_POSTGRES)),build/postgres/src/backend/postgres,build/postgres-optimized)

.PHONY: build rust-programs release install demo test fuzz lint postgres python-environment packages
.PHONY: rust-test-programs rust-tests python-tests test-packages test-tools seeded-bugs seeded-programs

# The two builds run concurrently, because each has long serial phases.
build: postgres dist/share/NOTICES.rust
	@$(MAKE) $(CONCURRENT) rust-programs $(filter %-optimized,$(SERVER))
	install --compare -m 755 $(SERVER) dist/bin/postgres

build/postgres-optimized: build/postgres.stamp postgres/optimize.sh $(wildcard postgres/training/*)
	postgres/optimize.sh

rust-programs: postgres
	cargo build --profile $(CARGO_PROFILE) -p lakeshared-cli -p lakeshared-extension
	install -m 755 $(CARGO_OUTPUT)/lakeshared dist/bin/lakeshared
	install -m 755 $(CARGO_OUTPUT)/liblakeshared_extension.so dist/lib/lakeshared.so
	install -m 644 crates/postgres/extension/lakeshared.control crates/postgres/extension/*.sql dist/share/extension/

dist/share/NOTICES.rust: scripts/write-license-notices.py Cargo.lock build/postgres.stamp
	install -m 644 build/postgres/COPYRIGHT dist/share/COPYRIGHT.postgresql
	python3 $< $@

release: build
	scripts/pack-release.sh dist build/release

install: build
	scripts/install-release.sh dist "$(DESTDIR)$(PREFIX)"

demo: build python-environment
	@$(PYTHON_TOOLS)/python -u -m bench.demo demo-data

# Each Cargo profile has its own lock and long serial phases, and the Rust tests mostly wait.
test: test-packages
	@$(MAKE) $(CONCURRENT) rust-test-programs build test-tools seeded-bugs
	@$(MAKE) $(CONCURRENT) rust-tests python-tests

rust-test-programs: lint
	cargo test --workspace --no-run

rust-tests:
	cargo test --workspace --quiet

python-tests:
	MAKEFLAGS= $(PYTHON_TOOLS)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile --no-loadscope-reorder --durations 10

fuzz: packages
	scripts/fuzz.sh $(FUZZ_SECONDS) $(FUZZ_TARGETS)

lint: postgres python-environment
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings
	$(PYTHON_TOOLS)/ruff format --check
	$(PYTHON_TOOLS)/ruff check
	$(PYTHON_TOOLS)/mypy

postgres: build/postgres.stamp

build/postgres.stamp: postgres/build.sh postgres/patches $(wildcard postgres/patches/*.patch) | packages
	postgres/build.sh
	touch $@

python-environment: build/venv.stamp

build/venv.stamp: requirements-dev.txt | packages
	python3 -m venv build/venv
	$(PYTHON_TOOLS)/pip install --quiet --requirement $<
	touch $@

test-tools: build/node.stamp $(EXTENSION_STAMPS) build/promtool build/seaweedfs.stamp | test-packages
	cargo build --profile $(CARGO_PROFILE) -p lakeshared-cli -p lakeshared-extension --example other_library
	install -m 755 $(CARGO_OUTPUT)/examples/libother_library.so build/other_library.so

build/node.stamp: tests/clients/package.json tests/clients/package-lock.json | test-packages
	install -D -m 644 -t build/node $^
	npm ci --prefix build/node --ignore-scripts --no-audit --no-fund
	touch $@

$(EXTENSION_STAMPS): build/%.stamp: scripts/build-extension.sh build/postgres.stamp
	$< $*
	touch $@

build/seaweedfs.stamp: scripts/install-seaweedfs.py build/venv.stamp
	$(PYTHON_TOOLS)/python $< build/seaweedfs
	touch $@

build/promtool: | packages
	scripts/fetch-promtool.sh

# A second release tree, with bugs that the history checker must find.
seeded-bugs: build seeded-programs
	rsync -a --delete dist/ build/seeded-bugs/dist/
	install -m 755 $(CARGO_TARGET_DIR)/seeded-bugs/lakeshared build/seeded-bugs/dist/bin/
	install -m 755 $(CARGO_TARGET_DIR)/seeded-bugs/liblakeshared_extension.so build/seeded-bugs/dist/lib/lakeshared.so

seeded-programs: postgres
	faults/seeded_bugs/build.sh

packages:
	@scripts/install-packages.sh

test-packages: packages
	@scripts/install-packages.sh --test
