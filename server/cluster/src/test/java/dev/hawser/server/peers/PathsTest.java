package dev.hawser.server.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PathsTest {
    private static final int GROUP = 1;
    private static final int PEER = 7;

    private long nowMicros;
    private boolean isPathBad;
    private final Paths paths = new Paths(new NoMesh(), () -> nowMicros, Silence.SHIPPED);
    private final Leaders.Group group = paths.leaders().group(GROUP);

    @Test
    void aGroupIsLeaderlessUntilItsLeaderIsHeardOf() {
        assertThat(group.seemsLeaderless()).isTrue();
        announce();
        assertThat(group.seemsLeaderless()).isFalse();
    }

    @Test
    void aLeaderThatNeitherAnnouncesNorAnswersIsDoubtedWithinHalfASecond() {
        announce();
        passUnanswered(300, () -> {});
        assertThat(group.seemsLeaderless()).isFalse();
        passUnanswered(200, () -> {});
        assertThat(group.seemsLeaderless()).isTrue();
    }

    @Test
    void afterAPartitionAnAnswerIsAsGoodAsAnAnnouncement() {
        announce();
        passUnanswered(5_000, () -> {});
        group.onAnswer();
        assertThat(group.seemsLeaderless()).isFalse();
    }

    @Test
    void aLeaderThatAnnouncesButCannotHearTheGatewayIsDoubtedAfterASecond() {
        passUnanswered(900, this::announce);
        assertThat(group.seemsLeaderless()).isFalse();
        passUnanswered(200, this::announce);
        assertThat(group.seemsLeaderless()).isTrue();
    }

    @Test
    void aServerThatWasItselfPausedDoubtsNobody() {
        announce();
        beatFor(200, List.of());
        nowMicros += Micros.ofSeconds(30);
        assertThat(group.seemsLeaderless()).isFalse();
        assertThat(paths.tickServers(Set.of(PEER)).unheard()).isEmpty();
        assertThat(paths.liveness().isUp(PEER)).isTrue();
    }

    @Test
    void aServerThatIsHeardOverABadPathIsBypassedToo() {
        Set<Integer> others = Set.of(PEER, PEER + 1);
        paths.tickServers(others);
        paths.onGaps(PEER + 1, new ToServer.Gaps(List.of(), List.of()));
        paths.tickServers(others);
        assertThat(paths.hasWayRoundTo(PEER)).isFalse();

        isPathBad = true;

        assertThat(paths.tickServers(others).unheard()).containsExactly(PEER);
        assertThat(paths.hasWayRoundTo(PEER)).isTrue();
    }

    @Test
    void aSilentServerIsBypassedAfterFourHeartbeatsAndDownAfterEight() {
        beatFor(200, List.of());
        for (int missed = 1; missed <= 8; missed++) {
            assertThat(paths.tickServers(Set.of(PEER)).unheard().contains(PEER)).isEqualTo(missed >= 4);
            assertThat(paths.liveness().isUp(PEER)).isEqualTo(missed < 8);
        }
    }

    @Test
    void aServerThatHasLongBeenUpIsProvenForAGroupOnlyOnceItHasKeptUpWithIt() {
        beatFor(10_000, List.of(1));
        beatFor(1_000, List.of(1, 2));
        assertThat(paths.liveness().isFitToLead(PEER, 2)).isTrue();
        assertThat(paths.liveness().isProvenFor(PEER, 2)).isFalse();

        beatFor(200, List.of(1));
        beatFor(1_800, List.of(1, 2));
        assertThat(paths.liveness().isProvenFor(PEER, 1)).isTrue();
        assertThat(paths.liveness().isProvenFor(PEER, 2)).isFalse();

        beatFor(400, List.of(1, 2));
        assertThat(paths.liveness().isProvenFor(PEER, 2)).isTrue();
    }

    @Test
    void inAClusterThatHasJustStartedNobodyNeedsProof() {
        beatFor(400, List.of());
        beatFor(200, List.of(1));
        assertThat(paths.liveness().isProvenFor(PEER, 1)).isTrue();
    }

    private void announce() {
        paths.leaders().onLeading(GROUP, 1, 1, 0);
    }

    private void passUnanswered(long millis, Runnable eachTick) {
        for (long passed = 0; passed < millis; passed += 100) {
            nowMicros += Micros.ofMillis(100);
            paths.leaders().tickGroupsAndIsCutOff(Set.of(GROUP));
            eachTick.run();
        }
    }

    private void beatFor(long millis, List<Integer> fitToLead) {
        for (long passed = 0; passed < millis; passed += 200) {
            nowMicros += Micros.ofMillis(200);
            paths.tickServers(Set.of(PEER));
            paths.liveness()
                    .onHeartbeat(
                            PEER,
                            new ToServer.Alive(
                                    1,
                                    1,
                                    1,
                                    true,
                                    fitToLead,
                                    false,
                                    0,
                                    Heap.Level.ROOMY,
                                    List.of(),
                                    0,
                                    Room.BOUNDLESS,
                                    0,
                                    0));
        }
    }

    private final class NoMesh implements Mesh {
        @Override
        public boolean hasBadPathTo(int server) {
            return isPathBad && server == PEER;
        }

        @Override
        public int self() {
            return 1;
        }

        @Override
        public void send(Mailbox to, byte[] message) {}

        @Override
        public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {}

        @Override
        public void close(Mailbox.Kind kind, int number) {}
    }
}
