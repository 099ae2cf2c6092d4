# A first application, from the documents alone

Someone who had not read the code built a seat booking service and a page for it, from the README and the pages that it links. When a page left a TypeScript call unclear, they read the package's type declarations, as an editor would show them.

The service ran on Spring Boot 3.5.16 and 4.2.0 at once. It had a sealed interface as a value, an enum and a record as keys, a purchase over two shares, a watcher of old and new values, `If-Match`, health, metrics, and a test that crashes a server.
The page was React 19 in Chromium, with a local index, and bought seats too. The cluster was three local processes, on a busy machine of 32 cores.

## What worked as written

The installation did, and so did all the Java of the service at its first compilation. The same source ran on both versions of Spring Boot. Java and TypeScript read each other's records, keys and decimals.
Java's errors for five unsupported types, a wrong type of key and a nested transaction each named the mistake. Both instances then bought and returned seats without pause while servers were killed, once:

| Step | What was seen |
|---|---|
| Kill the server that leads the seats' group. | One request on each instance took 0.5 s, and none failed. Health stayed up, and the page stayed `connected`. |
| Kill a second server. | After 3.1 s the page and the health check said disconnected. The request under way on each instance ended as unknown after 10 s, and later ones were refused at once. Reads went on. |
| Start both again. | Requests succeeded 3.3 s after the command was given. One of the unknown ids was resolved, as nothing written. |

Every 50 ms the page's count of a customer's seats, from its index, was compared with the count in her wallet, in the other share. They never differed.

## What failed or misled

| What happened | What was done |
|---|---|
| With two servers down, a refusal named whichever gateway had been tried last. The page said that a dead server "could not be reached", and hid the running one's "can reach no group's leader". | Both clients give every gateway's last failure since the last welcome. |
| An outage of 30 s left nothing in the service's log. The only line was from the harmless first kill, and it had used up the minute's quota. | The Java client logs a warning when it is disconnected, and a line when it is back. |
| The guide described lost groups as `DEGRADED`, but two lost servers of three gave `DISCONNECTED`. No page listed the states. | The guide has a table of them, and the concepts have that case. |
| After two of three servers had stopped, starting one did not bring the cluster back. This was met later, in writing `LogTest`. It is [intended](../../decisions/replication/rejoining.md), but only the pages for operators and maintainers said so. | The concepts, the guide and `TestCluster.startServer` say it. |
| One passing test printed 825 lines, of which 346 came from MicroRaft's loggers and many more were their continuations. | `@AutoConfigureTestCluster` quietens that logger, and the guide says how to do so without Spring. |
| A start without a cluster ended in a stack trace through every bean. | The starter has a failure analyzer. |
| `TestCluster` did not compile. The guide said that all types are in `dev.hawser`. | Both pages name its package. |
| `/actuator/health` had no component `hawser`, and the metrics gave 404. | The page has the two properties that only the example had. |
| Of 100 reads on one instance just after a purchase on the other, 73 showed the old wallet, for 33 ms at most. That is what snapshots promise, but the Spring page gave no warning. | It does now, and says to read in a transaction. |
| The sample answers `If-Match: *` with 412. | The page says so. The sample stays short, and it errs on the safe side. |
| `share.map<Price, Section>('prices')` did not compile, with an error about tuples. | Keys can be a union of strings. |
| The TypeScript page did not say how to list a map, and `entries`, which its sample uses on a list, does not exist there. | It names the methods that read. |
| An `Instant` showed as `[object Object]`, and a `Decimal` in JSON as `{"text":…}`. | These types have their usual text. |
| A number that TypeScript stored for a `BigDecimal` made Java advise renaming the field. | The error names the writer as a possible cause, and the page says how to write a `Decimal`. |
| In TypeScript, `onlyIfVersion` with null, which is what Java and JSON give for no version, always failed. | It takes null. |
| A list with a map's name was silently empty, and an `update` of a missing key failed a guard that nobody had set. | The guide says both. |

With these changes the same service and page were run again through the same kills, with the same outcomes. The page's refusal and the service's log now named the cause, and the test printed 88 lines.

## Choices

**Whose words a refusal carries.** We could have preferred a gateway that answered to those that did not. But its words may be old, such as "shutting down", and choosing needs a rule. The Java client already listed all gateways when it could not connect at all,
so that list now serves refusals too, and is the only one. It is joined when a session fails, and not for each refusal.

**Logging outages.** A line for each change of state needs no limit, because it takes nearly two seconds of silence to become disconnected. Hawser's own commands and the benchmark's drivers turn it off, as they run thousands of clients through faults on purpose.

## What was left

- Plain JavaScript that forgets the snapshot, or writes to one, gets an unhelpful `TypeError`. TypeScript's compiler rejects both.
- A routine move to a better gateway is still logged as "Reconnecting".
- `hawser get` finds a record key only as it prints it, such as `[STALLS, 1, 1]`, and not as JSON.
