package dev.hawser.torture.referee;

import dev.hawser.TransactionId;
import dev.hawser.launch.ChildJvm;
import dev.hawser.rig.ClientProcess;
import dev.hawser.rig.Diary;
import dev.hawser.torture.workload.Assignment;
import dev.hawser.torture.workload.ClientMain;
import dev.hawser.torture.workload.Notice;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A running client, and the transactions that it has in flight. When it dies, they pass to the resolver. */
public final class Client {
    private final String name;
    private final Resolver resolver;
    private final Tally tally;
    private final Diary diary;
    private final ClientProcess process;
    private final Set<TransactionId> inFlight = new HashSet<>();
    private final AtomicLong commits = new AtomicLong();
    private final CompletableFuture<@Nullable Void> gone = new CompletableFuture<>();
    private volatile boolean meantToEnd;

    Client(Assignment assignment, Resolver resolver, Tally tally, Diary diary) {
        this.name = assignment.processName();
        this.resolver = resolver;
        this.tally = tally;
        this.diary = diary;
        process = new ClientProcess(ChildJvm.of(ClientMain.class)
                .arguments(assignment.toArguments())
                .jvmOptions("-Xmx512m", "-XX:ActiveProcessorCount=4")
                .errorsTo(assignment.history().resolve(name + ".log")));
        new Thread(this::listen, name).start();
    }

    public void kill() {
        meantToEnd = true;
        process.kill();
        gone.join();
    }

    public void freeze() {
        if (process.isAlive()) {
            process.freeze();
        }
    }

    public void thaw() {
        if (process.isAlive()) {
            process.thaw();
        }
    }

    @Override
    public String toString() {
        return name;
    }

    long commits() {
        return commits.get();
    }

    void askToFinish() {
        meantToEnd = true;
        process.endInput();
    }

    boolean isGone() {
        return gone.isDone();
    }

    private void listen() {
        try (BufferedReader lines = process.output()) {
            lines.lines().map(Notice::parse).forEach(this::hear);
            if (!meantToEnd) {
                diary.violation(name + " has died by itself");
            }
        } catch (IOException | RuntimeException failure) {
            diary.violation("cannot follow " + name + ": " + failure);
        }
        for (TransactionId orphan : inFlight) {
            tally.count(Notice.Kind.UNKNOWN);
            resolver.adopt(orphan);
        }
        gone.complete(null);
    }

    private void hear(Notice notice) {
        if (notice.kind() == Notice.Kind.FAILED) {
            diary.violation(name + " failed: " + notice.text());
            return;
        }
        tally.count(notice.kind());
        TransactionId id = TransactionId.parse(notice.text());
        if (notice.kind() == Notice.Kind.BEGAN) {
            inFlight.add(id);
        } else {
            inFlight.remove(id);
        }
        if (notice.kind() == Notice.Kind.COMMITTED) {
            commits.incrementAndGet();
        }
        if (notice.kind() == Notice.Kind.UNKNOWN) {
            resolver.adopt(id);
        } else {
            resolver.perhapsMeddle(id);
        }
    }
}
