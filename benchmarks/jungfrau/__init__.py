"""A JUNGFRAU's module streams, through the gateway and the receivers, to the results of the built-in hit finder."""
