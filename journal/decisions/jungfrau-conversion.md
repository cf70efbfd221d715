# One kernel converts JUNGFRAU pixels as the encoder asks for them

## The problem

The NumPy example took about 70 ms to convert a 4M frame, and a gateway must do it 1,100 times a second. The aim was to convert, mask and compress a frame in half of the time that aare 2025.11.21 takes to convert it.

A frame has 8.4 MB of raw values. The pedestals and gains of G0 have 33.6 MB, which no cache keeps from one frame to the next. Those of G1 and G2 are rarely needed: 0.03% of the pixels of a modelled hit, in 0.6% of the groups of 32.
So the memory roofline is one read of 42 MB, which takes 1.35 ms on an idle Zen 3 VM. The encoder alone takes about 1.65 ms there, so a perfect overlap would be bound by instructions, and not by memory.

`python -m benchmarks.jungfrau_conversion` gives the totals, and `python -m experiments.jungfrau_kernels` the variants. All times are CPU milliseconds for a 4M frame.

## Exact arithmetic

The kernel divides in single precision, as aare does, so every count equals aare's rounded value: 67 million of 67 million. Multiplying by a reciprocal would differ near ties, and gained nothing
while the tables came from memory (1.84 to 2.31 against 1.97 to 2.48 ms without the encoder). With one module, whose table stays in the cache, it gained 0.02 of 0.37 ms.

## The first kernel

It converted a block of 64 KiB and then encoded it. A masked pixel had the pedestal NaN, and every value was clamped. On an idle Zen 3 VM, in the two quieter of three runs:

| Variant | ms |
|---|---|
| aare | 5.7 to 6.1 |
| Convert the frame, then compress it | 3.7 to 3.9 |
| Block by block, without prefetches | 3.5 to 3.9 |
| The encoder prefetches the next block's raw values | 3.6 to 3.9 |
| ... and half of its table | 3.3 to 3.8 |
| ... and all of its table | 3.8 to 4.2 |
| The conversion prefetches 512 bytes of raw values ahead, and their table | 3.1 to 3.5 |
| A table of 16-bit values | 3.2 to 3.3 |
| Eight times one module, from the cache | 2.9 to 3.0 |

**Two wrong guesses.** aare was expected to take 12.5 ms, as an earlier measurement on a loaded host had. And memory was expected to be the limit, but fusing the two passes gained almost nothing, and even tables in the cache missed the aim. Instructions had to go.

## The second kernel

- **No test for the mask, and no clamp.** A masked pixel has the pedestal 2^35 and the gain 2^20, which give -32768 for every ADC value. The table builder proves that every other entry of G0 stays in range.
- **No widening shuffles.** The tables list even pixels before odd ones, so a mask and a shift widen the values, and a shift and a blend narrow them.
- **Interleaving.** The bit shuffle asks for 512 or 1,024 bytes at a time, so counts never leave the first-level cache, and memory is read during the shuffle too. LZ4 then prefetches half of the next table.

The first two cut the AVX2 loop's vector instructions from 48 to 34, and were not timed apart.

Each row below changes one thing. The Zen 3 VM shared its host with other tenants: the first column is its one steady run of three, and the second the two quietest rounds of another.

| Variant | Zen 3, steady | Zen 3, quiet | Zen 5, loaded |
|---|---|---|---|
| **The kernel** | 4.3 to 4.5 | 3.2, 3.6 | 2.8 to 3.0 |
| Whole blocks, without interleaving | 4.4 to 4.8 | 3.5, 3.6 | 2.7 to 2.9 |
| No prefetch at all | 5.4 | 3.9, 3.9 | 4.2 to 4.4 |
| No prefetch in the conversion | 5.1 to 5.3 | 3.5, 3.6 | 3.5 to 3.6 |
| A distance of 512 instead of 2,048 bytes | 4.6 to 4.7 | 3.2, 3.2 | 3.2 to 3.6 |
| No prefetch in LZ4 | 4.4 to 4.7 | 2.7, 4.3 | 3.2 to 3.3 |
| LZ4 prefetches the whole table | 4.6 to 4.7 | 3.0, 3.2 | 2.8 |
| A table of 16-bit values | 4.0 | 2.7, 2.7 | 2.1 to 2.8 |

The prefetches gain a fifth to a third. Interleaving gains at most 5% on Zen 3 and nothing on Zen 5, far less than was hoped. [The benchmarks](../../benchmarks/README.md#jungfrau-conversion) have the present ratio to aare.

## Bright frames

With four times the photons, 7% of the pixels and 29% of the groups are outside G0, and each such group waited for two cache misses. It now reads a stage's table only if it has a pixel in that stage, and prefetches the entry of the next row.
That took 5.0 to 6.2 ms instead of 7.2 to 8.2, alternately on a loaded Zen 5 VM with the target restricted to AVX2. Ordinary frames took 2.8 ms either way.

## What stands in the way

The encoder's fixed cost. On that loaded VM it took 1.59 ms for the counts, and 1.34 ms for an image of zeros: it shuffles and compares all 16 bit planes, of which 11 are nearly empty. Its output is frozen by the checksums of repeated frames.
The 16-bit table is faster, but changes counts near ties by one, so it stays in the experiment.
