# A browser test failed now and then with a console error

**Found by** a run of the whole test suite, once, in the teardown of a test in `test_dashboard_merge.py`.

**Cause.** Chromium requests the page's icon in the background, after the load and at each change of the address. Tests stop the
dashboard before they close the page, and `open_page` took the refused request for an error of the page. Stopping the dashboard right
after a load, or changing the address afterwards, failed in three of three tries. The original failure did not record its message, so
this is the only known cause, not a proven one.

**Fix.** `open_page` accepts a refused, reset or unanswered connection for the icon alone. A missing icon or a violation of the content
security policy still fails.

**Test.** `test_icon_request_to_a_stopped_dashboard_is_no_page_error`.
