export CGO_ENABLED = 0

.PHONY: build page install release dev test check test-witness test-large test-speed scenarios test-web test-bugs spec interop interop-s3 lint fuzz generate packages chromium spin

PAGE := web/static/built/index.html
PACKAGES := web/node_modules/.package-lock.json

# What `pail --version` prints.
STAMP = -X main.buildCommit=$$(git describe --always --dirty --exclude '*' 2>/dev/null) -X main.buildRelease=$$(git describe --tags --exact-match 2>/dev/null)

build: page
	go build -ldflags "$(STAMP)" -o bin/ ./cmd/...

# Pail works without its page, so a failure to build that is only a warning.
page:
	@$(MAKE) -s $(PAGE) || echo "warning: the web page was not built. It needs Node.js 20.19 or later, npm and its registry." >&2

# Puts pail in PREFIX/bin, or without a PREFIX where `go install` would, which needs no root.
BINDIR ?= $(if $(PREFIX),$(PREFIX)/bin,$(or $(shell go env GOBIN),$(shell go env GOPATH | cut -d: -f1)/bin))
INSTALLED = $(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(BINDIR))/pail
install: page
	go build -ldflags "$(STAMP)" -o "$(INSTALLED)" ./cmd/pail
	@echo "Installed $(INSTALLED)"

# Archives and their checksums, in dist/. None is made without the page.
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
RELEASE_FLAGS ?= -trimpath -tags timetzdata
release: $(PAGE)
	STAMP="$(STAMP)" RELEASE_FLAGS="$(RELEASE_FLAGS)" deploy/release $(PLATFORMS)

$(PACKAGES): web/package-lock.json
	cd web && npm ci --prefer-offline --ignore-scripts --no-audit --no-fund --fetch-retries=0 --fetch-timeout=20000

$(PAGE): $(PACKAGES) web/index.html web/vite.config.ts $(shell find web/src)
	cd web && npm run -s build -- --logLevel warn

# One node on a local directory, with demo traffic. Ctrl-C stops both.
LISTEN ?= 127.0.0.1:9400
dev: build
	@echo "Pail is at http://$(LISTEN)"
	@bin/pail-lab demo --rules --url http://$(LISTEN) & demo=$$!; trap 'kill $$demo 2>/dev/null' EXIT; \
	bin/pail serve --bucket "file://$(CURDIR)/.data" --listen $(LISTEN)

# SUITES chooses among those of lab/gate/jobs.go. CI runs all but "speed".
SUITES ?= quick,web
test:
	test -z "$$(find . \( -name node_modules -o -name .tools \) -prune -o -name '*.go' -print | xargs gofmt -l)"
	go vet -tags large,speed,long,interop,bugs ./...
	go run ./lab/gate -suites $(SUITES) $(DIRS)

# The linter, and the quick tests of the packages that differ from BASE, committed or not. Those of lab/known always run.
BASE ?= main
CHANGED = $(shell git diff --name-only --merge-base $(BASE); git ls-files --others --exclude-standard)
check:
	$(MAKE) test SUITES=quick,lint DIRS="$(sort lab/known $(foreach file,$(CHANGED),$(dir $(firstword $(subst /testdata/,/ ,$(file))))))"

# The second checker is a module of its own, so that it shares no code with Pail.
test-witness:
	go vet -C lab/witness ./...
	go test -C lab/witness -count=1 ./...

# The tests on large data, which are in files named *large_test.go and carry the build tag "large".
# That tag is off so that `make test` stays short. Run them after a change to a format, a limit or a long job, as CI does. The
# gain was not measured, and no journal entry decides the tag: see CONTRIBUTING.md.
test-large:
	$(MAKE) test SUITES=large

# The tests that only assert a speed in real time, which are in files named *speed_test.go. Their tag is off, also in CI, so that
# no merge depends on how fast the machine is. Run them on a quiet machine before a release. See journal/gate.md.
test-speed:
	$(MAKE) test SUITES=speed

# Loses a third of 260 and of 1,000 simulated nodes, and overloads them. It takes over an hour, and 7 GB.
# So the tag "long" is off, also in CI. It adds these and a few other long tests. Run them before a release. The gain was not
# measured. See journal/bugs/tes-2-dropped-scenarios.md.
scenarios:
	go test -count=1 -v -timeout 0 -tags long -run '^TestLongScenarios$$' ./lab/sim

INTEROP_TOOLS := .tools/venv/installed .tools/conda/installed .tools/azurite/installed .tools/fake-gcs-server

# Installs all the programs that the tests need and that are missing.
packages: chromium spin $(INTEROP_TOOLS)
	interop/install-packages

chromium:
	test -n "$$CHROMIUM" || command -v chromium || command -v chromium-browser || command -v google-chrome || \
		{ apt-get update && apt-get install -y --no-install-recommends chromium fonts-dejavu-core; }

spin:
	command -v spin >/dev/null || { apt-get update && apt-get install -y spin gcc; }

# Drives the page in Chromium, against a running node.
test-web: $(PAGE) build chromium
	cd web && npm run -s check && npm test

# The scripts that show open bugs on real processes. The tag "bugs" is off because they need other programs, and take minutes.
test-bugs: $(INTEROP_TOOLS) .tools/872a33df/pail
	LAST_BIN="$(CURDIR)/.tools/872a33df" DUCKDB_PYTHON="$(CURDIR)/.tools/venv/bin/python" PAIL_SOURCE="$(CURDIR)" \
		go test -count=1 -v -timeout 1h -parallel 12 -tags bugs ./lab/bugs

# The builds that wrote format 4, from this repository's history.
.tools/872a33df/pail .tools/9c8b5b76/pail:
	source=$$(mktemp -d) && git archive $(notdir $(@D)) | tar -x -C $$source && go build -C $$source -o "$(CURDIR)/$(@D)/" ./cmd/... && rm -r $$source

# Model-checks the commit protocol.
spec: spin
	spec/check

# Tests with the real programs that Pail works beside: see docs/interop.md.
# The tag "interop" is off because those must be installed. Run this after a change to a protocol, as CI does. The gain was
# not measured, and no journal entry decides the tag.
interop: $(INTEROP_TOOLS) .tools/9c8b5b76/pail
	interop/install-packages
	go build -C interop/otel -o ../../.tools/ ./...
	go test -count=1 -v -parallel 8 -tags interop ./interop
	PATH="$(CURDIR)/.tools/venv/bin:$$PATH" go test -count=1 -run DocumentedSQL ./cmd/pail

# The bucket's tests and the kill test on SeaweedFS, which takes minutes to build.
# So the tag "seaweedfs" is off, also in CI. Run this after a change to the S3 backend. The gain was not measured, and no
# journal entry covers it: see docs/interop.md.
interop-s3: .tools/venv/installed
	go build -C interop/seaweedfs -o ../../.tools/weed github.com/seaweedfs/seaweedfs/weed
	go test -count=1 -v -tags interop,seaweedfs -run SeaweedFS ./interop

.tools/venv/installed: interop/requirements.txt
	interop/install-packages
	python3 -m venv --clear .tools/venv
	.tools/venv/bin/pip install --quiet --disable-pip-version-check -r $<
	touch $@

.tools/conda/installed: interop/conda.txt
	rm -rf $(@D)
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(@D)" --override-channels --channel conda-forge --file $<
	touch $@

# The emulators of Azure Blob Storage and Google Cloud Storage.
.tools/azurite/installed: interop/azurite/package.json interop/azurite/package-lock.json
	mkdir -p $(@D)
	cp $^ $(@D)
	cd $(@D) && npm ci --prefer-offline --ignore-scripts --no-audit --no-fund --loglevel=error
	touch $@

.tools/fake-gcs-server: interop/fake-gcs-server/go.mod
	go build -C $(<D) -o "$(CURDIR)/$@" github.com/fsouza/fake-gcs-server

# Writes the Go code of the messages between nodes, which is committed.
generate:
	command -v protoc >/dev/null || { apt-get update && apt-get install -y protobuf-compiler; }
	go build -o .tools/ google.golang.org/protobuf/cmd/protoc-gen-go
	protoc --plugin=.tools/protoc-gen-go --go_out=. --go_opt=module=pail internal/cluster/calls/*.proto

LINT_VERSION := v2.15.0
LINT := .tools/lint-$(LINT_VERSION)/golangci-lint
lint: $(LINT)
	go mod tidy -diff
	$(LINT) run
	cd interop/otel && ../../$(LINT) run

$(LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

# Runs every fuzz test, one after another, for FUZZTIME each. It stops at the first that fails.
FUZZTIME ?= 10s
FUZZFLAGS ?= -fuzzminimizetime 1s
fuzz:
	@git grep --untracked -oE '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' | while IFS=': ' read -r file _ name; do \
		echo "$$name in $$file"; \
		go test -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME) $(FUZZFLAGS) "./$$(dirname $$file)" || exit; \
	done
