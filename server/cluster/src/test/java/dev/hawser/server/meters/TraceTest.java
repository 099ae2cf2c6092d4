package dev.hawser.server.meters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.server.meters.Trace.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TraceTest implements Meters {
    private final ManualLoop loop = new ManualLoop();
    private final Trace trace = new Trace(loop, this);
    private final List<String> samples = new ArrayList<>();

    /** Births that are all multiples of eight would defeat a sample that went by their low bits. */
    private final List<TxId> ids =
            LongStream.range(0, 800).mapToObj(i -> new TxId(0, 5, i * 1_000)).toList();

    @Test
    void aStageLastsUntilTheNextAndATurnsLabelUntilTheTransactionLeaves() {
        ids.forEach(id -> trace.enter(id, Stage.LEADER_TURN, "header"));
        loop.passMillis(7);
        ids.forEach(id -> trace.enter(id, Stage.LEADER_HOLDER));
        loop.passMillis(2);
        ids.forEach(trace::leave);
        loop.passMillis(50);
        ids.forEach(id -> trace.enter(id, Stage.LEADER_LOG));
        loop.passMillis(3);
        ids.forEach(trace::leave);

        assertThat(samples.stream().distinct())
                .containsExactly("LEADER_TURN header 7000", "LEADER_HOLDER header 2000", "LEADER_LOG noTurn 3000");
    }

    @Test
    void aboutOneTransactionInEightIsFollowed() {
        ids.forEach(id -> trace.enter(id, Stage.GATEWAY_VOTES));
        ids.forEach(trace::leave);

        assertThat(samples).hasSizeBetween(80, 120);
    }

    @Override
    public void time(Stage stage, String label, long micros) {
        samples.add(stage + " " + label + " " + micros);
    }

    @Override
    public void time(Timing timing, long micros) {}

    @Override
    public void count(Access access) {}
}
