# The tab icon's request failed browser tests at random

Chromium requests a linked icon again at each change of the address, and the page changes its address whenever a run is selected. If the dashboard had stopped by then,
the console had an error, which fails every browser test.

| Attempt | Outcome |
|---|---|
| Excuse that request if it fails with one of three network errors, and test the excuse | That test itself failed in CI with a fourth error, `ERR_SOCKET_NOT_CONNECTED` |
| Excuse every network error of that request | Not built. It is a weaker check, and the request is still useless |
| Embed the icon as a `data:` URL | Chosen. No request exists, so the excuse and its test are deleted, and every console error outside `/api/` fails a test |
