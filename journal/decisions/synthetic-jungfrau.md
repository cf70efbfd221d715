# The synthetic JUNGFRAU has known photons, and the real receiver's messages

## The problem

The vendor's virtual detector sends a fixed pattern, so it tests the protocol and nothing else. A wrong gain sign, swapped halves of a module or a chip
that is two pixels off would pass. We needed raw values whose photons are known, from crystals that a real program can index, at 9.2 GB/s.

## What was chosen

| Question | Choice | Why |
|---|---|---|
| Where the photons are drawn | On the detector's plane, with gaps, and then summed into the modules' pixels | The pixels at chip borders then collect twice the photons, as real ones do. The geometry file comes from other code (`create_geometry`), so the two check each other |
| The cost of a frame | Eight backgrounds for each module. A hit copies one, and reads only the pixels of its spots again | Drawing Poisson counts for every frame would allow only a few frames a second. With `--repeat-crystals` every image is cached, and one process needs 3 ms of CPU for a 4M frame |
| The noise of darks | A slice of one array of normal values, at an offset that depends on the frame | Repeated darks would understate the noise, and new values cost several times as much as the rest of the frame |
| The socket type | XPUB with `XPUB_NODROP`, and sends that do not wait | PUB cannot tell whether anyone has subscribed, nor what it dropped. A subscriber sees only another name in the handshake. Without a rate the sends block, so tests need no timing |
| The indexing stage | It takes the orientation from the model, and integrates the stored pixels | The older stand-in reads no pixel, so a merge through it proves nothing about calibration |

The headers equal those recorded from slsReceiver 10.0.1 byte for byte, apart from five fields that the virtual detector leaves constant.

## Wrong guesses

- The first integration box had 5 by 5 pixels, with the background from the ring around it. It recovered 94% of the intensity, because the model's spots reach 3 pixels from their center.
  With 7 by 7, the sum over a merged data set is within 1%.
- The end-to-end test first demanded a correlation of 0.7 between merged and known intensities, and got 0.69. That measured the partiality of about 30 stills, not the pipeline. It now compares with
  the model's own partial intensities of the same crystals, and demands 0.99.
- The probe's subscriber sent its greeting, READY and SUBSCRIBE in one write, and libzmq closed the connection. It must read the peer's READY first.
- The benchmark assumed that a frame is either saved or excluded. When a gateway host fails, frames that it had stored without being able to report it are both: status lists them as late.

## Real programs

**CrystFEL 0.13** indexed 65 of 65 hits of a two-module run with `asdf`, from the run's own geometry of 16 panels. The merged intensities correlate with the known ones at 0.82.

**slsReceiver 10.0.1** ran with four virtual modules in a 2 by 2 grid, with one interface and with two, in a network namespace. Every frame of the gateway's runs was read back.

| Acquisition | The gateway's run |
|---|---|
| Two in a row; `pedestalmode 2 3`; a single frame | The right counts, and whole frames |
| `nextframenumber 1` | A new run, with a suffix in its name |
| A small UDP buffer, which loses packets | 20 of 50 frames lack 428 rows. The metadata of each frame agrees with its masked rows |
| The same with `rx_padding 0`, or with `rx_discardpolicy discardpartial` | 16 and 24 of 50 frames lack whole images of ports |
| `readnrows 256` | Half of each module is masked |
| `rx_zmqfreq 2` | Every second frame is a gap, and the reason says "5 of 10 expected frames" |
| `stop` after 21 of 1,000 frames | 21 frames. With one interface, the modules stopped at different frames, and the last one lacks two of them |
| `rx_zmqhwm 50` while the gateway is connected | slsReceiver failed to bind one port again, and bound the others anew at the next start, which cost its first three frames. The run lists the gaps and the masked rows |

It ran again after the parser and the matching of acquisitions had changed, with 16 acquisitions on one interface and 16 on two, all stored raw. A second subscriber recorded each message,
and each stored piece, unless it was wholly masked, was compared with it by checksum. The gateway needed no change.

| Acquisition | The gateway's run, with one interface and with two |
|---|---|
| Two of 20 frames; a single frame; five of 3 frames; `pedestalmode 2 3`; `nextframenumber 1`, twice | 11 runs with the right counts, and whole frames |
| `readnrows 256` | 1,024 of each frame's 2,048 rows are masked |
| `rx_zmqfreq 2` | 5 of 10 frames, and 4 gaps. The tenth is the next run's `skipped_frame_numbers`, so the gateway exits with 3 |
| A small UDP buffer | 13 and 30 of 50 frames lack 2,312 and 4,580 rows |
| The same with `rx_padding 0` | 15 and 22 of 50 frames lack 9,252 and 6,972 rows |
| The same with `rx_discardpolicy discardpartial` | 31 and 12 of 50 frames lack 22,528 and 3,584 rows |

In every frame, the masked rows, `missing_row_count` and the headers' packet counts agree. The check first expected `rx_padding 0` to mask every incomplete piece wholly, and failed for six frames, which had fewer masked rows.
A reused buffer can still hold an earlier frame's padding in every lost row, and then masking only those is right. The check passed in a repetition that allowed for this, from which the figures above come.
`stop` and a change of `rx_zmqhwm` were not repeated.

Facts from its source that the recording does not show: `flipRows` is always 0 for a JUNGFRAU; the end message has no position and can be repeated; and with `rx_padding 0`, lost rows keep the pixels of an earlier frame.

## What the model lacks

Pedestal drift, charge sharing, nonlinearity at a gain switch, high-gain mode and storage cells. No image of a real JUNGFRAU has passed through the pipeline.
