package dev.hawser.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyClientsTest {
    private final List<String> begun = new ArrayList<>();
    private boolean isServing;
    private final EarlyClients clients = new EarlyClients(() -> isServing);

    @Test
    void aCrowdWaitsUntilTheServerServesButAnOperatorGetsThrough() throws UnknownHostException {
        addCrowd(100);
        clients.add(host(2), () -> begun.add("operator"));
        assertThat(begun).hasSize(1);

        passTurns(2);
        assertThat(begun).containsExactly("crowd", "crowd", "operator");

        isServing = true;
        assertThat(clients.tick()).isFalse();
        addCrowd(10);
        assertThat(begun).hasSize(111);
    }

    @Test
    void thoseThatHaveLeftTakeNoTurn() throws UnknownHostException {
        addCrowd(1);
        clients.add(host(1), () -> false);
        clients.add(host(1), () -> false);
        addCrowd(1);

        passTurns(1);

        assertThat(begun).hasSize(2);
    }

    @Test
    void aServerThatNeverServesLetsAllInAfterAWhile() throws UnknownHostException {
        addCrowd(1_000);

        for (int tick = 1; tick < EarlyClients.MOST_TICKS; tick++) {
            assertThat(clients.tick()).isTrue();
        }

        assertThat(clients.tick()).isFalse();
        assertThat(begun).hasSize(1_000);
    }

    private void passTurns(int turns) {
        for (int tick = 0; tick < turns * EarlyClients.TICKS_PER_TURN; tick++) {
            clients.tick();
        }
    }

    private void addCrowd(int callers) throws UnknownHostException {
        for (int i = 0; i < callers; i++) {
            clients.add(host(1), () -> begun.add("crowd"));
        }
    }

    private static InetAddress host(int last) throws UnknownHostException {
        return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) last});
    }
}
