package dev.hawser.net;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Decides whether an idle loop polls or sleeps. Waking a thread takes 50 to 100 µs in a virtual machine, and a turn's
 * handoff has ten such steps in a row. See {@code journal/polling.md}.
 *
 * <p>Polling must use only what nobody else wants. So few threads of a JVM poll at once, each offers its core between
 * polls, and one whose offer is taken up stops for a while: on a busy core, a sleeper is served sooner than a poller.
 */
final class Vigil {
    /** The system property {@code hawser.polling.threads} sets the most threads that poll at once. */
    private static final Semaphore PLACES_IN_JVM = new Semaphore(
            Integer.getInteger("hawser.polling.threads", Runtime.getRuntime().availableProcessors() / 4));

    /** A thread that was woken on this core is done sooner than this. One that keeps the core is not. */
    private static final long DISPLACED_NANOS = 1_000_000;

    private static final int REST_FACTOR = 20;
    private static final long LONGEST_REST_NANOS = 1_000_000_000;

    private final Semaphore places;
    private final LongSupplier nanoTime;
    private final Runnable offerCore;
    private final AtomicLong untilNanos;
    private long restUntilNanos;
    private volatile boolean polling;

    Vigil() {
        this(PLACES_IN_JVM, System::nanoTime, Thread::yield);
    }

    Vigil(Semaphore places, LongSupplier nanoTime, Runnable offerCore) {
        this.places = places;
        this.nanoTime = nanoTime;
        this.offerCore = offerCore;
        restUntilNanos = nanoTime.getAsLong();
        untilNanos = new AtomicLong(restUntilNanos);
    }

    /** Asks for polling during the next so long. Any thread may call it. */
    void keepFor(long nanos) {
        untilNanos.accumulateAndGet(nanoTime.getAsLong() + nanos, (old, asked) -> asked - old > 0 ? asked : old);
    }

    boolean isPolling() {
        return polling;
    }

    /** Starts or stops polling. The loop calls it before each look at its sockets. */
    void review() {
        long now = nanoTime.getAsLong();
        if (untilNanos.get() - now <= 0 || restUntilNanos - now > 0) {
            end();
        } else if (!polling) {
            polling = places.tryAcquire();
        }
    }

    /** Follows a poll that found nothing to do. */
    void onIdlePoll() {
        long offeredNanos = nanoTime.getAsLong();
        offerCore.run();
        long now = nanoTime.getAsLong();
        if (now - offeredNanos > DISPLACED_NANOS) {
            restUntilNanos = now + Math.min(REST_FACTOR * (now - offeredNanos), LONGEST_REST_NANOS);
        }
    }

    void end() {
        if (polling) {
            polling = false;
            places.release();
        }
    }
}
