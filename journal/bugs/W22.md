# W22: a race in work after a flushed response was refuted

- **Found by** the project's own documents. The tester of missed races, a model, showed it: a handler let another task write its response and then oversold, and the finding was `refuted` in 3 of 3 runs.
- **Cause.** Not the labels, as the documents assumed. On Tomcat and Jetty, the agent emitted an entry only when its handler returned. A replay starts a client's next request
  after that event, so the handler's later work could never overlap it. A handler that flushed its own response had the same fault.
- **Fix.** The entry is emitted when the response ends, by its declared length or its close, as on the JDK's server. If the request's body is still unread, the entry waits for the handler as before.
- **Rejected.** Letting the replay take a detached step for the response would have needed the same exception in the checker, and could start a client before the end of a streamed response.
- **Not fixed.** Inside one trace, the labels still put such a handler's work before its caller's next step if another task sent the response. Detaching the handler from that task would make its labels depend on timing, also between a replay's runs. On Tomcat, an empty response that is flushed but not closed ends with its handler.
- **Cost.** Two more hooks on Tomcat.
- **Test.** `SpringBootIT.entryIsEmittedWhenItsResponseEndsAndNotWhenItsHandlerReturns`.
