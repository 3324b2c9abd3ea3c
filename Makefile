# Each target first installs the Debian 12 packages that it lacks.

# A compiler process needs up to 1.5 GiB.
JOB_MEMORY_KIB ?= 1500000
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / $(JOB_MEMORY_KIB)); \
          print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
# A real-time test uses half a core on average, and a simulation two cores.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))
FUZZ_RUNS ?= 20000
# Schedules from this seed on include controls.
FIRST_SEED ?= 100000000
SCHEDULE_COUNT ?= 10000
export JOBS
# Lets another checkout, such as the copy in tests/e2e/test_installation.py, share the cache.
export CCACHE_BASEDIR = $(CURDIR)
export CCACHE_NOHASHDIR = true

CONFIGURE = cmake -S . -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
# JUnit files, for tools/summarize_tests.py.
RESULT_PREFIX = $(CURDIR)/build/test-results/$@
CTEST = ctest --output-on-failure --no-tests=error -j $(JOBS) \
          --output-junit $(RESULT_PREFIX)-ctest.xml --test-dir
PYTEST = /usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadgroup \
           --junitxml $(RESULT_PREFIX)-pytest.xml
# Only root can raise a priority. For other users, `nice` prints a warning and continues, so
# LOW_PRIORITY is 19 levels below HIGH_PRIORITY in both cases.
HIGH_PRIORITY = nice -n -19
MEDIUM_PRIORITY = $(HIGH_PRIORITY) nice -n 14
LOW_PRIORITY = $(HIGH_PRIORITY) nice -n 19
SANITIZERS = -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS

.PHONY: bench build test demo demo-cmaf package lint sanitize fuzz routers test-routers clean
.PHONY: build-sanitize build-fuzz build-tests test-real-time test-unit test-cpu-bound test-schedules
.PHONY: test-quiet-host
.PHONY: devices test-devices configure packages etcd test-packages ci-packages device-packages

build: etcd configure
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog npm_package

# The three parts run at once. journal/test-time.md explains their priorities.
test: build-tests
	$(MAKE) --no-print-directory --keep-going --output-sync -j 3 \
	  test-real-time test-unit test-cpu-bound
	$(MAKE) --no-print-directory test-quiet-host

build-tests: test-packages configure
	ninja -C build -j $(JOBS) all fogrelay-load fogrelay-library-player

test-real-time:
	$(HIGH_PRIORITY) $(PYTEST) -m 'real_time and not quiet_host and not routers and not devices'

test-quiet-host:
	$(HIGH_PRIORITY) $(PYTEST) -m quiet_host

test-unit:
	$(MEDIUM_PRIORITY) $(CTEST) build

test-cpu-bound:
	$(LOW_PRIORITY) $(PYTEST) -m 'not real_time and not routers and not devices'

# Random fault schedules in the simulator, at about 5 CPU-seconds each; see docs/bench.md.
test-schedules: configure
	ninja -C build -j $(JOBS) fogrelay
	$(LOW_PRIORITY) tools/random_scenarios.py --first-seed $(FIRST_SEED) --count $(SCHEDULE_COUNT)

demo: configure
	ninja -C build -j $(JOBS) fogrelay
	exec build/bin/fogrelay up --demo --state-dir state/demo

# An encrypted stream in Shaka Player; see docs/cmaf.md.
demo-cmaf: configure
	ninja -C build -j $(JOBS) fogrelay
	exec examples/cmaf/run_demo.py

# build/*.deb: fogrelay, fogrelay-fog and libfogrelay. build/*.tgz: the npm package.
package: configure
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog libfogrelay npm_package
	cd build && cpack

# Each role beside nginx; writes build/bench.json. docs/results.md shows the BENCH_FLAGS.
bench: test-packages configure
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog fogrelay-load fogrelay-library-player
	benchmarks/run_benchmarks.py $(BENCH_FLAGS)

lint: ci-packages configure
	tools/run-linters

# The unit tests and some end-to-end tests, under ASan and UBSan.
sanitize: build-sanitize
	$(MEDIUM_PRIORITY) $(CTEST) build/sanitize
	FOGRELAY_BUILD_DIRECTORY=$(CURDIR)/build/sanitize $(HIGH_PRIORITY) $(PYTEST) -m sanitize

build-sanitize: test-packages
	$(CONFIGURE) -B build/sanitize -DCMAKE_BUILD_TYPE=Sanitize -DBUILD_WEB_PLAYER=OFF \
	  -DCMAKE_CXX_FLAGS='-O1 -g1 $(SANITIZERS)'
	ninja -C build/sanitize -j $(JOBS)

# A seeded libFuzzer run of each file in tests/fuzz.
fuzz: build-fuzz
	$(MEDIUM_PRIORITY) $(CTEST) build/fuzz -L fuzz

build-fuzz: packages ci-packages
	$(CONFIGURE) -B build/fuzz -DCMAKE_BUILD_TYPE=Fuzz -DCMAKE_CXX_COMPILER=clang++-19 -DBUILD_WEB_PLAYER=OFF \
	  -DCMAKE_CXX_FLAGS='-O1 -g1 $(SANITIZERS) -fsanitize=fuzzer-no-link' -DFUZZ_RUNS=$(FUZZ_RUNS)
	ninja -C build/fuzz -j $(JOBS) fuzzers

# The static fog node for each router architecture, in build/routers/<architecture>/.
routers: packages ci-packages
	for architecture in amd64 arm64 armv7 mips mipsel; do \
	  tools/build-static-fog $$architecture && tools/package-router $$architecture || exit; done

test-routers: test-packages build routers
	$(HIGH_PRIORITY) $(PYTEST) -m routers

# The portable library for each target, in build/devices/<target>/, and old JavaScript engines.
devices: device-packages
	tools/install-device-engines
	for target in amd64 armhf windows musl macos; do tools/build-portable-library $$target || exit; done
	tools/build-kotlin-example

test-devices: test-packages build devices
	ninja -C build -j $(JOBS) libfogrelay stall_monitor
	$(HIGH_PRIORITY) $(PYTEST) -m devices

configure: packages
	$(CONFIGURE) -B build

packages:
	@tools/install-packages packaging/debian-packages.txt

# For clusters with three origins. Debian starts it as a service, so `make demo` leaves it out.
etcd: packages
	@echo etcd-server | tools/install-packages -

test-packages: etcd
	@tools/install-packages packaging/debian-packages-test.txt

ci-packages: test-packages
	@tools/install-packages packaging/debian-packages-ci.txt

device-packages: packages
	@tools/install-packages packaging/debian-packages-devices.txt

clean:
	rm -rf build
