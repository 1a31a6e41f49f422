# gateway-premature-close: a gateway answers one request with 500

- **Found by** the run of [a public application](../mongodb.md#ali-boualimicroservices-full-code), once, under the agent.
- **Shown by** `PrematureCloseException` while the gateway sent a request's body.
- **Tried.** The project's gateway on Spring Cloud 2025.0.0 and 2023.0.1, before Tomcat, with the agent in both processes or in neither. Each side got 52,600 requests:
  serial and concurrent, with read, unread, rejected and delayed bodies, and with pauses near Tomcat's keep-alive timeout.
- **Result.** One request failed with that exception, **without the agent**, among 3,200 with pauses around a timeout of 100 ms. None failed with the agent.
- **Probable cause.** Tomcat closes an idle connection just as the gateway's pool reuses it, and Reactor Netty does not retry once it has sent headers.
  That the original failure had this cause is inferred, not shown.
- **Fix.** None in the agent. A gateway avoids it with a `max-idle-time` below its upstream's keep-alive timeout.
