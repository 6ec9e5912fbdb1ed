# Jetty's own rejections were HTML

**Found by** a tester of 0.7.0's service (a model).

**How it showed.** A doubled slash in a request's path got a page of HTML, where the API promises JSON.

**Cause.** The server kept Jetty's default error handler.

**Fix.** One handler writes a `Problem` for whatever Jetty rejects.

**Cost.** None.

**Test.** `ApiServerTest.aRequestThatJettyRejectsGetsAProblemToo`.
