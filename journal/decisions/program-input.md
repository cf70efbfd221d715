# Pixels and geometry that programs read correctly

## Invalid pixels

One NaN made DIALS 3.26 report `not_enough_spots` for five real hits. Reading both programs showed more of that kind:

| Reader | Behavior | Effect |
|---|---|---|
| DIALS, through `nxmx` | `int()` of both limits | A saturation value of 1000.7 masks 1000.5, and an underload value of -0.5 masks -0.3 |
| CrystFEL 0.13 | Flags are 32-bit integers | The same, since we rounded inward. Our clamp also masked floats above 2^31 |
| CrystFEL | `flag_equal` compares `rint(value)` | Useless for a float's `error_value`: -1 would mask -0.6 |
| Our own range | `error_value + 1` for floats too | An `error_value` of -1 masked every negative value |

| Option | Verdict |
|---|---|
| Refuse NaN in `send_image` | A pass over each image in the sender, and a documented marker would become an error |
| Round limits outward only | Invalid values between the limit and the integer become valid |
| Replace markers in every wedge file | The frame must also be stored whole, which doubles an archive of floats |
| Replace them in the worker's copy, and round outward | **Chosen.** Exact for both programs. Exports stay byte-exact, and warn |

DIALS trusts exactly the valid pixels in the 11 cases of `tests/unit/test_program_input.py`. What remains: valid integers within 256
of ±2^31 or beyond are masked, because only a 32-bit limit can exclude the markers of `uint32`.

## Panels

CrystFEL opens the dataset anew for each panel, so HDF5's cache never helps. It does the same with the mask, which had one gzip
chunk for each module. An uncompressed copy was not built: it needs five times the scratch space. One chunk for each panel needs aligned
panels of one size. Tiles of 128 x 128 pixels need neither.

CPU milliseconds for each image with peakfinder8 and no indexing, three runs each, on a busy machine:

| Image | 0.2.0: worker, indexamajig | Tiles: worker, indexamajig |
|---|---|---|
| 8 x 512 x 1024, 64 panels | 13 to 47, 533 to 586 | 45 to 55, 221 to 277 |
| The same, 8 panels | 5 to 6, 193 to 302 | 32 to 46, 170 to 200 |
| 4362 x 4148, one panel; only the mask is tiled | 30 to 57, 1152 to 1353 | 25 to 91, 918 to 1039 |

With 8 panels the gain only pays for the rewrite. Exports keep one chunk for each image.

## Geometry

Every reader takes the geometry from the start message, so a correction is a new `start.cbor` for the new run, and needs no second
source of truth. Its entries are spliced: `cbor2` would refuse a detector's malformed date, which our reader tolerates.

One range for each value either let a wavelength in nanometers pass, or refused electron and soft X-ray experiments. So impossible
values are refused, and unusual ones are warnings. `ImageFormat` first refused too, which broke a test with toy values, and would have
stopped an acquisition for a fault that a reprocessed run repairs. It now only warns.

The first guess was that any x or y of `detector_translation` is an ignored offset. A real EIGER2 capture has the beam center in meters
there, so only another value is reported. Stream V2 gives `two_theta` no direction, so we cannot apply it.
