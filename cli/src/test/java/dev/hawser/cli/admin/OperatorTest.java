package dev.hawser.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorTest {
    @Test
    void aStatusFromBeforeTheOrderIsNotTakenForItsEnd() {
        var operator =
                new Operator(answering("{\"message\": \"moving\", \"directoryVersion\": 8}", status(7), status(9)));
        operator.order("move", Order.forMove("yard", 2));

        ClusterStatus end =
                operator.await(status -> status.movingShares().isEmpty(), Duration.ofMinutes(1), doing -> {});

        assertThat(end.directoryVersion()).isEqualTo(9);
    }

    private static String status(int version) {
        return """
                {"directoryVersion": %d, "problems": [], "servers": [], "groups": [], "movingShares": []}""".formatted(version);
    }

    private static Hawser answering(String... replies) {
        Iterator<String> next = List.of(replies).iterator();
        return (Hawser) Proxy.newProxyInstance(
                Hawser.class.getClassLoader(),
                new Class<?>[] {Hawser.class},
                (proxy, method, arguments) -> next.next());
    }
}
