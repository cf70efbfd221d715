# A JUNGFRAU's counts are int16, and a raw run is converted by attaching a calibration

## The problem

An example script converted raw values with NumPy, as a `--transform`. It served only `--command`, gave float32 images, took its high-gain flag from metadata that
the user had to set, and left the mask to the user. Conversion in the gateway is irreversible, so each of its choices must be right by default.

## The type of a count

Modelled images of 2048 x 2048 pixels with Gaussian read noise and 0.1% masked pixels. The bias is the mean of the count less the true number of photons.

| Photon energy, noise | Photons a pixel | Bias, int16 | Bias, uint16 clipped at 0 | Compression, int16 | Compression, uint16 |
|---|---|---|---|---|---|
| 12.4 keV, 0.3 keV | 1.81 | 0 | 0 | 5.63 | 5.52 |
| | 0.036 | 0 | 0 | 20.2 | 18.9 |
| 4 keV, 0.7 keV | 1.81 | 0 | 0.0008 | 5.47 | 5.52 |
| | 0.036 | 0 | 0.0021 | 16.0 | 18.0 |
| 2 keV, 0.7 keV | 1.81 | -0.0001 | 0.027 | 4.25 | 5.46 |
| | 0.036 | 0 | 0.074 | 7.2 | 12.3 |

Clipping triples a weak background at 2 keV. The signed type was expected to compress worse everywhere, because -1 sets every bit plane. At usual energies no count is
negative, and it compresses better, because its marker -32768 sets one plane where 65535 sets sixteen. Its price is the range: G2 reaches about 145,000 keV, which exceeds 32,765 photons below
4.4 keV. Such a pixel is marked saturated. int32 would double the encoder's work for every user, and was not built.

Both markers were invalid already under the rules of `formats.pixel_validity`. With four modelled 4M frames of 64 panels, lost rows and both markers, CrystFEL and DIALS each indexed all four, and
dxtbx reported the trusted range -32767 to 32765, with -1 trusted.

## Double-size pixels

They are 1% of a module. Spreading them over two pixels changes the shape, so the pieces of ports would no longer concatenate into one chunk. Halving them breaks the Poisson statistics and
leaves their position wrong. Overwriting them with the marker discards a true measurement. So they keep their count, and only the pixel mask excludes them. Each chip is a panel, which puts every other pixel where it is.

## How a worker converts

| Option | Against it |
|---|---|
| A built-in `--transform` | It serves only `--command`, and a worker started without it would silently take raw values for photons |
| `Frame.to_array()` converts | A frame does not know its run, and wedge files copy chunks without decoding them |
| A second run with converted copies | It stores every frame again, for each calibration |
| **The worker replaces the frames and the start message of the wedge if the run has the attachment** | It compresses an image that a Python processor then decodes, for about 1.5 ms a frame |

With the last option no processor knows of JUNGFRAU, and the choice belongs to the run, so all workers agree. Decoding, converting and encoding a 4M frame took 4.7 ms on a loaded Zen 5 VM.
A slot caches the converter by the attachment's size and checksum, so a raster of many short runs fetches the file once.

A raw run says so in its start message. Without a calibration, every built-in consumer refuses it, and its files have no NXmx definition. A user's function still gets raw values, since it may be the one that converts them.

## What is recorded, and what must be given

The packet header reports high gain, a fixed gain stage and the storage cell, and the receiver reports `modId`. The calibration records those of its darks, and refuses frames that differ.
The photon energy is in no header, so it is explicit, and is not part of the file: one set of darks serves an energy scan. Two things cannot be checked. The stream has no exposure time, and a gain file does not name its module.

A sample's stage is taken from its own gain bits and not from the header. The virtual detector reports no forced gain in pedestal mode, and a defective pixel is in the wrong stage in any mode.
A dead module is masked only on request, because a port that was merely absent during the darks would otherwise lose all its later frames.

## The size of the file

For one modelled module, bslz4 leaves 4.47 MB of pedestals and 4.41 MB of gains. Noise rounded to 6 significant bits takes 0.99 MB. Rounding the pedestals to 1/8 ADU would give 2.96 MB, and
just fit 32 modules into one attachment instead of 27. It was not done: the counts would no longer equal those that aare computes from the same darks, and real gains may compress worse, so 32 could not be promised.

## The time

A kernel sums each dark frame in exact 64-bit integers, while another thread fetches and decodes the next. For a 4M detector at a load average of 87, the command took 3.8 s for 12 frames and 7.0 and 7.9 s for 360,
so about 10 ms a frame, with 1.6 GB of memory. By extrapolation 2,600 frames take 30 s.
