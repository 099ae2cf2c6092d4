# What Python takes for the cluster's word

**The problem.** Testers found many ways in which the package took something else for a verdict: a proxy's page, another process's answer, an exception of the token function, and silence. It had a list of the failures that pass, and believed all others.

**The rule.** Only a gateway's answer to this very request is a verdict. Anything else is repeated until the deadline, and a commit is then resolved.

## Telling a gateway's answer

| Option | Why not |
|---|---|
| Any JSON counts, as in the prototype | Many proxies send `{"error": "Forbidden"}`, which would still end a connection |
| The commit's id must match | It is needed, but the watch and `GET /v1/id` have none. A replayed id would be told that it has committed |
| **A random tag that the gateway repeats** | It is chosen |

Gateways of 0.6.0 repeat no tag, and some proxies drop unknown headers. So an answer without one counts if it has the right id or shape, but never refuses anything at once. Once a tagged watch has named its cluster, which it does only from version 12, every answer must be tagged.

`test_seeded_proxy.py` makes 20 calls for each seed, while a third of the requests meet a fault. All six of its seeds fail on 0.6.0, and 90 further seeds passed with the rule.

## A snapshot's age

The first idea was an age in each event. That understates, as an event can wait in buffers for any time, which is the very case of a slow link. Probes by the client would be exact, but need a route and a second connection. So the gateway counts from the moment when the request arrived, and the client from when it sent that. It allows for 0.1% of drift, and renews the request every two minutes.

## A frozen gateway

A shorter timeout would give up commits that wait in a queue, and every request on a distant link. Following the watch would be worse: it stands still whenever a group is down, and an id can then be used only at the gateway that made it. So a late gateway is compared with another, by a request that needs no other server. Neither alternative was built.

## What it costs

These are medians in ms of three alternating runs, with one server on three cores of a busy machine. The new server was cold in the first run.

| | 0.6.0 | Now |
|---|---|---|
| Read and put one entry | 14.6, 13.5, 12.9 | 23.0, 16.0, 14.1 |
| Put 2,000 | 101, 81, 64 | 177, 92, 80 |
| An empty `poll` | 0 | 11.7, 6.5, 5.6 |
| Acquire and close a lease | 15.0, 12.9, 12.2 | 27.1, 18.7, 14.3 |

Twelve of `test_client.py`'s tests, all but those that kill servers or delete a share, passed with the new package on 0.6.0, and with 0.6.0's package on the new gateway.
