"""The timeouts of the test suite itself."""


def test_faulthandler_timeout_exceeds_every_test_timeout(request):
    """The watchdog reads frames without the GIL, so it must not run beside a test that may still pass."""
    timeouts = [marker.args[0] for item in request.session.items for marker in item.iter_markers("timeout")]
    timeouts.append(float(request.config.getini("timeout")))
    assert float(request.config.getini("faulthandler_timeout")) > max(timeouts)
