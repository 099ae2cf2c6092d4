# Connections that were closed to make room keep their half-sent messages for a while

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of [the fix for small half-sent messages](small-buffers-of-many-sessions.md).

**How it showed.** A token without rights sent 63,000 bytes on each of 3,071 sessions at once, and a server of 256 MB still ran out of memory, in three runs of four. With the messages 5 ms apart it lived.

**Cause.** The port counts a connection's bytes as free when it closes it. Netty drops a closed channel's handlers only after it has read all other sockets that are ready.

**Fix.** The decoder lets go of half a message as soon as its channel is closed. The tester wrote that, and the server lived through both attacks with it, on one gateway thread. A connection of another thread is still closed only in that thread's next task.

**Cost.** None.

**Test.** `MessageDecoderTest`, which failed before.

**Review.** A tester reran the attack with the pause on real servers of 256 MB, twice with four gateway threads and once with two. Each server lived, and no honest commit failed, though the slowest took 5 to 9 s on busy cores.
