# The port on 43 machines

A *visit* is one set of rented machines, whose hosts differ from the last set's. Each has 3 stores of 6 cores, 20 gateways of 3 and 20 drivers of 4, and runs `peak` with TLS and default settings. [The visits of 0.6.0](../0.6.0/real-machines.md) came before.

## The first visit

### The question

Both clients now keep queued entries off the shortcut. Does that end the storm at full size? And which packets, wake-ups and frames take the time of gateways and clients where a packet is dear? One machine holds only a quarter of the port, and its packets cost next to nothing.

## The second visit

### The question

The header fell behind while the leader was still idle. In which steps does a handoff spend its time, by stamps on all machines? And is the storm kept up by the leases of stalled holders, so that a flat, short lease ends it?

## The third visit

### The question

The leader's machine spends more on its 27,000 packets a second than on deciding. What does a handoff gain if gateways send it fewer, if followers pass them on, if batches are further apart, or if the entries' turns keep off it? And what does a successor do in its first seconds?

## The fourth visit

### The question

Clients and gateways now wake less often and send fewer packets, and a queued turn costs one attempt. What does that gain? And do several holders at once shorten the handoff on real hosts, as they do in the simulation?

## The fifth visit

### The question

The fourth visit's hosts were too bad to tell anything. What do long hope, three holders at once, a polling holder, raced entries and a shorter beat for the hot share each gain? And what do hand-overs and a frozen leader cost now?

## The sixth visit

### The question

What are the figures of the build as it stands, in three runs of five minutes, with a frozen leader, a rolling restart and a slow spell?
