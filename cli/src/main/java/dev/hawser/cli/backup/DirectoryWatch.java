package dev.hawser.cli.backup;

import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adds to the increments what the history lacks: the directory's indexes, revocations, colocations, quotas, closed shares and chronicle, and the consumers. */
final class DirectoryWatch {
    /** Commits go on while the directory is down, so their backup must not wait for it. */
    private static final long PATIENCE_MILLIS = 500;

    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Something that is logged when it changes. Nothing is logged until it has been read. */
    private static final class Logged<T> {
        @Nullable
        T value;

        private @Nullable T logged;

        void beginLog() {
            logged = null;
        }

        @Nullable
        T takeChange() {
            T before = logged;
            logged = value;
            return Objects.equals(value, before) ? null : value;
        }
    }

    private final HawserClient hawser;
    private final BackupConsumer own;
    private long version;
    private List<IndexDefinition> indexes = List.of();
    private final Logged<Revocations> revocations = new Logged<>();
    private final Logged<Colocations> colocations = new Logged<>();
    private final Logged<Quotas> quotas = new Logged<>();
    private final Logged<Closures.Listing> closures = new Logged<>();
    private long loggedVersion;
    private @Nullable CompletableFuture<String> askedRevocations;
    private long revocationsDueNanos = System.nanoTime();
    private long chronicledThrough;
    private @Nullable CompletableFuture<Chronicle> asked;
    private @Nullable List<ConsumerEntry> consumers;
    private CompletableFuture<List<ConsumerEntry>> listing;
    private long listedAtNanos = System.nanoTime();

    DirectoryWatch(HawserClient hawser, BackupConsumer own) {
        this.hawser = hawser;
        this.own = own;
        listing = own.listForBackup();
    }

    /** Has the next increment say everything again. It needs no directory for what it has already read. */
    void beginLog() {
        loggedVersion = 0;
        List.of(revocations, colocations, quotas, closures).forEach(Logged::beginLog);
        chronicledThrough = 0;
        asked = null;
        consumers = null;
    }

    /** Takes an answer with all shares, whose time the next increment reaches. */
    void onListed(ToProcess.Present present) {
        closures.value = Closures.Listing.of(present);
    }

    /** Takes an increment, and the version of the directory as of its end. */
    LoggedIncrement complete(Increment increment, long reachedVersion) {
        if (reachedVersion != version) {
            indexes = Copies.indexesIn(hawser);
            revocations.value = Copies.revocationsIn(hawser);
            colocations.value = Copies.colocationsIn(hawser);
            quotas.value = Copies.quotasIn(hawser);
            version = reachedVersion;
            askedRevocations = null;
        } else if (increment.wholeAtMicros() == 0) {
            pollRevocations();
        }
        boolean hasChanged = version != loggedVersion;
        loggedVersion = version;
        boolean isChronicleDue = increment.wholeAtMicros() != 0
                || chronicledThrough < increment.through().time();
        return new LoggedIncrement(
                increment,
                hasChanged,
                hasChanged ? indexes : List.of(),
                revocations.takeChange(),
                isChronicleDue ? nextChronicle() : Chronicle.NONE,
                colocations.takeChange(),
                quotas.takeChange(),
                closures.takeChange(),
                changedConsumers());
    }

    /** A backlog can take hours, and a restore of any moment needs the latest revocations. This waits for nothing. */
    private void pollRevocations() {
        CompletableFuture<String> answer = askedRevocations;
        if (answer == null && System.nanoTime() - revocationsDueNanos >= 0) {
            revocationsDueNanos = System.nanoTime() + POLL_NANOS;
            askedRevocations = hawser.adminAsync("revocations", "{}");
        } else if (answer != null && answer.isDone()) {
            askedRevocations = null;
            if (!answer.isCompletedExceptionally()) {
                revocations.value = Json.read(answer.join(), Revocations.class);
            }
        }
    }

    /** It waits for nothing, and so goes by the last answer that has come. */
    private @Nullable List<ConsumerEntry> changedConsumers() {
        List<ConsumerEntry> before = consumers;
        if (listing.isDone()) {
            consumers = listing.isCompletedExceptionally() ? before : listing.join();
            if (System.nanoTime() - listedAtNanos >= POLL_NANOS) {
                listedAtNanos = System.nanoTime();
                listing = own.listForBackup();
            }
        }
        return Objects.equals(consumers, before) ? null : consumers;
    }

    /** What fails or comes late is made up for with a later increment. */
    private Chronicle nextChronicle() {
        CompletableFuture<Chronicle> answer = asked;
        if (answer == null) {
            answer = hawser.adminAsync("chronicle", Json.write(Order.forTime(chronicledThrough)))
                    .handle((json, failure) -> failure == null ? Json.read(json, Chronicle.class) : Chronicle.NONE);
            Futures.await(answer.copy().completeOnTimeout(Chronicle.NONE, PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
        }
        if (!answer.isDone()) {
            asked = answer;
            return Chronicle.NONE;
        }
        asked = null;
        Chronicle part = Futures.await(answer);
        chronicledThrough = Math.max(chronicledThrough, part.through().time());
        return part;
    }
}
