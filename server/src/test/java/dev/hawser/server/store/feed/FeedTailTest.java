package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.net.NettyLink;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.store.state.FeedStep;
import org.junit.jupiter.api.Test;

class FeedTailTest {
    private final FeedTail tail = new FeedTail(1_000);

    @Test
    void theLargestAttemptIsFed() {
        add(1, Attempt.MAX_BYTES + (1 << 20));

        assertThat(tail.after(1)).isNotNull();
    }

    @Test
    void aStepThatNoLinkCouldCarryLeavesAGapInTheFeed() {
        add(1, 10);
        add(2, NettyLink.MAX_MESSAGE_BYTES);
        add(3, 10);

        assertThat(tail.after(2) == null).as("a gap").isTrue();
        assertThat(tail.after(3)).isNotNull();
    }

    private void add(long previousIndex, int bytes) {
        tail.add(new FeedStep(previousIndex, previousIndex + 1, ClosedTimes.NONE, new byte[bytes]));
    }
}
