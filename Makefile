# Each target first installs the Debian 12 packages that it lacks.

# A compiler process needs up to 1.5 GiB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 1500000); \
          print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
# End-to-end tests run in real time, so each gets four cores, and uses 0.7 on average.
TEST_JOBS ?= $(shell echo $$(( $$(nproc) < 8 ? 1 : $$(nproc) / 4 )))
FUZZ_RUNS ?= 20000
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
SANITIZERS = -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS

.PHONY: bench build test demo package lint sanitize fuzz routers test-routers clean
.PHONY: configure packages etcd test-packages ci-packages

build: etcd configure
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog npm_package

# Simulations and other CPU-bound tests end before the real-time tests start.
test: test-packages configure
	ninja -C build -j $(JOBS) all fogrelay-load
	status=0; $(CTEST) build || status=1; \
	$(PYTEST) -m 'not real_time' --junitxml $(RESULT_PREFIX)-cpu-bound.xml || status=1; \
	$(PYTEST) -m 'real_time and not routers and not idle' || status=1; \
	$(PYTEST) -n 0 -m idle --junitxml $(RESULT_PREFIX)-idle.xml && exit $$status

demo: configure
	ninja -C build -j $(JOBS) fogrelay
	exec build/bin/fogrelay up --demo --state-dir state/demo

# build/*.deb: fogrelay, fogrelay-fog and libfogrelay. build/*.tgz: the npm package.
package: configure
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog libfogrelay npm_package
	cd build && cpack

# Each role beside nginx; writes build/bench.json. docs/results.md shows the BENCH_FLAGS.
bench: test-packages configure
	@tools/install-packages packaging/debian-packages-bench.txt
	ninja -C build -j $(JOBS) fogrelay fogrelay-fog fogrelay-load fogrelay-library-player
	benchmarks/run_benchmarks.py $(BENCH_FLAGS)

lint: ci-packages configure
	tools/run-linters

# The unit tests and some end-to-end tests, under ASan and UBSan.
sanitize: test-packages
	$(CONFIGURE) -B build/sanitize -DCMAKE_BUILD_TYPE=Sanitize -DBUILD_WEB_PLAYER=OFF \
	  -DCMAKE_CXX_FLAGS='-O1 -g1 $(SANITIZERS)'
	ninja -C build/sanitize -j $(JOBS)
	$(CTEST) build/sanitize
	FOGRELAY_BUILD_DIRECTORY=$(CURDIR)/build/sanitize $(PYTEST) -m sanitize

# A seeded libFuzzer run of each file in tests/fuzz.
fuzz: packages ci-packages
	$(CONFIGURE) -B build/fuzz -DCMAKE_BUILD_TYPE=Fuzz -DCMAKE_CXX_COMPILER=clang++-19 -DBUILD_WEB_PLAYER=OFF \
	  -DCMAKE_CXX_FLAGS='-O1 -g1 $(SANITIZERS) -fsanitize=fuzzer-no-link' -DFUZZ_RUNS=$(FUZZ_RUNS)
	ninja -C build/fuzz -j $(JOBS) fuzzers
	$(CTEST) build/fuzz -L fuzz

# The static fog node for each router architecture, in build/routers/<architecture>/.
routers: packages ci-packages
	for architecture in amd64 arm64 armhf; do tools/build-static-fog $$architecture || exit; done

test-routers: test-packages build routers
	$(PYTEST) -m routers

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

clean:
	rm -rf build
