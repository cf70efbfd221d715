PYTHON ?= python3
BIN := .venv/bin
# Each test process runs a cluster of about ten processes.
TEST_PROCESSES ?= $(shell n=$$(( $$(nproc) / 4 )); echo $$(( n < 2 ? 2 : n )))

.PHONY: demo install test mutations lint benchmark lock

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

test: .venv/installed-dev
	$(BIN)/pytest -n $(TEST_PROCESSES) --dist worksteal --durations 20

mutations: .venv/installed-dev
	$(BIN)/python -m tests.mutations --jobs $(TEST_PROCESSES)

lint: .venv/installed-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

benchmark: install
	$(BIN)/python -m benchmarks.suite

# Needs uv. The files hold versions and hashes, and no URL.
EXPORT := uv export --quiet --no-header --no-annotate --no-emit-project --group build --extra gateway --extra merge
lock:
	$(EXPORT) --output-file requirements.txt
	$(EXPORT) --extra dev --output-file requirements-dev.txt
	rm uv.lock
