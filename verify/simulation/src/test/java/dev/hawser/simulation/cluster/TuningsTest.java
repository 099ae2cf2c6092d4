package dev.hawser.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.ServerSettings;
import dev.hawser.server.directory.Member;
import dev.hawser.simulation.world.Dice;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A tunable that the simulation never varies could come to carry a promise, and nobody would notice. */
class TuningsTest {
    private static final Member MEMBER = new Member(1, "server1:7400", true, true, "");

    private final Map<String, Set<Object>> valuesByTunable = new TreeMap<>();

    @Test
    void everyTunableIsDrawn() throws ReflectiveOperationException {
        for (int seed = 0; seed < 100; seed++) {
            var dice = new Dice(seed);
            Shape shape = Shape.draw(dice);
            ServerSettings server = ServerTunings.draw(shape.applyTo(ServerSettings.of(MEMBER, List.of())), dice);
            note("silence", server.silence());
            note("replication", server.replication());
            note("store", server.store());
            note("gateway", server.gateway());
            note("client", ClientTunings.draw(dice, ClientTunings.drawConnection(dice)));
        }

        assertThat(valuesByTunable).containsKeys("gateway.affinity.tolerance", "client.connection.silence.probeMicros");
        assertThat(valuesByTunable)
                .allSatisfy((tunable, values) -> assertThat(values).as(tunable).hasSizeGreaterThan(1));
    }

    private void note(String name, Object value) throws ReflectiveOperationException {
        if (value instanceof Record) {
            for (RecordComponent field : value.getClass().getRecordComponents()) {
                note(name + "." + field.getName(), field.getAccessor().invoke(value));
            }
        } else {
            valuesByTunable.computeIfAbsent(name, unused -> new HashSet<>()).add(value);
        }
    }
}
