/**
 * Checkpoint files, which are written, read and copied on the background loop, a small step at a time.
 *
 * <p>A replica writes a checkpoint when its log since the last has reached 32 MB or half that checkpoint's size,
 * whichever is more, or 100,000 entries, or when it keeps old segments alive. Deleted objects count as log here. A
 * server writes one at a time, three times as fast as the log grows, between 32 and 128 MB/s. A replica then rests a second for each 16 MB, unless
 * its log outgrows both that checkpoint and 4% of the heap, or 512 MB. Only then is the log trimmed. A follower that is too far behind fetches
 * the leader's file, at a quarter of that pace or in 10 s, and acknowledges once it is durable and restored. If the
 * leader replaces the file meanwhile, the next is fetched at full speed. If that one is overtaken too, the leader
 * halves the pace of its log until the follower has got through, down to an entry every 100 ms. The log since the last
 * checkpoint is also in the heap, and each replica reserves 2.5 MB for indexing it.
 */
@NullMarked
package dev.hawser.replication.checkpoint;

import org.jspecify.annotations.NullMarked;
