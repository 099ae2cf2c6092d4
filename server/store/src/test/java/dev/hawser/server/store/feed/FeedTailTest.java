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

    @Test
    void findsEachKeptStepWhileOldOnesGo() {
        // Not every entry of the log is a batch, so the indexes have gaps.
        for (long newest = 3; newest <= 300; newest += 3) {
            tail.add(new FeedStep(newest, newest + 3, ClosedTimes.NONE, new byte[72], List.of()), 0);

            for (long index = 0; index <= newest + 3; index++) {
                FeedStep step = tail.after(index);
                // Each step counts 200 bytes, and the oldest is not counted.
                boolean isKept = index > 0 && index % 3 == 0 && index <= newest && index >= newest - 15;
                assertThat(step == null ? 0 : step.index()).isEqualTo(isKept ? index + 3 : 0);
            }
            assertThat(tail.bytesAfter(newest - 1)).isEqualTo(200);
        }
    }

    private void add(long previousIndex, int bytes) {
        tail.add(new FeedStep(previousIndex, previousIndex + 1, ClosedTimes.NONE, new byte[bytes], List.of()), 0);
    }
}
