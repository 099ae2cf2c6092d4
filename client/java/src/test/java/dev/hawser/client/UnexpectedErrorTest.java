package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A client that has been stopped half way closes itself, and tells every caller the truth. */
class UnexpectedErrorTest extends ClientStory {
    /** It stands for an OutOfMemoryError, which would end the whole run of tests if it escaped. */
    private final Error heapIsFull = new InternalError("as scripted");

    @Test
    void anErrorOnTheLoopClosesTheConnectionAndEndsEveryCall() {
        var sent = client.runAsync(tx -> write(tx, "yard", "a", "x"));
        submitted();
        var committed = client.runAsync(tx -> write(tx, "yard", "b", "x"));
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 105));
        var waiting = client.transactAsync(tx -> read(tx, "yard", "slot") + tx.<String>awaitChange());
        var opening = client.openAsync(List.of("gate"));
        loop.settle();

        gateway.failsNextSend = heapIsFull;
        assertThatThrownBy(() -> loop.passMillis(1_000)).isSameAs(heapIsFull);

        assertThat(client.state()).isEqualTo(ConnectionState.CLOSED);
        assertThat(gateway.isLinked()).isFalse();
        assertThat(done(sent)).isInstanceOf(Outcome.Unknown.class);
        assertThat(done(committed)).isInstanceOf(Outcome.Committed.class);
        assertThatThrownBy(() -> done(waiting).orThrow()).hasMessageContainingAll("CLOSED", "InternalError");
        assertThatThrownBy(() -> done(opening)).hasMessageContaining("closed itself");
        assertThatThrownBy(() -> done(rewriteSlot("!")).orThrow()).hasMessageContaining("CLOSED");
    }

    @Test
    void aFrameThatFailsHalfWayIsNotResumedFrom() {
        assertThatThrownBy(() -> gateway.send(entry(YARD, 120, foreign(1), put("slot", "empty")), end(110)))
                .hasMessageContaining("holds an entry");
        loop.passMillis(5_000);

        assertThat(client.state()).isEqualTo(ConnectionState.CLOSED);
        assertThat(gateway.takeAll(ToGateway.Hello.class)).isEmpty();
    }

    @Test
    void norIsOneThatTurnsOutToBeMalformedAtItsEnd() {
        var damaged = new Change.Put(Doubt.keyOf(foreign(1), 1), Fields.NONE);

        assertThatThrownBy(() -> gateway.send(
                        entry(YARD, 105, foreign(1), damaged),
                        entry(BERTH, 106, foreign(2), put("slot", "full")),
                        end(110)))
                .hasCauseInstanceOf(MalformedException.class);
        loop.passMillis(5_000);

        assertThat(gateway.takeAll(ToGateway.Hello.class)).isEmpty();
        assertThat(client.state()).isEqualTo(ConnectionState.CLOSED);
    }

    @Test
    void anExecutorThatCannotStartAThreadLeavesNoHoleInTheCopy() {
        var failures = new AtomicInteger();
        executor = task -> {
            failures.incrementAndGet();
            throw heapIsFull;
        };
        int frames = 0;
        while (failures.get() == 0) {
            frames++;
            gateway.send(
                    entry(YARD, 100 + frames, foreign(frames), put("box" + frames, "x".repeat(100))),
                    entry(BERTH, 100 + frames, foreign(frames), put("count", "" + frames)),
                    end(100 + frames));
        }

        assertThat(client.state()).isEqualTo(ConnectionState.CONNECTED);
        assertThat(read(client.snapshot(), "berth", "count")).isEqualTo("" + frames);
    }

    @Test
    void anOutcomeArrivesThoughTheExecutorQueuesItAndThenFails() {
        var call = rewriteSlot("!");
        Attempt attempt = submitted();
        executor = task -> {
            loop.execute(task);
            throw heapIsFull;
        };

        commit(attempt, 101);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }
}
