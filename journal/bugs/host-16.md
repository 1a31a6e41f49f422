# host-16: JVM settings that main applies are ignored

- **Found by** the tester of the agent inside a service, a model.
- **Shown by** `jdk.tls.disabledAlgorithms`, `networkaddress.cache.ttl`, `java.net.preferIPv4Stack`, `user.timezone` and the common pool's parallelism, each set
  at the start of `main`.
- **Cause.** The JDK reads each once, and the agent got there first: with its TLS context, the collector's name, a file channel that loads the network library,
  the default zone for `Instant.now()`, and a wait on a `Condition`, which initializes `ForkJoinPool`.
- **Fix.** The emitter is deferred until the service opens a socket or records an event. It creates its TLS context at its first connection. Files
  are read through streams, and the replaced clock reads its zone on demand.
- **Cost.** A service appears in the roster only once it has used the network.
- **Later settings.** The deferral first ended after 10 s, which a slow start passes. It now has no timeout, and Netty's native channels end it too. The collector's name is resolved past the JDK's cache,
  whose first use fixes its policy. The service's own first socket fixes `java.net.preferIPv4Stack` with or without the agent.
- **Regression.** `Tokenizer` computed the id of the redaction key in its constructor, before `main`. That first MAC made the JVM ignore `java.net.preferIPv4Stack` again, which `StartupIT` showed twice in two runs. The id is now computed with the first token.
- **Still open.** With credentials, the agent's handshake fixes settings such as `jdk.tls.disabledAlgorithms`, which a service may set after its first plain socket. The JDK keeps them in static final fields,
  so only a second TLS implementation in the agent would avoid that.
- **Test.** `StartupIT`.
