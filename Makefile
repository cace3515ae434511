export CGO_ENABLED := 0
# With one set of flags, all targets and the builds inside tests share their compiled packages.
export GOFLAGS := $(shell go env GOFLAGS) -trimpath

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/golangci-lint-$(GOLANGCI_LINT_VERSION)
CORE_COUNT := $(shell nproc)
# Most test packages start whole clusters, so few of them run at once on a small machine.
PACKAGE_PARALLELISM := $(shell echo $$(( ($(CORE_COUNT) + 5) / 6 )))
REAL_TIME_PARALLELISM := $(shell echo $$(( ($(CORE_COUNT) + 7) / 8 )))
# The short tests start no cluster of processes, and many of their packages use only one core.
SHORT_PARALLELISM := $(shell echo $$(( $(CORE_COUNT) / 4 + 2 )))
# Under the race detector, the bubbles of all packages share three quarters of the cores; see internal/clustertest/bubble.
RACE_PARALLELISM := $(shell echo $$(( ($(CORE_COUNT) + 1) / 2 )))
# go test starts packages in the order of its arguments, so the slowest come first.
SLOW_PACKAGES := ./test/audit ./test/simulation ./test/faults ./test/operations ./test/liars ./internal/cli/object ./internal/filesync ./test/catalog ./test/compatibility ./test/renewal ./test/interop
SLOW_RACE_PACKAGES := ./test/catalog ./internal/gateway ./test/audit ./test/library ./internal/repair/throttle ./internal/share/store ./internal/cli/object ./internal/filesync ./test/reads ./test/liars ./test/disks \
	./internal/consensus ./internal/catalog/backup ./internal/catalog/state ./test/grants
# The standard library's arithmetic for TLS handshakes is not instrumented. That would take 40% of a cluster's start.
RACE_FLAGS := -race $(foreach package,mlkem edwards25519/... nistec/...,-gcflags=crypto/internal/fips140/$(package)=-race=false)
# A cluster in one process needs 8 cores under the race detector. With fewer, it covers the packages that start none.
RACE_PACKAGES := $(if $(shell [ $(CORE_COUNT) -ge 8 ] && echo all),$(SLOW_RACE_PACKAGES) ./...,$(addprefix ./internal/, \
	bench buffer catalog catalog/catalogclient client/download/recovery client/memory client/transfer client/upload/writestate coding/entropy devcluster/netfault identity share/maintenance share/store transport wait))

# A test in real time fails if it gets too little CPU time, and one in virtual time only takes longer. The packages whose tests
# use real sockets, processes or timeouts therefore run by themselves, and all others at the lowest priority.
REAL_TIME_PATTERN := clustertest\.Start\(t|devclustertest\.|NewLoopbackNetwork|net\.Listen(TCP)?\(
REAL_TIME_PACKAGES = $(shell go list ./internal/buffer \
	$$(grep -rlE --include '*_test.go' '$(REAL_TIME_PATTERN)' ./*_test.go ./internal ./test | sed 's|/[^/]*$$||'))
selectRealTime = $(filter $(REAL_TIME_PACKAGES),$(shell go list $(1)))
selectVirtualTime = $(filter-out $(REAL_TIME_PACKAGES),$(shell go list $(1)))
# lint runs go vet. The timeout ends a package that hangs. On a slow machine, one of the lowest priority can last as long as all tests together.
GO_TEST := go test -vet=off -timeout 80m

.PHONY: test-real-time test-virtual-time race-real-time race-virtual-time
.PHONY: build demo test test-all test-arm64 race lint check-generated bench

build:
	go build -o bin/coset -ldflags "-X github.com/tinmoor/coset/internal/buildinfo.commit=$$( \
		git describe --always --exclude '*' --abbrev=12 --dirty=-modified 2>/dev/null)" ./cmd/coset

demo: build
	go run ./test/demo -coset bin/coset

test:
	$(GO_TEST) -short -p $(SHORT_PARALLELISM) ./...

test-all: test-real-time test-virtual-time

test-real-time:
	@$(GO_TEST) -p $(REAL_TIME_PARALLELISM) $(call selectRealTime,$(SLOW_PACKAGES) ./...)

test-virtual-time:
	@nice -n 19 $(GO_TEST) -p $(PACKAGE_PARALLELISM) $(call selectVirtualTime,$(SLOW_PACKAGES) ./...)

# The arm64 kernel, and the code on top of it, under Debian's qemu-user.
test-arm64:
	GOARCH=arm64 go test -exec qemu-aarch64 -short ./internal/coding/gf64 ./internal/coding/mrlrc ./internal/coding/segment

race: race-real-time race-virtual-time

race-real-time:
	@CGO_ENABLED=1 $(GO_TEST) $(RACE_FLAGS) -short -p $(REAL_TIME_PARALLELISM) $(call selectRealTime,$(RACE_PACKAGES))

race-virtual-time:
	@CGO_ENABLED=1 nice -n 19 $(GO_TEST) $(RACE_FLAGS) -short -p $(RACE_PARALLELISM) $(call selectVirtualTime,$(RACE_PACKAGES))

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin/tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/tools/golangci-lint $@

# Regenerates the amd64 kernel in a copy, because other targets may be compiling it.
check-generated:
	copy=$$(mktemp -d) && trap 'rm -rf "$$copy"' EXIT && cp -R internal/coding/gf64/. "$$copy" && go -C "$$copy" generate kernel.go && \
		diff -rq internal/coding/gf64 "$$copy" || { echo "run go generate ./internal/coding/gf64" >&2; exit 1; }

lint: $(GOLANGCI_LINT) check-generated
	go mod tidy -diff
	go -C internal/coding/gf64/_generator mod tidy -diff
	go vet ./...
	$(GOLANGCI_LINT) run ./...

.PHONY: bench-speed
bench: bench-speed

# MINIO names the MinIO binary, and SUITES is a regular expression; see docs/benchmarks.md.
bench-speed: build
	go run ./test/benchmark -coset bin/coset -minio "$(or $(MINIO),minio)" -suites "$(SUITES)" -skip-gateway

.PHONY: bench-gateway
bench: bench-gateway

# KEYS is the size of the largest listed bucket; see docs/benchmarks.md.
bench-gateway: build
	go run ./test/benchmark -coset bin/coset -minio "$(or $(MINIO),minio)" -suites "^gateway-($(SUITES))" -keys $(or $(KEYS),1000000)

.PHONY: release

# Archives, Debian packages and checksums in dist/. VERSION overrides the version.
release:
	deploy/release.sh

.PHONY: interop
interop:
	COSET_INTEROP_REQUIRED=1 go test ./test/interop -count=1 -timeout 15m -v

.PHONY: faults faults-real-time faults-virtual-time

# SEED selects seeds (7 or 7,8) and DURATION the time that each injects faults; see docs/testing.md. Without either,
# the sweeps, the mutation checks and the long tests in virtual time run too. The clusters of processes share FAULT_CORES.
FAULT_CORES ?= $(CORE_COUNT)
faults:
	@$(MAKE) --no-print-directory -k -j 2 faults-real-time $(if $(SEED)$(DURATION),,faults-virtual-time)

faults-real-time:
	go test ./test/faults -count=1 -timeout 0 -v -run '$(if $(SEED)$(DURATION),TestCampaign,.)' \
		-long -cores $(FAULT_CORES) -seeds '$(SEED)' -duration '$(or $(DURATION),0s)'

# These take a tenth of the cores. They keep their priority, because the check of a history has a timeout in real time.
faults-virtual-time:
	GOMAXPROCS=$$(( ($(FAULT_CORES) + 9) / 10 )) go test -p 1 ./test/renewal ./test/histories -count=1 -timeout 0 -long

.PHONY: simulate

# SEEDS selects seeds (7 or 1-2000); see docs/testing.md. Without it, seeds 1 to 100, 20 with renewals and the mutation checks run.
simulate:
	go test ./test/simulation -count=1 -timeout 0 -v -run 'TestSearch|TestMutations' -seeds '$(or $(SEEDS),1-100)' $(if $(SEEDS),,-mutations)
	$(if $(SEEDS),,go test ./test/simulation -count=1 -timeout 0 -v -run TestSearch -seeds 1-20 -renewals -groups 5)
	$(if $(SEEDS),,go test ./test/disks -count=1 -timeout 0 -run Mutations -mutations)

.PHONY: bench-catalog
bench: bench-catalog

# 50 million entries need about 30 GB under TMPDIR; see docs/benchmarks.md.
bench-catalog:
	go run ./test/benchmark/catalog -large $(or $(ENTRIES),50000000)

.PHONY: bench-headline
bench: bench-headline

# Each scenario starts its own cluster under TMPDIR; see docs/benchmarks.md. PLOTS names a directory for the plots.
HEADLINE := go run ./test/benchmark/headline -output "$(PLOTS)"
bench-headline: build
	$(HEADLINE) -scenarios zipf,cold,leader,frozen,crashes,saturation,in-place
	$(HEADLINE) -gateways -scenarios late-return
	$(HEADLINE) -groups 10 -files 60 -min-size 50MB -max-size 100MB -gateways -ranges -rate 400
	$(HEADLINE) -groups 66
	$(HEADLINE) -files 192 -min-size 50MB -max-size 60MB -rate 10 -read-share 1 -healthy-duration 60s -scenarios cold
	$(HEADLINE) -groups 5 -files 200 -min-size 50MB -max-size 60MB -scenarios idle-group,idle-server
	for groups in 5 40 66; do $(HEADLINE) -groups $$groups -files 300 -scenarios idle-server || exit; done

.PHONY: bench-links
bench: bench-links

# Needs Linux with ip and tc. Each entry of LINKS is a rate in Mbit/s and the number of files, which make a rebuild last about a minute.
LINKS ?= 100:13 300:24 1000:64
bench-links: build
	for link in $(LINKS); do \
		run() { $(HEADLINE) -groups 5 -min-size 50MB -max-size 100MB -healthy-duration 50s -link-rate $${link%:*} -files $${link#*:} "$$@"; }; \
		for queue in 10ms 100ms; do for control in cubic bbr; do for load in 0.1 0.3; do \
			run -link-queue $$queue -congestion-control $$control -link-load $$load || exit; \
		done; done; done; \
		run -link-load 0.3 -link-priority -scenarios zipf,unrepaired || exit; \
		run -link-load 0.3 -scenarios doubling,idle-group || exit; \
	done
	$(HEADLINE) -groups 5 -files 4 -min-size 1GB -max-size 2GB -link-rate 1000

.PHONY: bench-disks
bench: bench-disks

# Servers on modelled hard disks, with their files in /dev/shm; needs Linux. FLAGS overrides any flag; see docs/benchmarks.md.
bench-disks:
	@$(HEADLINE) -disks -dir /dev/shm -groups 5 -files 16 -min-size 50MB -max-size 450MB \
		-scenarios main,idle-server,server,idle-group-plus-2,zipf $(FLAGS)

.PHONY: bench-lab
bench: bench-lab

# Labs behind rate-limited links; needs ip, tc and aws. See docs/benchmarks.md.
LAB := $(HEADLINE) -groups 5 -scenarios lab -link-queue 50ms
bench-lab: build
	$(LAB) -link-rate 10 -lab-duration 150s
	$(LAB) -link-rate 100 -lab-duration 50s
	$(LAB) -link-rate 1000 -lab-duration 6s -lab-parallel 1

.PHONY: audit

# The full secrecy audit; see docs/secrecy.md.
audit:
	go test ./test/audit ./test/liars -count=1 -timeout 2h -v -full

.PHONY: previous-release earlier-releases upgrade

# bin/tools/coset-COMMIT is built from the repository's history.
PREVIOUS_RELEASE := bin/tools/coset-d35bf9cf
FORMAT_4_RELEASE := bin/tools/coset-790e806
EARLIER_RELEASES := bin/tools/coset-0d2f5db bin/tools/coset-dafce1d bin/tools/coset-dea6961 $(FORMAT_4_RELEASE) $(PREVIOUS_RELEASE)
$(EARLIER_RELEASES): bin/tools/coset-%:
	source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && git archive $* | tar -x -C "$$source" && \
		go -C "$$source" build -buildvcs=false -o "$(CURDIR)/$@" ./cmd/coset

previous-release: $(PREVIOUS_RELEASE) $(FORMAT_4_RELEASE)
earlier-releases: $(EARLIER_RELEASES)

# Upgrades a running cluster of the previous release, and migrates killed ones of it and of 0.4.0.
upgrade: previous-release
	go test ./test/compatibility -count=1 -timeout 20m -run TestUpgrade -previous "$(CURDIR)/$(PREVIOUS_RELEASE)" -format4 "$(CURDIR)/$(FORMAT_4_RELEASE)"
