# An HTTP client that did not read kept its handler

- **Found by** a model that read `termraft serve`, and confirmed by the test.
- **Symptom.** A handler whose response exceeded the socket's buffers stayed blocked for as long as the client kept the connection.
- **Cause.** The server had no write deadline.
- **Fix.** Each 64 KiB of a response must be written within five minutes. An application's own `http.Server` sets its own timeouts.
- **Cost.** A backup fails if its consumer pauses for that long.
- **Rejected.** `WriteTimeout` alone would end long backups and changes. The 10 s of the pipelined port are too short for a pipe into another program.
- **Tests.** `TestHTTPClientThatDoesNotReadReleasesItsHandler`, and `TestSlowHTTPClientGetsTheWholeResponseOfASlowHandler` for the converse.
