# Changed tests of HTTP and Python

| Test | Change | Why it is as strict |
|---|---|---|
| `over_http.py`, `test_flaws` | `GET /v1/commit` must give 405, and not 404 | RFC 9110 asks for that. A new row demands the 404 of an unknown path |
| `PythonTest` | The code that runs a file of tests is now a method, which three tests use | Nothing that it checks has changed |
| `test_client.py`, `test_an_answer_that_is_lost_is_resolved` | Its wrapper of `send` passes further headers on | Nothing that it checks has changed |
| `CrowdsTest` and `EveryRequestInACrowdTest`, over HTTP | They are restored: one crowd, which must have a success and no 504. `HttpCrowd` is deleted | It is stricter |
| `ParsedBodyTest` | It gives `CommitRequest` its new argument | Nothing that it checks has changed |
