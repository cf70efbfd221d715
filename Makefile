PYTHON ?= python3
BIN := .venv/bin
# Each test process runs a cluster of about ten processes, which mostly wait.
TEST_PROCESSES ?= $(shell n=$$(( $$(nproc) * 3 / 4 )); echo $$(( n < 2 ? 2 : n )))
PYTEST_OPTIONS = -n $(TEST_PROCESSES) --dist worksteal --durations 20 -r fEs
FAULT_TESTS := tests/simulation/test_mutations.py tests/faults
# Together these use every dependency in the way that the product does.
DEPENDENCY_TESTS := tests/unit/formats tests/unit/gateway tests/unit/merging tests/unit/protocol \
	tests/unit/test_command_line.py tests/unit/test_config.py tests/unit/test_observability.py \
	tests/unit/jungfrau tests/unit/test_peakfinder.py tests/integration/test_gateway_sls.py \
	tests/compatibility/test_stored_data.py tests/integration/test_cluster_commands.py \
	tests/integration/test_etcd_tls.py tests/integration/test_export_frames.py tests/integration/test_gateway.py \
	tests/integration/test_images.py tests/integration/test_interpreters.py tests/integration/test_main_job.py \
	tests/integration/test_merge.py tests/integration/test_observability.py tests/integration/test_status_commands.py \
	tests/integration/test_api.py tests/integration/test_bluesky.py

.PHONY: demo install test test-faults test-lowest mutations lint benchmark lock

demo: install
	$(BIN)/wedgeline demo

install: .venv/installed

.venv/installed: pyproject.toml requirements.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --require-hashes -r requirements.txt
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	$(BIN)/python -m compileall -q src
	touch $@

.venv/installed-dev: .venv/installed requirements-dev.txt
	$(BIN)/pip install --quiet --require-hashes -r requirements-dev.txt
	touch $@

# Each dependency in the lowest version that pyproject.toml allows.
.venv-lowest/installed: pyproject.toml
	$(PYTHON) -m venv --clear .venv-lowest
	$(PYTHON) -m tests.lowest_versions > .venv-lowest/constraints.txt
	.venv-lowest/bin/pip install --quiet --only-binary :all: --constraint .venv-lowest/constraints.txt \
		--editable '.[api,bluesky,gateway,merge]' hypothesis nxmx pandas pytest pytest-timeout pytest-xdist
	touch $@

test: TEST_PROCESSES = $(shell nproc)
test: .venv/installed-dev
	$(BIN)/pytest $(PYTEST_OPTIONS) $(FAULT_TESTS:%=--ignore %)

test-faults: .venv/installed-dev
	$(BIN)/pytest $(PYTEST_OPTIONS) $(FAULT_TESTS)

test-lowest: .venv-lowest/installed
	.venv-lowest/bin/pytest $(PYTEST_OPTIONS) $(DEPENDENCY_TESTS)

mutations: .venv/installed-dev
	$(BIN)/python -m tests.mutations --jobs $(TEST_PROCESSES)

lint: .venv/installed-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

benchmark: install
	$(BIN)/python -m benchmarks.suite

# Needs uv. The files hold versions and hashes, and no URL. Pins stay, unless LOCK_OPTIONS is --upgrade.
COMPILE = uv pip compile pyproject.toml --quiet --universal --python-version 3.11 --generate-hashes --no-header \
	--no-annotate --group build --extra gateway --extra merge $(LOCK_OPTIONS)
lock:
	$(COMPILE) --output-file requirements.txt
	$(COMPILE) --extra api --extra bluesky --extra dev --output-file requirements-dev.txt
