# A disaster waits for a server that is stopping

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** A limit was eased after two seeds failed: a stop has 18 s from the healing, where it had 5. That is the manual's limit, but why those stops took over 10 s is still unknown.

**Third reading.** The 5 s were wrong, and cannot be restored. `Shutdown` gives a gateway's processes 10 s to move, and their commits in flight 2 s more, so that a planned stop fails no call. A process that stays, as it must if it reaches no better gateway, thus makes a stop of 10 to 12 s. That fits both seeds, by reading; they were not replayed. `BusyPort.restart` still demands 8 s of a stop without faults.

In seed 6100006205 a server was asked to stop, and then cut off while its gateway drained. It ended after 10 to 12 s, within the 18 s that the manual allows. `Disaster` had given it only until 5 s after the healing. So its start of that server did nothing, and it then waited in vain for the server to get ready.

The act now demands that the stop ends within 18 s of the healing, and then starts the servers. They still have 20 s to get ready. We did not trace what the drain was waiting for.

Seed 6100008466 failed in the same way, with a server that had been asked to stop before the healing.
