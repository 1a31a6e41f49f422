# Faster redaction with the same results

## Problem

Redaction by shape made the agent slower than 0.1.0: 1,104 to 1,343 µs per request with 20 KB bodies, against 485 to 539. In a profile
of the service, redaction was half of the emitter thread's samples and zstd a fifth. One request scans about 80 KB.

The first microbenchmark hid the cause. It repeated one body, which the branch predictor can learn, and its request had no cookie, so no
value was searched for known secrets. It now has 200 bodies and a cookie.

## The differential test

`RedactionDigest` generates requests with nested formats, shapes, near misses, binary bytes and recurring secrets. The same class ran against
both builds. On 1,000,000 requests the results are equal, after one line of the old build was fixed as below. A test pins the digest of 20,000.

| Run | Differences | Cause |
|---|---|---|
| 1 | 150 of 100,000 | A leak in the old build. `Bearer` with 16 to 19 lower-case characters and under nine digits counted as inert, and was replaced only when the filter of known secrets collided. Fixed in both builds |
| 2 | 1 of 400,000 | We had let every hexadecimal id count as inert. One with few digits decodes as Base64 JSON by chance, and the old rules rewrite it. Reverted, to keep the results equal |

One difference remains by design. A container that was scanned whole and is clean stays clean where its repetition passes the limit on depth or on
decoded bytes. The old build scanned that part as text or dropped it.

## Each change

µs of thread CPU per 20 KB, three alternating runs of `RedactionBenchmark` with `-Xbatch` at a load average of 40 to 70.

| Input | Before | 1: tables and words | 2: binary runs |
|---|---|---|---|
| Short values | 116, 109, 68 | 49, 65, 63 | 67, 52, 50 |
| Hexadecimal ids | 132, 107, 120 | 60, 66, 64 | 58, 53, 55 |
| UUIDs, times and titles | 145, 91, 122 | 63, 92, 83 | 58, 60, 59 |
| Three secrets too | 149, 118, 121 | 105, 123, 126 | 136, 109, 85 |
| A URL in each item | 290, 230, 247 | 146, 142, 149 | 143, 146, 137 |
| Random bytes | 775, 823, 694 | 304, 283, 226 | 203, 142, 139 |
| A header with two cookies | 9.2, 6.9, 8.6 | 4.2, 6.0, 4.3 | 8.7, 6.3, 6.1 |

1. Character classes come from tables, strings and names are read eight bytes at a time, and a value shorter than every known secret is not
   searched. These three were measured only together.
2. Binary content skips printable runs too short for any rule. Only the row of random bytes runs this code, so the others show the noise.
   The same commit scans a repeated JSON container once per entry, which only the service shows (agent-overhead.md).
3. An entry that learns a secret from a body, even an e-mail address, ran a UUID pattern over all its events. It now runs only on
   hexadecimal runs of 32 characters: 524, 613 and 513 µs per 20 KB event became 80, 121 and 70 in a one-off loop. The service's benchmark has no such entry.

JSON is at 2.7 ns per byte, or about 55 ns per field, against 0.5 ns for one table lookup per byte. The profile is flat.

## Not built

| Option | Most that it saves | Why not |
|---|---|---|
| Store equal bodies once | zstd on one request's carts takes 129 to 158 µs without the three repeats, and 164 to 246 with them. The output shrinks by 0.6% | A new batch format for about 40 µs. The unique bytes dominate |
| zstd level -1 | 6 to 60 µs of those 164 to 246 | 60% more bytes |
| No body copies when sampled out | 1.5% of the agent's samples at 20 KB | An entry that lasts a second, or forks, is kept after all. Without its body, its secrets would stay in its keys and rows |
| A cache of cookies' tokens | 6 µs | It would keep sessions in memory after their requests |

## Skipping clean JSON

`CleanJsonScanner` passes over members whose name is neutral and whose value is inert, and leaves everything else to the visitor. The general rules stay,
so `CleanJsonScannerTest` compares both on generated and corrupted documents. `RedactionDigest` printed equal lines for 400,000 requests on the builds before and after.

Median µs per 20 KB of cart lines in a loop, on a saturated machine. Each version alternated with the first row, which took 55 to 65.

| Version | µs |
|---|---|
| The visitor | 55 to 65 |
| A recursive scanner, and classes of 16 bytes as bit masks | 39 to 44 |
| No recursion, and each name predicted from its predecessor | 40 |
| Whitespace is looked for only after a mismatch | 30 |
| Resume inside the containers in which a scan stopped | 27 |

`RedactionBenchmark` in three alternating runs, before and after: short values 53, 51, 50 and 37, 25, 35; hexadecimal ids 55, 55, 57 and 27, 28, 27; a URL in each
item 251, 276, 408 and 280, 257, 379. URLs still take the general rules, and are the next thing to speed up.

The estimate was 10 µs. The last row's cause showed only in the service's profile: one hexadecimal id in 200 has 13 digits in a row, which stopped the scanner in most documents,
and each level then read the same prefix again.

A name's successor is stored as a cache slot. A reference would let a document with many distinct names retain all of them.

The cache of clean texts takes only a text in which nothing was decoded, since an entry's secret has other bytes in Base64. Only cookies shorter than a token have their tokens cached.
