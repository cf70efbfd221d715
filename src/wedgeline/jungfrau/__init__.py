"""The calibration of a JUNGFRAU detector, the conversion of its raw values to photon counts, and its geometry."""
