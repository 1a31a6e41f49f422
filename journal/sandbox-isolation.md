# Sandbox isolation

## Problem

A replay runs production code with production settings, so it must reach nothing outside. Three needs pull against each other:

- Jars and scripts may be anywhere on the host, `/tmp` included.
- Services write temporary files, and often logs beside their jar.
- A network namespace does not hide path-based Unix sockets, and a read-only mount does not prevent `connect` on one.

## Options

| Option | Unix sockets | Writes | Verdict |
|---|---|---|---|
| Read-only bind of `/`, empty tmpfs on `/tmp` and `/run` | reachable in every other directory | fail beside the jar; a jar in `/tmp` disappears | rejected without building |
| The same, masking each socket listed in `/proc/net/unix` | reachable if created after the sandbox started | as above | rejected without building |
| A seccomp filter on `socket(AF_UNIX)` | unreachable, but the private stores lose theirs too | as above | rejected: util-linux 2.38 cannot load a filter |
| One overlay for each top-level directory, upper layer in memory | unreachable: the kernel finds a socket by inode, and the overlay has its own inodes | succeed everywhere and are discarded | chosen |

`IsolationIT` confirms the last row under both bubblewrap and `unshare`. Its probe reaches all five listeners when it runs
unconfined, so the test can fail.

## Consequences

- In a user namespace an overlay cannot span mount points, so `/` cannot be one lower layer. A directory that contains a
  mount point is split by entry.
- Overlays in user namespaces need Linux 5.11, and bubblewrap gained them in 0.11. With an older bubblewrap the probe
  fails and `unshare` takes over. Where an overlay cannot be mounted the directory stays empty, since a bind mount would
  expose its sockets.
- An overlay caches its lower layer's directory entries, so it may not see a replaced jar. The worker compares change
  times before each job and replaces the whole sandbox.
- `bwrap --die-with-parent` is tied to the thread that started the child, not to the process, which is wrong for pooled
  threads. The host JVM is PID 1 instead and exits at the end of its standard input; the kernel then ends the namespace.

## The demo without namespaces

The demo must run where namespaces are unavailable, and users' services must not. A hidden option, which the demo passed to its nodes, allowed
both. Any switch that the demo can set a user can set too, and a reload can add services to a running demo's catalog. So the worker now decides
for each job from the catalog alone: every entry must be the bundled jar, on the worker's JDK, with options and variables that can name no other code.
