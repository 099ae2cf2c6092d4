package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.ToGateway;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that holds a lease is closed. See journal/bugs/closing-in-a-reconnect-leaves-leases.md. */
class FarewellTest extends ClientStory {
    @BeforeEach
    void holdALease() {
        var unused = client.lease(yard.map("cranes", String.class), "QC1", Duration.ofHours(1));
        gateway.takeAll(ToGateway.KeepLease.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"broke before", "breaks after", "stays silent"})
    void theLeaseEndsByAnotherGatewayIfTheLink(String fate) {
        var other = new ScriptedGateway(loop);
        String own = gateway.dialled.get(0);
        gateway.others.put(own.equals("a:1") ? "b:1" : "a:1", other);
        gateway.frozen.add(own);

        if (fate.equals("broke before")) {
            gateway.breakLink();
        }
        close();
        if (fate.equals("breaks after")) {
            gateway.breakLink();
        }
        loop.passMillis(fate.equals("stays silent") ? 2_000 : 1);

        assertThat(other.take(ToGateway.KeepLease.class).ends()).isTrue();
        assertThat(client.disconnected()).isDone();
        assertThat(List.of(gateway, other)).noneMatch(ScriptedGateway::isLinked);
    }

    @Test
    void itEndsAtOnceIfAllGatewaysAreDown() {
        gateway.down.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();

        close();

        assertThat(client.disconnected()).isDone();
    }

    @Test
    void itEndsSoonIfAllAreSilent() {
        gateway.frozen.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();

        close();
        loop.passMillis(2_000);

        assertThat(client.disconnected()).isDone();
        assertThat(gateway.isLinked()).isFalse();
    }

    private void close() {
        client.close();
        loop.settle();
    }
}
