# The bslz4 codec is LLVM IR that each process compiles

## The problem

The image path cost 3.0 to 3.4 core-s for each raw GB, and the aim was 1.3. The codec alone took 1.1 on an idle AVX2 host, because hdf5plugin's bitshuffle
is built for SSE2 and LZ4 hashes every position. The roofline of either direction is one pass over the image in memory, about 1 ms for 9 MB.

The constraints: standard chunks, no extension module of our own, the same bytes on every CPU, and no detector that waits for a compiler.

## The options

`python -m experiments.image_codecs IMAGE` compares the pixels of every result. Each cell has the milliseconds of one core for encoding and for decoding, and the
compression ratio. The first three images are modelled and have 9 MB: photon counts, raw values, and 0.02 photons a pixel with masked gaps. The fourth has the photon
counts and the gaps in 32 bits. The last is a real, almost dark EIGER2 16M image of 36 MB, of which 7% is masked. It was the only real image available, so real
diffraction has not been measured. Decoding includes the allocation of the array, whose page faults dominate at 36 MB.

An idle AMD Zen 3 VM (AVX2), medians of three runs:

| Codec | Photons | Raw | Sparse | 32 bits | Real |
|---|---|---|---|---|---|
| A copy | 1.0, 0.8 | 1.0, 0.9 | 1.0, 0.8 | 2.3, 2.0 | 4.4, 7.1 |
| **The kernels** (before they collected whole cache lines) | 2.0, 1.4, 5.74 | 2.3, 1.5, 1.29 | 2.0, 1.4, 23.6 | 4.1, 3.3, 11.5 | 6.9, 9.1, 136 |
| hdf5plugin 7.1, as before | 6.2, 3.4, 5.89 | 5.5, 3.2, 1.29 | 5.7, 3.2, 29.7 | 10.5, 6.1, 11.5 | 17.8, 15.8, 128 |
| Its chunks, decoded by the kernel | 2.1 | 1.8 | 2.4 | 4.6 | 10.5 |
| The numba prototype | 2.1, 3.1, 5.39 | 2.4, 3.1, 1.27 | 2.2, 3.1, 6.5 | Absent | 9.3, 17.3, 6.7 |
| bitshuffle 0.5.2, built from source | 5.0, 4.2, 5.89 | 4.1, 3.4, 1.29 | 4.1, 3.6, 29.7 | 7.6, 4.8, 11.5 | 12.2, 17.3, 128 |
| blosc2 4.18, which has a format of its own | 3.8, 2.6, 5.79 | 4.3, 2.5, 1.29 | 4.4, 2.5, 31.9 | 8.0, 4.9, 11.7 | 11.1, 12.3, 147 |
| imagecodecs 2026.3, a Python loop over blocks | 6.8, 5.4, 5.89 | 6.1, 5.1, 1.29 | 6.1, 5.0, 29.7 | 13.3, 21.0, 11.5 | 23.9, 45.3, 129 |
| The same with lz4 4.4 for the blocks | 5.8, 5.0, 5.86 | 5.5, 4.7, 1.29 | 5.4, 4.7, 31.2 | 12.4, 21.1, 11.5 | 22.4, 45.8, 128 |

An Intel Emerald Rapids VM (AVX-512), one run at a load average of 80:

| Codec | Photons | Raw | Sparse | 32 bits | Real |
|---|---|---|---|---|---|
| A copy | 1.3, 0.9 | 1.1, 0.8 | 1.1, 0.8 | 2.3, 1.6 | 5.2, 7.0 |
| **The kernels** | 1.5, 1.1 | 2.0, 1.3 | 1.4, 1.0 | 3.0, 2.5 | 4.9, 6.5 |
| hdf5plugin | 10.7, 7.0 | 6.8, 3.6 | 8.9, 5.3 | 17.0, 12.1 | 28.9, 23.7 |
| The numba prototype | 2.7, 1.8 | 2.8, 1.6 | 3.3, 1.5 | Absent | 16.3, 11.1 |
| bitshuffle | 7.6, 7.0 | 6.5, 5.8 | 6.9, 6.3 | 12.6, 8.8 | 18.7, 24.1 |
| blosc2 | 6.4, 2.8 | 6.4, 2.6 | 5.3, 2.0 | 9.2, 6.8 | 16.6, 13.0 |
| imagecodecs | 10.3, 8.5 | 8.1, 6.9 | 7.3, 5.8 | 17.8, 16.1 | 36.9, 60.6 |
| lz4 | 6.9, 6.0 | 6.7, 5.4 | 8.8, 6.7 | 14.8, 13.2 | 28.6, 52.4 |

On that host, with the target restricted to AVX2, the photon counts took 1.8 to 2.5 ms and 1.1 to 1.4 ms. Restricted to SSE2 they took 6.1 and 2.5 ms, at a load average of 130.
No other architecture has been run.

No library encodes in under 3.7 ms, and the fastest does not write bslz4. The numba prototype (`experiments/numba_codec.py`) looked good on the model, but its only
matches are runs of zero words. A masked pixel sets a bit in every plane, so the real image shrank 6.7 times instead of 128.

**The price:** photon counts are 2.6% larger than with the library, and very sparse images 26% larger (0.38 MB instead of 0.30).

## llvmlite without numba

| | Import | Compile the 16-bit encoder; decoder | Private memory |
|---|---|---|---|
| hdf5plugin, with h5py | 46 ms | | 5 MB |
| numba | 260 ms | 10 s; 2.2 s | 127 MB |
| **llvmlite** | 39 ms | 92 ms; 80 ms | 11 MB, and 66 MB of shared pages |

With numba, a cache on disk or a background compilation with a fallback would have been necessary. A cache needs a writable directory, a key for the CPU, and locks for
200 workers that start together. A fallback must give the same bytes. At 0.1 s none of that is needed, so every process compiles what it uses, when it first uses it.
Elements of 1, 4 and 8 bytes take 91, 165 and 277 ms for the encoder, and 55, 127 and 272 ms for the decoder. The validator and Fletcher-32 take 30 ms each
(`python -m experiments.kernel_startup`, load average 43). `ImageFormat` compiles the encoder, so that happens before a run exists. A worker's first decoded image takes
about 0.07 s longer than before, and a process that handles no pixels never imports LLVM. The installation grows by 173 MB.

The price is `kernels/builder.py`, about 230 lines of operators and loops over llvmlite's builder. A lock that `fork` takes keeps a child from inheriting LLVM's locks.
The machine code is never freed, because a daemon thread can be inside it at exit.

## The design, and what each step gained

**Bitshuffle** interleaves bytes between vectors and then transposes 8 x 8 bits across 8 vectors with shifts. The prototype's mask instructions are cheap only with AVX-512:
with AVX2 its decoder takes 3.1 ms against 1.4. One small planner finds the interleaves for every element size, vector size and direction.

**The encoder** has no hash table. For each plane it compares all bytes with their predecessors and with the previous plane, keeps the distance that predicts more bytes,
and turns each long run of the resulting bitmap into a match. The second distance is what handles masked pixels and negative values.

| Step (photon counts; one run each at a load average above 100, unless stated) | Before | After |
|---|---|---|
| Find the edges of runs in vectors, and spread the prefetch of the next block over both passes (not timed apart) | 2.2 ms | 1.4 to 2.0 ms |
| A barrier after each round of shuffles. Instruction selection was 83% of the code generation | 0.18 s to compile | 0.10 s |
| Collect whole cache lines of each plane before storing them, with AVX2 (alternately, three times 200 calls, load average 60) | 2.5 to 2.8 ms | 2.2 to 2.5 ms; 0.05 ms slower with AVX-512 |
| The same for the decoder's loads, with AVX2 (three runs) | 1.1 to 1.4 ms | 1.2 to 1.9 ms: rejected |
| Copies of 32 bytes in the decoder; two unconditional stores for a run | 1.2 ms | 1.4 ms; 1.2 ms: rejected |

| Shortest run that becomes a match | 5 | **6** | 8 | 12 |
|---|---|---|---|---|
| Ratio of photon counts (library: 5.93) | 5.78 | 5.77 | 5.75 | 5.71 |
| Ratio of the sparse image (library: 29.4) | 24.0 | 23.3 | 21.9 | 19.3 |
| Validation of the sparse image, ms | 0.24 | 0.23 | 0.15 | 0.14 |

The encoder's time did not depend on that length. A wrong guess was that writing sequences dominates it: the almost empty real image cost as much for each byte.

## A run keeps its encoder

Repeats are compared by checksum, and the kernel's chunks differ from the library's. Producing the library's bytes would need its hash search, which is most of its time.
So a start message has `image_encoder_version`. A run without it, from an earlier version or with a detector's start message, is encoded by the library for good.
The field is not part of the comparison in `create_run(exist_ok=True)`, which now keeps the stored format. A test fixes the digests of the kernel's output.

Blocks are independent, so a range of blocks can be encoded alone, and the pieces concatenate to the same chunk for every split.

## Untrusted chunks

The decoder and the validator come from one generator, so they accept the same chunks. `python -m tests.codec_fuzz SEED 25000` ran with three seeds: 75,000 random
images of all four widths, each encoded for 16, 32 and 64-byte vectors with equal bytes and decoded by the library, and 1.5 million damaged chunks. The input, the output
and the decoder's workspace bordered on inaccessible pages.

| Outcome | Chunks |
|---|---|
| Both refuse | 932,090 |
| Both accept, with equal pixels | 566,197 |
| Only the library accepts: a match at distance 0, which the format forbids | 1,713 |
| Only the kernel accepts; other pixels; a crash | 0 |

h5py's filter and CrystFEL 0.13 read chunks of every integer width, `float32` and `float64`. DIALS 3.26 does too, except that it refuses 64-bit integers as a type.
