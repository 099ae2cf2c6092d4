package dev.hawser.server.gateway.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.frames.RangeFilter;
import dev.hawser.server.memory.MemoryBudget;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NarrowingsTest {
    private static final long LIMIT_BYTES = 120 << 20;

    private final MemoryBudget budget = new MemoryBudget(LIMIT_BYTES);

    @Test
    void aCrowdWithLargeRangesLeavesMostOfTheRoomAndSmallRangesAreStillKept() {
        List<Narrowings> crowd =
                IntStream.range(0, 100).mapToObj(i -> narrowedTo(1_000)).toList();

        assertThat(crowd.get(0).of("yard")).isNotSameAs(RangeFilter.ALL);
        assertThat(budget.takenBytes()).isLessThanOrEqualTo(LIMIT_BYTES / 4);
        assertThat(narrowedTo(2).of("yard")).isNotSameAs(RangeFilter.ALL);
        assertThat(new RoomForShares(budget, "planner").tryCover(200_000)).isTrue();
    }

    private Narrowings narrowedTo(int ranges) {
        var narrow = new ToGateway.Narrow(
                "yard",
                IntStream.range(0, ranges)
                        .mapToObj(i -> new KeyRange(keyOf(2 * i), keyOf(2 * i + 1)))
                        .toList());
        var narrowings = new Narrowings(new RoomForShares(budget, new Object()));
        narrowings.take(narrow, narrow.encode().length);
        return narrowings;
    }

    private static Key keyOf(int number) {
        return Key.of("%01000d".formatted(number));
    }
}
