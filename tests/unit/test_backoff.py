from wedgeline.backoff import compute_backoff


def test_backoff_grows_from_the_first_failure_to_its_maximum():
    assert [compute_backoff(count, 0.5, 3.0) for count in (-1, 0, 1, 2, 3, 4, 10**9)] == [0, 0, 0.5, 1, 2, 3, 3]
    assert compute_backoff(3, 1.0, 600.0, factor=1.5) == 2.25
