package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** Whatever the application's listeners throw, the client carries on as if they had returned. */
class FailingListenersTest extends ClientStory {
    @Test
    void anErrorOnTheConnectionsOwnThreadHarmsNeitherTheCommitNorOtherWatchers() {
        List<Long> times = new ArrayList<>();
        client.watch(Runnable::run, (snapshot, changes) -> {
            throw new NoSuchMethodError("as scripted");
        });
        client.watchState(Runnable::run, state -> {
            throw new AssertionError("as scripted");
        });
        client.watch(loop, (snapshot, changes) -> times.add(snapshot.time()));
        var rewriting = rewriteSlot("!");

        commit(submitted(), 101);

        assertThat(done(rewriting)).isInstanceOf(Outcome.Committed.class);
        assertThat(times).containsExactly(100L, 101L);
    }

    @Test
    void aWatcherWhoseExecutorFailsGetsItsChangesWithTheNextOnes() {
        var ready = new AtomicBoolean();
        List<Long> times = new ArrayList<>();
        client.watch(
                task -> {
                    if (!ready.get()) {
                        throw new IllegalStateException("The toolkit has not started.");
                    }
                    loop.execute(task);
                },
                (snapshot, changes) -> times.add(snapshot.time()));
        loop.settle();

        ready.set(true);
        gateway.send(entry(YARD, 101, foreign(1), put("a", "x")), end(101));

        assertThat(times).containsExactly(100L, 101L);
    }

    /** This module's tests have no SLF4J provider, as a new project has none. */
    @Test
    void aFailureIsReportedEvenWithoutALogger() {
        var failure = new IllegalStateException("as scripted");
        List<Throwable> printed = new ArrayList<>();
        var console = new Handler() {
            @Override
            public void publish(LogRecord entry) {
                printed.add(entry.getThrown());
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
        Logger.getLogger("").addHandler(console);
        try {
            client.watch(loop, (snapshot, changes) -> {
                throw failure;
            });
            loop.settle();
        } finally {
            Logger.getLogger("").removeHandler(console);
        }

        assertThat(printed).containsExactly(failure);
    }
}
