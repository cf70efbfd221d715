# The dashboard redirected a request without its secret to the secret URL

**Found by** an independent tester (a model), with `GET ? HTTP/1.1`. The answer was `302` with `Location: /SECRET/`.

**Cause.** The redirect that adds the final slash ran whenever the path was empty after the removal of the secret. A request target
that starts with `?` has an empty path anyway.

**Fix.** The redirect needs the secret. No other response contains it. The secret derives from the cluster key, so a dashboard of
0.2.0 that others could reach must be treated as having been readable by them.

**Test.** `tests/integration/test_dashboard.py::test_no_response_reveals_the_secret`.
