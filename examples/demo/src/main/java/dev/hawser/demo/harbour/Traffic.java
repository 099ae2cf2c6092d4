package dev.hawser.demo.harbour;

import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.Outcome;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.bench.plan.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The simulated cranes, carriers, sensors and clerks, each with its own connection and live copy. */
final class Traffic implements AutoCloseable {
    private record Role(String name, String label, int pauseMillis, BiConsumer<Crew, Transaction> work) {}

    private static final List<Role> ROLES = List.of(
            new Role("Crane 1", "lift", 2500, (crew, tx) -> crew.lift(tx, 0)),
            new Role("Crane 2", "lift", 3100, (crew, tx) -> crew.lift(tx, 1)),
            new Role("Carrier 1", "restack", 700, Crew::restack),
            new Role("Carrier 2", "restack", 900, Crew::restack),
            new Role("Sensors", "temperature", 25, Crew::reportTemperature),
            new Role("Clerk 1", "manifest", 45, Crew::reviseManifest),
            new Role("Clerk 2", "manifest", 55, Crew::reviseManifest));

    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(ROLES.size());
    private final List<Hawser> connections = new ArrayList<>();
    private final LongAdder commits = new LongAdder();

    /** Starts every role. One that fails for an unexpected reason reports it, and goes on. */
    void start(Access access, Consumer<RuntimeException> onFailure) {
        for (Role role : ROLES) {
            Hawser hawser = access.builder().connect();
            connections.add(hawser);
            var crew = new Crew(role.name(), hawser);
            threads.scheduleWithFixedDelay(
                    () -> work(role, hawser, crew, onFailure), 0, role.pauseMillis(), TimeUnit.MILLISECONDS);
        }
    }

    long commits() {
        return commits.sum();
    }

    @Override
    public void close() {
        threads.shutdown();
        connections.forEach(Hawser::close);
    }

    /** Whatever the outcome, the next job starts from the data as it then is, so nothing needs resolving. */
    private void work(Role role, Hawser hawser, Crew crew, Consumer<RuntimeException> onFailure) {
        try {
            Outcome<Boolean> outcome = hawser.tryTransact(TransactionOptions.labelled(role.label()), tx -> {
                role.work().accept(crew, tx);
                return true;
            });
            commits.add(outcome instanceof Outcome.Committed ? 1 : 0);
        } catch (InDoubtException | ShareUnavailableException whileBrowsing) {
            // The job is skipped, and the next one looks again.
        } catch (RuntimeException failure) {
            onFailure.accept(failure);
        }
    }
}
