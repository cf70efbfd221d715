from wedgeline.observability import LoggingExecutor


def test_exception_of_a_task_is_logged(caplog):
    def save_state():
        raise OSError("the disk is read-only")

    with LoggingExecutor(1) as executor:
        executor.submit(save_state)
    (record,) = caplog.records
    assert (record.getMessage(), str(record.exc_info[1])) == (
        "save_state failed: the disk is read-only",
        "the disk is read-only",
    )
