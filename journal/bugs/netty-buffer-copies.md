# Hooks merge and leak Netty's buffers

- **Found by** a model tester of the connectors.
- **Shown by** an upload of 120 MiB through a gateway's `Retry` filter, which ended a JVM with 128 MiB of heap, and by 2 KiB of direct memory lost for each request on MongoDB's driver 5.4 with Netty.
- **Cause.** `nioBuffer()` merges a composite buffer into one array before the limit of 1 MiB applies. `toByteArray()` retains each buffer in some driver versions, and never releases it.
- **Fix.** The hooks take `nioBuffers()`. `CommandBuffers` copies by index, without duplicates, since releasing them would be wrong in other versions.
- **Test.** `reactor-composite-bodies` of the differential suite, and `CommandBuffersTest`. The first compares allocations: a version that compared only results passed on the release, whose hook caught its own `OutOfMemoryError`.
- **Cost.** None measured.
