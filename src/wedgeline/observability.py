"""Structured logs and Prometheus metrics for a node process."""

import atexit
import contextlib
import logging
import os
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from pythonjsonlogger.msgspec import MsgspecFormatter

from wedgeline.errors import ConfigurationError, WedgelineError
from wedgeline.log_stream import DEFAULT_WRITE_TIMEOUT, LogStream

STDERR_DESCRIPTOR = 2
FLUSH_TIMEOUT = 2.0
END_OF_OUTPUT_TIMEOUT = 0.5
MAX_LINE_SIZE = 1 << 20  # A longer line of a child is split.
ROWS_FIELD = "log_rows"

Labels = tuple[tuple[str, str], ...]  # Pairs of name and value.
MetricValue = float | Mapping[Labels, float]


class LoggingExecutor(ThreadPoolExecutor):
    """For tasks whose futures nobody reads. A plain executor would hide their exceptions."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any, **options: Any) -> Future[Any]:
        def log_failure(future: Future[Any]) -> None:
            if not future.cancelled() and (error := future.exception()):
                logger, is_expected = logging.getLogger(function.__module__), isinstance(error, WedgelineError)
                logger.error("%s failed: %s", function.__name__, error, exc_info=None if is_expected else error)

        future = super().submit(function, *arguments, **options)
        future.add_done_callback(log_failure)
        return future


class _RowFormatter(MsgspecFormatter):
    """Turns a record with a list of dicts in `ROWS_FIELD` into one line for each, which adds that dict's fields.

    The lines share one record and one write, each of which costs far more than encoding a line.
    """

    def jsonify_log_record(self, log_data: dict[str, Any]) -> str:
        rows, encode_line = log_data.pop(ROWS_FIELD, [{}]), super().jsonify_log_record
        return "\n".join([encode_line(log_data | row) for row in rows])


def configure_logging(node_name: str, write_timeout: float = DEFAULT_WRITE_TIMEOUT) -> None:
    """Write one JSON object per log record to stderr. The `extra` of a record becomes fields.

    `sys.stderr` becomes a `LogStream`, so neither a record nor a warning waits longer than `write_timeout` for it.
    """
    formatter = _RowFormatter("%(levelname)s %(name)s %(message)s", static_fields={"node": node_name}, timestamp=True)

    def describe_loss(byte_count: int) -> str:
        message = "output was dropped, because the log was blocked or not writable"
        record = logging.LogRecord(__name__, logging.WARNING, __file__, 0, message, (), None)
        vars(record).update(event="log_dropped", byte_count=byte_count)
        return formatter.format(record)

    sys.stderr = LogStream(STDERR_DESCRIPTOR, describe_loss, write_timeout)
    atexit.register(flush_log)
    handler = logging.StreamHandler()
    handler.setFormatter(formatter)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def flush_log() -> None:
    """Wait a limited time for the output that is queued. Call it before `os._exit`."""
    if isinstance(sys.stderr, LogStream):
        sys.stderr.wait_until_written(FLUSH_TIMEOUT)


@contextlib.contextmanager
def forward_output(read_descriptor: int) -> Iterator[None]:
    """Copy the lines of a child's pipe to the log, so that the log can neither block the child nor fail its writes.

    The pipe is closed at its end of file, for which the end of the block waits a limited time.
    """

    def copy_lines() -> None:
        with open(read_descriptor, "rb") as pipe:
            while line := pipe.readline(MAX_LINE_SIZE):
                if isinstance(sys.stderr, LogStream):
                    sys.stderr.write_child_output(line.removesuffix(b"\n") + b"\n")
                else:
                    with contextlib.suppress(OSError):
                        os.write(STDERR_DESCRIPTOR, line)

    thread = threading.Thread(target=copy_lines, name="child output", daemon=True)
    thread.start()
    try:
        yield
    finally:
        thread.join(END_OF_OUTPUT_TIMEOUT)


def start_metrics_server(
    host: str, port: int | None, get_metrics: Callable[[], Mapping[str, MetricValue]]
) -> Callable[[], None]:
    """Serve `get_metrics()` from a thread, unless `port` is None. Return a function that stops the server.

    Names get the prefix `wedgeline_`. A name that ends in `_total` is a counter; any other is a gauge.
    """
    if port is None:
        return lambda: None
    # Imported here because the import would add 40 ms to the start of every worker.
    from prometheus_client import REGISTRY, start_http_server
    from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

    class Collector:
        def collect(self) -> Iterator[Metric]:
            for name, value in get_metrics().items():
                family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                metric = family(f"wedgeline_{name}", name.replace("_", " "))
                for labels, sample in value.items() if isinstance(value, Mapping) else [((), value)]:
                    metric.add_sample(f"wedgeline_{name}", dict(labels), sample)
                yield metric

    REGISTRY.register(collector := Collector())
    try:
        server, _ = start_http_server(port, host)
    except OSError as error:
        raise ConfigurationError(f"cannot serve metrics on {host}:{port}: {error.strerror}") from None

    def stop_server() -> None:
        server.shutdown()
        server.server_close()
        REGISTRY.unregister(collector)

    return stop_server
