# Batch format

## Problem

Replay needs every body, but only for the few traces that become witnesses. The targets are 64 stored bytes per event, at most 24
of them outside payloads, and a collector that never decompresses on the ingest path.

## Decision

A batch holds each access twice: as hashes in an uncompressed section for analysis, and in full inside one zstd frame. Measured with
the ingest benchmark's traffic generator (seed 1, 25 emitters, 100 batches), in bytes per event:

| Events per batch | Total | Filter | Id tables | Sites | Accesses | Payload | of which metadata | Payload before zstd |
|---|---|---|---|---|---|---|---|---|
| 50 | 61.8 | 1.3 | 2.2 | 3.7 | 8.0 | 45.4 | 16.6 | 269 |
| 500 (peak rate per emitter) | 46.3 | 0.4 | 2.2 | 2.0 | 8.0 | 33.7 | 10.2 | 265 |
| 5,000 | 41.3 | 0.3 | 2.2 | 0.2 | 8.5 | 30.1 | 9.6 | 263 |

Metadata was compressed alone to estimate its share. At peak 22.8 bytes lie outside keys and bodies. A quiet emitter misses that
target, at 33, because each batch repeats its stack frames. Encoding and compression took 0.9 to 1.1 µs per event after warm-up, on
the emitter's own thread, on a heavily loaded machine.

## Options

| Option | Result |
|---|---|
| zstd level -1, 1, 3 | 37.9, 33.7 and 33.4 payload bytes per event. Level 1 is kept |
| Dictionaries that span batches | Not built. The 5,000-event row suggests a gain of about 5 bytes at peak. A lost or expired batch would make later ones unreadable, and failover would have to resend the dictionary |
| Accesses only inside the payload | Not built. It saves up to 12 bytes, but collectors would decompress 265 bytes per event to read 12 |
| Ids inline at first use, in each section | The first version. It stored a trace id twice, and routing an access meant decoding it. Replaced by shared tables and length-prefixed accesses |
| Lookup by the trace id table alone | Exact, but 8 bytes of collector memory per id, with no message ids. The blocked Bloom filter takes 3, and its test bounded false positives at 1 in 10,000. Version 2 chose the table after all: see collector-performance.md |

## Guards

`BatchTest` opens a stored batch of version 1, and corrupts and truncates every byte of a batch. It also decodes 5,000 mutations with
a recomputed checksum, since the checksum would otherwise hide the decoder from the fuzzer. The fuzzing found no fault.
