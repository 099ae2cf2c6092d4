package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.kernel.commit.Denial;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Calls come faster than the executor can run their bodies. */
class BusyExecutorTest extends ClientStory {
    private final Queue<Runnable> backlog = new ArrayDeque<>();

    @Test
    void noBodyIsRunForACallWhoseDeadlineHasPassed() {
        executor = backlog::add;
        var runs = new AtomicInteger();
        var call = client.runAsync(tx -> runs.incrementAndGet());
        loop.passMillis(10_000);

        backlog.remove().run();

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("TOO_LATE", "executor");
        assertThat(runs).hasValue(0);
    }

    @Test
    void aCallEndsSoonAfterItsDeadlineThoughItsBodyStillWaitsForAThread() {
        executor = backlog::add;
        spareExecutor = Runnable::run;
        var runs = new AtomicInteger();
        var call = client.runAsync(tx -> runs.incrementAndGet());

        loop.passMillis(12_000);

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("TOO_LATE", "executor");
        backlog.remove().run();
        assertThat(runs).hasValue(0);
    }

    @Test
    void soDoesOneWhoseOutcomeWaitsForAThread() {
        var call = client.runAsync(tx -> write(tx, "yard", "a", "x"));
        var attempt = submitted();
        executor = backlog::add;
        spareExecutor = Runnable::run;
        deny(attempt, Denial.Reason.FENCED, 7);

        loop.passMillis(12_000);

        assertThat(done(call)).isInstanceOf(Outcome.Aborted.class);
    }

    @Test
    void theExecutorIsGivenOnlyPartOfABacklog() {
        gateway.keepsViewFresh = true;
        executor = backlog::add;
        for (int i = 0; i < 10_000; i++) {
            client.runAsync(tx -> write(tx, "yard", "a", "x"));
        }
        loop.settle();

        assertThat(backlog.size()).isLessThan(2_000);
    }
}
