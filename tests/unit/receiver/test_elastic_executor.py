import threading
from concurrent.futures import wait

import pytest

from wedgeline.receiver import elastic_executor
from wedgeline.receiver.elastic_executor import ElasticExecutor

TIMEOUT = 60
BURST_SIZE = 20


def run_burst(executor):
    """Return the threads of `BURST_SIZE` calls that run at the same time."""
    barrier = threading.Barrier(BURST_SIZE)

    def get_thread():
        barrier.wait(TIMEOUT)
        return threading.current_thread()

    futures = [executor.start_call(get_thread) for _ in range(BURST_SIZE)]
    return {future.result(TIMEOUT) for future in futures}


def test_threads_of_a_burst_end(monkeypatch):
    monkeypatch.setattr(elastic_executor, "IDLE_TIMEOUT", 0.01)
    executor = ElasticExecutor("test")
    for thread in run_burst(executor):
        thread.join(TIMEOUT)
        assert not thread.is_alive()
    assert len(run_burst(executor)) == BURST_SIZE


def test_successive_calls_use_one_thread_after_a_burst(monkeypatch):
    monkeypatch.setattr(elastic_executor, "IDLE_TIMEOUT", TIMEOUT)
    executor = ElasticExecutor("test")
    run_burst(executor)
    assert len({executor.start_call(threading.current_thread).result(TIMEOUT) for _ in range(50)}) == 1


def test_no_call_is_lost_to_a_thread_that_is_timing_out(monkeypatch):
    monkeypatch.setattr(elastic_executor, "IDLE_TIMEOUT", 0)
    executor = ElasticExecutor("test")
    assert not wait([executor.start_call(int) for _ in range(300)], TIMEOUT).not_done


def test_error_reaches_the_caller_and_the_thread_continues(monkeypatch):
    monkeypatch.setattr(elastic_executor, "IDLE_TIMEOUT", TIMEOUT)
    executor = ElasticExecutor("test")
    thread = executor.start_call(threading.current_thread).result(TIMEOUT)
    with pytest.raises(ZeroDivisionError):
        executor.start_call(lambda: 1 / 0).result(TIMEOUT)
    assert executor.start_call(threading.current_thread).result(TIMEOUT) is thread
