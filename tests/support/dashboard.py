"""Starts `wedgeline dashboard`, and opens it in Chromium."""

import contextlib
import http.client
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.monitoring import start_command

# Playwright itself disables background networking, component updates and sync.
CHROMIUM_FLAGS = ["--disable-gpu", "--disable-quic"]
LIST_CLIPPED_ELEMENTS_SCRIPT = """() => [...document.querySelectorAll("body *")].filter((element) => {
  const overflows = element.scrollWidth > element.clientWidth + 1 || element.scrollHeight > element.clientHeight + 1;
  return element.getBoundingClientRect().right > 390 || (overflows && getComputedStyle(element).overflow !== "visible");
}).map((element) => element.outerHTML.slice(0, 100))"""

expect.set_options(timeout=60_000)


@contextlib.contextmanager
def start_dashboard(cluster, *options, port=0):
    """Yield the URL of a dashboard that has only the worker credential."""
    arguments = ("dashboard", "--port", port, *options)
    with start_command(*arguments, config_path=cluster.worker_config_path, stderr=subprocess.DEVNULL) as process:
        yield process.stdout.readline().strip()


@contextlib.contextmanager
def open_page():
    """Yield a page on which a script error or a violation of the content security policy fails the test."""
    executable = shutil.which("chromium")
    if executable is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_FLAGS)
        page = browser.new_page(viewport={"width": 1920, "height": 1080})
        script_errors, messages = [], []
        page.on("pageerror", lambda error: script_errors.append(error))
        page.on("console", lambda message: message.type == "error" and messages.append(message))
        yield page
        browser.close()
    assert script_errors == []
    console_errors = [(message.text, message.location["url"]) for message in messages]
    # Chromium logs each failed API request, which is expected for a deleted run or during an outage.
    unexpected_errors = [(text, url) for text, url in console_errors if "/api/" not in url]
    assert unexpected_errors == [], unexpected_errors


def send_request(url, path, method="GET"):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
        connection.request(method, urlsplit(url).path.rstrip("/") + path)
        response = connection.getresponse()
        return response.status, response.read()
