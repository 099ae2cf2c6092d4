# Leaving versions 8 and 9

**Status: current.**

Release 0.6.0 speaks versions 10 and 11. That deleted the gateway's proofs of leases and its spelled-out doubts for old clients, two kinds of message, and some 35 comparisons of versions.

## The problem

A cluster's version stays at 8 until all its servers run 0.5.0, and a greeting names only what a release can speak. So 0.5.0 and 0.6.0 would greet each other happily in a cluster that still writes version 8.
Yet a cluster that was stopped on such folders, and is started on 0.6.0 as a whole, must work. Its folders look just the same.

| Option | |
|---|---|
| Refuse every folder below 10 | Breaks the promise that stored data opens |
| Raise the version when the directory is read | A declaration that once changed the directory would change nothing in a replay, so replicas could count its versions differently |
| Wait until all members are seen to have 0.6.0 | One dead machine would keep the cluster down |
| **Ask the members first, and then keep to the own release** | Chosen |

A server that finds an old folder asks the other members for their greetings before it writes anything. If one has an earlier release, it ends with an explanation. Otherwise it gives the folder the newest
format, greets only with the newest version, and behaves as version 10 until the cluster switches. The directory keeps its old number meanwhile. A server with an empty folder learns the version only with the directory, and ends before it
saves that if it has talked to an earlier release.

## What is left

If no other member answers at that first start, the server takes it for a stop of the whole cluster. Its folder then cannot go back, and the servers of 0.5.0 refuse it. Nothing is lost, and it joins once all have been stopped and upgraded.
