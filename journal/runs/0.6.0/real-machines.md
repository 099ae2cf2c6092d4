# The port on 46 machines

## The first visit

### The question

One machine with 32 cores holds a quarter of the port, and has a p99 of 30 ms there, so it cannot say why the whole port misses 100. Where does the time go at full size, before any work on speed: are the machines busy, is it a tail, or do they wait for each other? And what does a frozen leader cost, now that its successor's backlog stays on the fast path?
