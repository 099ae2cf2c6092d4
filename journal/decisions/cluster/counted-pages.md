# Counting a share by its pages

Three crashes had one cause. A share's size was 80 bytes and the key for each object, while its pages took up to four times that.

| Option | Verdict |
|---|---|
| Merge sparse pages, and keep the guess | It mends one shape, and the guess would again be wrong for the next |
| Read the collector | It includes garbage, so it would refuse what fits |
| Count only the pages | A leader judges growth before it makes any page, a restore plans by the objects, and old logs replay a refusal by them. All need the count by objects |
| **The greater of the two** | Chosen. Ordinary shares count as before, and none counts less than it takes |

Counting alone refused the story of the shrunken jobs at 262,000 of 640,000, so sparse pages also merge now. A page with under a quarter of the usual content joins a neighbour if both then fill no more than three quarters.

The editor adds and subtracts where it installs or drops a page, so an overwrite in place pays nothing. The constants assume references of eight bytes, as ZGC has.

Two copies of a share may now count differently. `ShareObjects.leastBytes` is what they agree on.

`CountedHeapTest` compares the count with what a full collection leaves, in a JVM of its own. It also demands that the count stays within three times that, so a large constant would not pass.
