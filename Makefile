CARGO_PROFILE ?= release
CARGO_TARGET_DIR ?= target
CARGO_OUTPUT := $(CARGO_TARGET_DIR)/$(CARGO_PROFILE)

.PHONY: build postgres packages

build: postgres
	cargo build --profile $(CARGO_PROFILE) -p lakeshared-cli -p lakeshared-extension
	install -m 755 $(CARGO_OUTPUT)/lakeshared dist/bin/lakeshared
	install -m 755 $(CARGO_OUTPUT)/liblakeshared_extension.so dist/lib/lakeshared.so

postgres: build/postgres.stamp

build/postgres.stamp: postgres/build.sh postgres/patches $(wildcard postgres/patches/*.patch) | packages
	postgres/build.sh
	touch $@

packages:
	@scripts/install-packages.sh
