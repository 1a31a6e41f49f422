# Weaving: plain ASM and called advice

## Problem

Every proof starts fresh JVMs, so the agent's start-up time is part of the time to report. Advice must also reach JDK
classes and libraries inside Spring Boot's executable jars, and must never throw into the host.

## Options

| Option | Added start-up | Notes |
|---|---|---|
| Byte Buddy advice | 0.5 s and 33 MiB for a minimal agent, measured before the project began | Not built here |
| Type hierarchy matching, as in OpenTelemetry's agent | 3.6 to 6.2 s on two vCPUs | Measured as the benchmark's peer |
| `invokedynamic` advice in a child loader | Not measured | Needs class file version 51, which Apache HttpClient 4 predates |
| ASM, exact class names, static calls through a generated bridge | 0.1 to 0.4 s with all hooks | Chosen |

The cost is about 1,200 lines of weaver. It appends its locals to the existing stack map frames, so it loads no class. The
bridge holds the `try`/`catch` and has erased signatures, so defining it inside a transformer is safe. Its static initializer
then defines the hook's helper classes in the library's loader, outside any transformer. A `LinkageError` from advice
turns the hook off, which serves as the version check.

## What failed

- Helpers were first injected under their own names. The first lambda that captured a helper threw `NoClassDefFoundError`
  for the helper's *superclass*. HotSpot tries the bootstrap loader first for the types in a method type, found the
  original class in the agent's jar, and could not link it there. Injected copies now have another package name. Renaming
  only the classes was not enough: the bridge's package and the advice descriptors had to follow.
- zstd-jni cannot be relocated, and a copy on the bootstrap path would shadow the one that Kafka clients bring. It is a
  nested jar in a private loader.

## Related choices

- Servlet containers are hooked in their connectors, not at the servlet API. One Tomcat hook then covers javax and jakarta,
  and sees the bytes whether the application uses a stream, a reader or form parameters.
- Clocks, random values, sleeps and queue operations are rewritten at their call sites in application classes. Advice on the
  callee would be bypassed by intrinsics, and would record every pool's and logger's clock readings.

## Beside OpenTelemetry

The first run of the suite beside OpenTelemetry's agent timed out, because that agent wraps submitted lambdas in a class of
its own. With those unwrapped, 21 of 107 cases still failed: it replaces the future that `sendAsync` returns, which lost every
join, and wraps Spring's jobs, which lost their names. Calls are now attached at the client's facade. The request wrapper also
reads the original headers at send time, since OpenTelemetry adds `traceparent` only then.
