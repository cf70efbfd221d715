"""The values with which a gateway and the registry find two runs of one acquisition of a JUNGFRAU."""

from datetime import timedelta

MAX_ARRIVAL_DIFFERENCE = timedelta(seconds=2)  # The first image has reached both gateways within this time.
DUPLICATE_REASON = (
    "two gateways were running, and the other one's run {} has the same first frameNumber and rx_jsonpara values; if "
    "that is the same acquisition, delete one of the two runs, or exclude the frames that both have"
)
