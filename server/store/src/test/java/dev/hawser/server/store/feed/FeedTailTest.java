package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.net.NettyLink;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.store.log.FeedStep;
import java.util.List;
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

    @Test
    void ofALargeTailOnlyTheLastFewMegabytesOutliveTheirAge() {
        var large = new FeedTail(64 << 20);
        for (long second = 1; second <= 30; second++) {
            large.add(
                    new FeedStep(second, second + 1, ClosedTimes.NONE, new byte[1 << 20], List.of()),
                    Micros.ofSeconds(second));
        }

        large.dropAddedBefore(Micros.ofSeconds(5));
        assertThat(large.bytesAfter(0) >> 20).as("megabytes that are young").isEqualTo(26);

        large.dropAddedBefore(Micros.ofSeconds(1_000));
        assertThat(large.bytesAfter(0) >> 20).as("megabytes that stay").isEqualTo(8);
    }

    private void add(long previousIndex, int bytes) {
        tail.add(new FeedStep(previousIndex, previousIndex + 1, ClosedTimes.NONE, new byte[bytes], List.of()), 0);
    }
}
