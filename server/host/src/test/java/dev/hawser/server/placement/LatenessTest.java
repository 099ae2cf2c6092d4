package dev.hawser.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatenessTest {
    private final Lateness lateness = new Lateness(3);

    @Test
    void aReplicaThatTrailsABusyLogByAMomentIsInStep() {
        for (int committed = 1_000; committed < 2_000; committed += 30) {
            look(committed, committed - 10);
        }
        assertThat(look(2_000, 1_990)).isTrue();
    }

    @Test
    void oneThatWorksOffABacklogIsNotUntilItHas() {
        for (long look = 0; look < 20; look++) {
            assertThat(look(3_000 + 30 * look, 100 * look)).isFalse();
        }
        assertThat(look(3_600, 3_590)).isTrue();
    }

    private boolean look(long committed, long applied) {
        return lateness.look(new ReplicaStatus(
                ReplicaStatus.Role.FOLLOWER,
                1,
                2,
                applied,
                committed,
                List.of(1, 2, 3),
                List.of(),
                List.of(1, 2, 3),
                List.of(),
                null,
                false));
    }
}
