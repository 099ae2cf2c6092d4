# Slow links, and what an open downloads

**Status: current.**

**The problem.** At up to 1.3 Mbit/s the Java client could not open a share of 500 KB at all. It took the download for silence, reconnected and started again. Throttled below its stream of changes, a process's view stood
still for five minutes. And on any link, a busy share of 232 KB took 2.4 MB to open, as it was sent as a base and ten seconds of tail.

The causes were three. A gateway called a link congested only when 512 KB waited beyond what the kernel had taken, and the answers to probes queued behind all of that. Frames left in packets of 128 KB, which take four
seconds at 256 kbit/s and show nothing until they are whole. And a net change reached only as far as the base, so the tail always followed as entries.

## How much may be on the way

| Option | Verdict |
|---|---|
| Count any arriving bytes as a sign of life | Not built. It cures the reconnects, but verdicts still wait behind the download, and a browser shows nothing of an unfinished message. |
| A small socket buffer, or `TCP_NOTSENT_LOWAT` | Not built. It bounds only our kernel's part, and not a proxy's or a modem's. |
| A second connection for verdicts | Not built. It shares the same queue at the slow hop. |
| **Receipts from the process, and a window** | Built: `SendWindow`. |

Receipts ride with the probes, and the gateway asks for more only while half of the window is in use. So a session that keeps up sends no more packets than before. Shortcuts have no window, as others wait for their frames.

Our first window grew by what was received, less so as the queue lengthened. In the simulation it swung between 12 and 23 KB on a link that holds 10, and verdicts took up to 835 ms, because the queue shows a round trip late.
It now grows only as far as the measured rate of delivery justifies.

An object can have a megabyte, which is half a minute of such a link, so large sections leave in fragments. That also bounds what is copied for each watcher of a large commit, and so replaced the packets that sessions shared.

Uploads had the same fault in mirror image: probes queue behind them. The client used to guess that any link carries a megabyte a second. Now the gateway, which sees the bytes arrive, sends pulses unasked.

That exposed a flaw in the simulation. It fixed a message's transfer time at the start, so an upload of 262 KB went on crawling for 12 s after its throttle had been lifted, and two seeds missed the bound on recovery. The client used to hide this
by dropping the link. A long message now goes in steps, each at the rate of the moment, and no bound was changed. What remains true is that receipts wait behind an upload, so the view stands still during a long one.

## Net changes

A net change of whole objects would need the base and all of the tail for every frame, and for small patches to large objects it is larger than the entries. So `FoldedChanges` keeps patches as patches and adds as adds.
It needs only the entries that the process lacks. The price is that such a net change cannot be applied to a view that a shortcut has taken further. That process starts a new session, as it did before for any catch-up, and now also
keeps to its main session until 30 s have passed without one.

Watchers lose the single commits with a net change, so it must not come merely because a process was paused or has reconnected. A link counts as slow only after a second in which packets queued *and* went on arriving.
The first part of each frame still goes as entries. Otherwise a small net change would leave the link idle, and the gateway could not tell when it had become fast again.

The test for a paused process found a real bug in this. A monotonic clock can be negative, and the first gap between receipts then marked every new session as slow.

## Measured

One server and a proxy on loopback, which passes 256 kbit/s each way, adds a round trip of 300 ms and buffers without limit. No TLS, one run, on a busy machine. The live share has 64 objects of 1 KB, rewritten up to 250 times a second,
which is about eight times what the link carries.

| | The data needs | Java | TypeScript |
|---|---|---|---|
| Open 500 objects of 1 KB | 15.6 s | 17.0 s | 16.9 s |
| Open the live share | 2.0 s | 2.6 s | 2.5 s |
| Time between views, least and most | 2.0 s | 2.18 and 2.32 s | 2.14 and 2.28 s |
| Verdict of a commit meanwhile, median and worst of 60 | 0.3 s | 513 and 568 ms | 513 and 563 ms |
| Connections | | 1 | 1 |

`SlowLinkTest` tells twelve such stories in the simulation, of which ten fail on the code before. There, a share of 200 KB took 2.41 MB to open, and now takes under 220 KB. A process that could not keep up stood still for the whole minute,
and a verdict behind a download did not come within ten seconds.

**Pileup.** With ten throttled and two paused processes in the simulation, a healthy process's slowest commit stays within 5 ms of the calm one, and the gateway's tails within 10%. We also ran `peak --scale 0.03` for a minute, twice
with and twice without `pause-consoles`, on a machine with a load of 60 to 110 on 32 cores:

| | Without | With | With | Without |
|---|---|---|---|---|
| Servers' live memory at the end, MiB | 670 | 644 | 631 | 665 |
| Worst class's p99, ms | 27 | 42 | 59 | 45 |
| The bare floor's p99 in the same run, ms | 5.8 | 9.8 | 25.5 | 11.5 |

Memory holds, and paused views were current 0.3 to 0.4 s after waking. Both runs with the fault had the worse p99 of their pair, but so had their floor, which the fault cannot touch. These runs therefore say nothing about the p99.

**Not done.** A download that is interrupted starts again. Each open folds the tail for itself, so a herd of opens of one busy share repeats that work.
