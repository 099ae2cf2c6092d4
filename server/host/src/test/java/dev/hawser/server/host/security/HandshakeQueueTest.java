package dev.hawser.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final HandshakeQueue queue = new HandshakeQueue();
    private final List<String> ran = new ArrayList<>();

    @Test
    void aHandshakeThatHasBegunGoesFirstUnlessItNeverEndsAndOthersTakeTurnsByAddress() throws UnknownHostException {
        add(1, 0, "first of a crowd");
        add(1, 0, "second of a crowd");
        add(2, 0, "lone");
        add(3, HandshakeQueue.MAX_PROMPT_STEPS + 1, "endless");
        add(4, 1, "begun");

        for (int left = 5; left > 0; left--) {
            queue.remove().run();
        }

        assertThat(ran).containsExactly("begun", "first of a crowd", "lone", "endless", "second of a crowd");
    }

    private void add(int host, int stepsBefore, String name) throws UnknownHostException {
        queue.add(InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) host}), stepsBefore, () -> ran.add(name));
    }
}
