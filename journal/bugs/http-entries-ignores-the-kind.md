# `GET /v1/entries` ignored `kind`

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** `kind=queue&limit=1` gave an entry of the map with the queue's name.

**Cause.** Without a bound the type of key is unknown, so the request read all collections of the name.

**Fix.** It reads the keys that its kind can have, and passes over the collections that lie between those.

**Cost.** A request for a set, queue or counter must name its kind, as the default is `map`.

**Test.** `test_kinds_with_one_name` in `over_http.py`.
