# An HTTP update stored null in a field named `value`, `key` or `knows`

Reports: none. Harm: lost data. State: fixed.

**Found by** a developer, who read the parser of requests. The code is that of 0.6.0.

**How it showed.** An `update` over HTTP or from Python with `"set": {"value": {"$decimal": "1.50"}}` committed, and stored null. So did any list, record or typed value under one of the three names, at any depth. In `onlyIf` it stood for null, so a false guard passed.

**Cause.** The parser keeps a request's members of those names as text, to save memory. It did so inside `set` and its like too, where they are the user's fields. The encoder took such a piece of text in a tree for null.

**Fix.** All parts of an update stay text as a whole, as a put's value does. The encoder refuses a token that it does not know.

**Cost.** See [the page on fractions](http-rounds-a-long-fraction.md).

**Test.** `test_an_update_stores_what_a_put_would_under_any_name` in `over_http.py`, which failed before the fix.
