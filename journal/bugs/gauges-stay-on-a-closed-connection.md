# The client's gauges stay on a closed connection

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A program whose connection had closed called `HawserMetrics.connect` again with the same registry and tags. The gauges went on saying that it was closed.

**Cause.** A registry keeps the first gauge of each name and tags.

**Fix.** The earlier gauges are removed first.

**Cost.** Of two open connections with the same tags, the gauges now show the later one.

**Test.** `HawserMetricsTest.theGaugesGoOverToTheNextConnectionWithTheSameTags`.

**Review.** A tester connected three times with the same tags to a real server, with a Prometheus registry alone and inside a composite one, with and without common tags. The gauges of the state showed the last connection, and those of a connection with other tags stayed. The gauge of the age was only read. Nothing was found.
