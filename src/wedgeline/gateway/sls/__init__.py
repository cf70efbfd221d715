"""The gateway for a JUNGFRAU, whose modules arrive as separate streams of slsReceiver. See docs/jungfrau.md."""
