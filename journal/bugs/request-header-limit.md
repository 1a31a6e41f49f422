# The context takes a call over a server's header limit

- **Found by** a model tester of the HTTP clients.
- **Shown by** status 400 from Tomcat for calls within 55 bytes of 8 KiB, or 2 of 100 headers.
- **Cause.** Only responses were checked, and only for their size.
- **Fix.** Every client hook asks `ClientExchange.admitContext`, Apache's and OkHttp's after their cookies. Near a likely limit of size or number the call has no context, and leaves a gap.
- **Test.** The six `*-header-limit` cases of the differential suite.
- **Cost.** Calls in those ranges are gaps although most would pass. Limits that are no power of two or multiple of 100 are not guessed, and neither are cookies that the JDK's clients add.
