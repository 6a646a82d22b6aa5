# The compression codec

## Problem

At the link's limit an exchange is shorter only if it sends fewer bytes. Halving Open MPI's time needs a ratio of about
1.6 on the harder direction. The ranks pay for it: 3 GB each way is 6 GB to encode and 6 GB to decode in about 1.5 s.

## Data and method

Four series of f64 boundary fields from two open-source models (jcm, an atmosphere; Veros, an ocean), named after the
model time between steps. One chunk is one field (147 or 207 kB), predicted from its three previous steps. Ratios are
for steps 3 to 5. Speeds are for one core of a shared 2.6 GHz AMD EPYC virtual machine, baseline x86-64 code, with the
data in the L3 cache. They sum each chunk's best of 30 to 150 repetitions; when other work loaded the machine, the same
binary was up to 45% slower. The comparison programs were throwaway code and are not in the repository.

## Coders

The first five rows code the residuals of the best of three extrapolations in time, in integer arithmetic on the bit
patterns. Each cell is ratio, then encode / decode in GB/s.

| Coder | atmosphere 600 s | atmosphere 20 s | ocean 1800 s | ocean 20 s |
| --- | --- | --- | --- | --- |
| SIMD bit-packing (`bitpacking`, 128 values, two 32-bit halves) | 1.36, 4.5 / 6.5 | 1.67, 4.6 / 6.2 | 1.59, 4.3 / 5.6 | 3.45, 4.4 / 5.7 |
| zstd level 1 on each byte plane | 1.70, 0.7 / 1.2 | 2.07, 0.7 / 1.2 | 2.38, 0.5 / 1.1 | 5.26, 0.6 / 1.1 |
| `pco` 1.1, defaults | 1.68, 0.1 / 1.0 | 1.98, 0.1 / 1.0 | 2.39, 0.2 / 1.1 | 5.14, 0.2 / 1.2 |
| `pco`, level 4, no mode or delta detection | 1.71, 0.3 / 1.6 | 2.05, 0.3 / 1.6 | 2.31, 0.3 / 1.3 | 4.58, 0.4 / 1.4 |
| **Huffman-coded bit lengths, other bits raw** | 1.74, 1.5 / 3.2 | 2.11, 1.6 / 3.3 | 2.46, 2.0 / 3.3 | 5.46, 1.9 / 3.2 |
| `pco` on the f64 values, without history | 1.32, 0.1 / 1.7 | 1.32, 0.1 / 1.8 | 1.65, 0.3 / 2.5 | 1.64, 0.3 / 2.5 |

Below its leading one a residual is noise, so only its bit length is worth entropy coding. That sends one byte in eight
through zstd instead of all eight, and it has both the best ratio and more than twice the speed of byte planes.
Bit-packing is faster still, but its ratio is far lower.

## End to end

Commit `6bb501f` has a bit-packer (`bitpacking`, 256 values, two 32-bit halves) and `pco` (level 4, no detection) on the
same residuals, selected by `FARLINK_CODER`; `8e61f9c` removes them. `farlink bench --fields DIRECTORY --relays 1 --ranks 120
--pairs 100 --rate 4Gbps --bytes 1200MB` ran each three times, alternately, on 32 otherwise idle cores. Raw takes 2.48 s.

| Coder | Mean of exchanges 4 to 6 (s) | Bytes saved | Control p99 (ms) | Encode / decode (GB/s, busy host) |
| --- | --- | --- | --- | --- |
| **Huffman-coded bit lengths** | 1.54, 1.46, 1.46 | 45–46% | 41, 31, 32 | 1.1 / 2.3–2.9 |
| `pco` | 1.53, 1.52, 1.59 | 40–43% | 35, 36, 39 | 0.17 / 0.9–1.1 |
| Bit-packer | 1.98, 1.98, 1.97 | 22% | 31, 30, 30 | 1.4–1.9 / 2.7–5.4 |

With cores to spare, `pco` is within 4% on average. It needs about 35 CPU-seconds to encode a full-size exchange, where
this machine has no such reserve. Nobody would choose the bit-packer on a link that is the bottleneck.

## What each part gains

Rows marked "model" are sizes computed from entropies, not encoded.

| Change | Effect | Kept |
| --- | --- | --- |
| 0, 1, 2, 3 references | Atmosphere 600 s: 1.33, 1.69, 1.74, 1.74. Ocean 1800 s: 1.65, 1.97, 2.26, 2.46 | Yes |
| A shift for each block that removes common trailing zeros | f32 values widened to f64 reach twice the f32 ratio: 4.73 against 2.37 | Yes |
| Trying a 4-byte offset for untyped buffers | f64 values behind a 4-byte header keep their full ratio; rejection takes 4.9 µs instead of 1.8 | Yes |
| zstd with a 64-entry hash table | The same ratio as with 16,384 entries; encoding seemed faster, but within the noise | Yes |
| zstd level −1 | It turns Huffman coding off: 1.59 instead of 1.74 | No |
| Choosing the predictor from 9 words of 512 instead of 17 | The same ratio | Yes |
| A predictor for each 32 or 64 words instead of 576 (model) | At most 0.2% | No |
| Differences in space on top of those in time (model) | At most 1.4%, and none for the ocean | No |
| Prediction in floating point (model) | At most 1.4%; the result would depend on flush-to-zero modes and NaN propagation | No |
| Bit lengths relative to the previous one or a block's mean (model) | At most 1.1% | No |
| Bit-packing in groups of 8, without and with a mask of zeros (model) | Atmosphere 600 s: 1.60 and 1.69. Ocean 1800 s: 2.24 and 2.30 | No |
| Compiling the scalar loops for x86-64-v3 or v4 | At most 20%, close to the noise | No |
| AVX-512 loops for the same bit stream, with prefix sums of the lengths | Data in memory, 25 alternating runs on a busy host: encoding 0.69–0.74 to 1.04 GB/s, decoding 1.15–1.27 to 1.94 | Yes |
| Software prefetch of the references, one or two groups ahead | None, although the loads are where the profile stalls | No |
| A step of 16 in zstd's match finder | Encoding 6–10% faster, ratio 0.4% lower; needs zstd's experimental API | No |

Two guesses were wrong. Smooth fields were expected to gain several bits from their neighbours in space, but after the
differences in time little is left that a neighbour predicts. The branch-free bit writer was expected to reach 10 GB/s,
but the encoder is 5 times slower than that: the writer's scalar loop, the loads from four buffers and zstd take
similar shares of its time.

## Other results

| Case | atmosphere 600 s | atmosphere 20 s | ocean 1800 s | ocean 20 s |
| --- | --- | --- | --- | --- |
| Chunks of 64 KiB | 1.74 | 2.11 | 2.46 | 5.48 |
| Chunks of 8 KiB | 1.73 | 2.10 | 2.44 | 5.38 |
| Dense values only: no land, no fields with constant regions | 1.43 | 1.76 | 1.77 | 3.96 |
| Cast to f32 | 2.37 | 4.36 | 5.66 | 17.52 |

A random 256 KiB chunk with three references is rejected in 1.8 µs as f64 and 2.4 µs as f32, with a warm cache. Given
the previous step's fields as candidates, the same 16 samples chose the right one for all 90 messages.

## Other data

To check that nothing is fitted to the four files: a pseudo-spectral model of two-dimensional turbulence with a tracer
(velocities, vorticity, temperature), on grids of 130 × 210 with one model step between outputs and 301 × 173 with twenty.
No constant was changed afterwards. The ratios are for the sixth step.

| Data | Ratio with 0, 1, 2, 3 references |
| --- | --- |
| Short steps, dense | 1.22, 1.32, 1.42, 1.51 |
| … with 35% fill values of 1e20 | 1.72, 1.99, 2.14, 2.27 |
| … rounded to three decimals | 1.23, 1.36, 1.82, 1.91 |
| … f32 widened to f64 | 2.75, 3.29, 4.02, 4.80 |
| Long steps, dense | 1.21, 1.21, 1.20, 1.19 |
| … with 35% NaN | 1.69, 1.76, 1.76, 1.76 |
| … clipped at zero | 2.13, 2.11, 2.10, 2.09 |

Once a field moves by several cells in a step, history is worthless, and a choice among more predictors from 9 samples
even costs 2%. The engine then uses no reference. [compression-engine.md](compression-engine.md) has the rest.

## The steps of the codec

`farlink_codec::compression` encodes one chunk at a time, given the same values in up to three earlier steps.

1. Sixteen samples estimate the result. A chunk that would not shrink by an eighth goes raw, after 2 to 5 µs.
2. The chunk is read as 2-, 4- or 8-byte integers, according to its type. Untyped bytes and structs take the word size
   that the samples favor; untyped bytes are read as little-endian.
3. Each group of 512 words picks a predictor: zero, the neighboring word, or a constant, linear or quadratic
   extrapolation from the earlier steps.
4. The bit length of each residual is Huffman-coded, and its other bits are stored as they are, with AVX-512 if available.

The module's documentation gives the byte format. `cargo run --release --example codec_benchmark 6 FILE` prints the ratios
and speeds for a file of six steps.
