package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The bound for a narrow link of the replica's own must not hold up hubs whose links are wide. */
class CopyLinkTest {
    private static final int CHUNK_BYTES = 128 << 10;

    private final Set<Integer> carrying = new HashSet<>();
    private final CopyLink link = new CopyLink(to -> carrying.contains(to.server()));
    private long nowMicros;
    private long copies;

    @Test
    void onALongAndWideLinkItGrowsWithEachRoundTrip() {
        int chunks = 0;
        for (int trip = 0; trip < 6; trip++) {
            chunks = 0;
            while (trySendTo(chunks)) {
                chunks++;
            }
            nowMicros += 150_000;
            carrying.clear();
        }

        assertThat(chunks).isGreaterThan(100);
    }

    @Test
    void oneHubThatTakesNothingLeavesRoomForAnother() {
        for (int pull = 0; pull < 8; pull++) {
            assertThat(trySendTo(1)).isTrue();
        }

        assertThat(trySendTo(2)).isTrue();
    }

    @Test
    void aQuickChunkShowsThatTheSlowOnesAreNotOnItsLink() {
        for (int hub = 1; hub <= 3; hub++) {
            assertThat(trySendTo(hub)).isTrue();
        }
        nowMicros += 500_000;
        assertThat(trySendTo(4)).isTrue();
        assertThat(trySendTo(5)).isFalse();

        nowMicros += 10_000;
        carrying.remove(4);

        for (int hub = 4; hub <= 7; hub++) {
            assertThat(trySendTo(hub)).isTrue();
        }
    }

    @Test
    void chunksThatAreBeingCutCountThoughNoneIsOnItsWay() {
        assertThat(link.hasRoom(CHUNK_BYTES, nowMicros)).isTrue();
        assertThat(link.hasRoom(4L * CHUNK_BYTES, nowMicros)).isFalse();
    }

    private boolean trySendTo(int hub) {
        if (!link.hasRoom(0, nowMicros)) {
            return false;
        }
        carrying.add(hub);
        link.onSent(new Mailbox(hub, Mailbox.Kind.HUB, 0), ++copies, CHUNK_BYTES, false, nowMicros);
        return true;
    }
}
