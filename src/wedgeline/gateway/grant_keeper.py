"""Fetches in the background all that the start of a series needs from the registry: the earlier ids, and grants."""

import logging
import threading
import time

from wedgeline.errors import RegistryResetError, WedgelineError
from wedgeline.gateway.earlier_runs import RunIndex

logger = logging.getLogger(__name__)

RETRY_DELAY = 1.0


class GrantKeeper(threading.Thread):
    """The thread ends after `index.close`."""

    def __init__(self, index: RunIndex) -> None:
        super().__init__(name="wedgeline-grants", daemon=True)
        self._index = index

    def run(self) -> None:
        index, grants = self._index, self._index.grants
        may_lack_runs = False  # An earlier gateway may have started runs since the index was loaded.
        while not grants.is_closed:
            client = index.client
            try:
                if client.registry.reset_event.is_set():
                    index.replace_client(client)
                    continue
                index.ensure_loaded(client)
                grants.renew_grants(client)
                if may_lack_runs and not grants.has_predecessor:
                    index.load_runs(client)
                may_lack_runs = grants.has_predecessor
                grants.wait_for_renewal_time()
            except Exception as error:  # Without this thread, no further series could start.
                if not grants.is_closed and not isinstance(error, RegistryResetError):
                    fields = {"event": "grant_failed", "error": str(error)}
                    has_traceback = not isinstance(error, WedgelineError)
                    logger.warning("the request for frame sets failed", extra=fields, exc_info=has_traceback)
                    time.sleep(RETRY_DELAY)
