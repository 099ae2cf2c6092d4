# Changed tests of HTTP and Python

| Test | Change | Why it is as strict |
|---|---|---|
| `over_http.py`, `test_flaws` | `GET /v1/commit` must give 405, and not 404 | RFC 9110 asks for that. A new row demands the 404 of an unknown path |
| `PythonTest` | The code that runs a file of tests is now a method, which three tests use | Nothing that it checks has changed |
