"""Structured logs and Prometheus metrics for a node process."""

import logging
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from pythonjsonlogger.msgspec import MsgspecFormatter

from wedgeline.errors import ConfigurationError, WedgelineError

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


def configure_logging(node_name: str) -> None:
    """Write one JSON object per log record to stderr. The `extra` of a record becomes fields."""
    handler = logging.StreamHandler()
    handler.setFormatter(
        MsgspecFormatter("%(levelname)s %(name)s %(message)s", static_fields={"node": node_name}, timestamp=True)
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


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
