package dev.hawser.server.store.log;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Seal;
import java.util.List;

/** What one batch adds to the group's feed. The fields are those of {@code ToHub.Feed}. */
public record FeedStep(long previousIndex, long index, ClosedTimes closed, byte[] entries, List<Seal> seals) {
    /**
     * Room for the largest attempt and the rest of its batch, and still less than a link to a process can carry. A longer
     * step is incomplete, and must not be sent.
     */
    public static final int MAX_BYTES = Attempt.MAX_BYTES + (6 << 20);
}
