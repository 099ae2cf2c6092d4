# HTTP and JSON

**Status: current.** [http-resends](http-resends.md) adds the rules for ids, pages and unknown fields.

## The problem

Only the JVM and TypeScript could use a cluster, and a gateway answered curl with 404.

## Options

| Option | For | Against |
|---|---|---|
| A separate proxy process | The server needs no client | Another thing to deploy, secure and watch |
| A stateless translation to the client's messages, in the lane | No hop between threads, and no engine for a connection | Resending, the sole use of an id, reruns and moved shares would be written a third time |
| **A client inside the gateway's process, one for each connection** | Every promise, right and limit is that of the Java client. A revoked token ends the session as it does any other | The host depends on the client |

One client for each token would make short connections cheaper. It would also need eviction, and the access log would lose the caller's address.

Reads go round the client's `fetch` and send one request themselves. That saves the round trip that finds the share, and bounds an answer at one extract, where a limit of 1,000 entries would allow a gigabyte.

## What it costs

A commit first finds each of its shares, and each condition is a read, as a version is a digest that the leader does not compute. Answers that a caller has not read are bounded for each connection, but are not counted against the port's room for unsent bytes.

From Python, against three fresh servers on a busy machine, the medians were 6 ms for a read and 8 for a commit, and 2 to 3 ms more on a new connection. A hundred conditions took 63 ms, 10,000 puts 181 ms, and paging through 200,000 entries 1.4 s. The feed first sent its position after every page, 20 times a second, which drowned the commits in curl.

[True answers over HTTP](http-resends.md) tells how resends, pages and unknown fields are handled.
