# One log on many machines

## The questions

One machine cannot hold the full port, and its loopback hides what a packet costs. So these need the 46 machines of [the first measurement](README.md#on-real-machines):

1. Does one group carry all 60,000 commits a second with TLS, where it collapsed at 28,000?
2. How many cores do the servers take, and how many packets does the leader send?
3. How do the handoff and each class's p99 compare with the prototype's on the same machines, and which stage is the longest?
