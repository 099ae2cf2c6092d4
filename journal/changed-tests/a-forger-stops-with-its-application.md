# A forger stops with its application

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict. The workload changed after a seed failed, but lost only writes that would begin while the cluster is judged.

In seed 6100007851 a share held a counter of 3, and its feed added up to 2. A forger's session, begun before the last act ended, submitted its add 4 ms after the feed's judge had caught up. The judge's snapshot had that commit before its reader did. Left to run on, the feed gave it, with the right values.

The judge is unchanged, and needs a quiet cluster. So a forger whose session opens after its application was stopped now leaves without submitting.
