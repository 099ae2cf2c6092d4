package dev.hawser.cli.admin;

import dev.hawser.Hawser;
import dev.hawser.UnavailableException;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.admin.Top;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A connection over which an operator's commands go. */
public final class Operator implements AutoCloseable {
    private static final Duration FIRST_TRY = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(500);

    private final Hawser hawser;

    /** A status from an older directory, as another gateway may have, does not know of the last order. */
    private long orderedAtVersion;

    Operator(ConnectOptions cluster) {
        hawser = connect(cluster);
    }

    public Operator(Hawser hawser) {
        this.hawser = hawser;
    }

    /** Waits for servers that are still starting. */
    Operator(ConnectOptions cluster, Duration patience, Consumer<String> progress) {
        hawser = persist(() -> connect(cluster), System.nanoTime() + patience.toNanos(), progress);
    }

    /** Tries again until the deadline while the cluster cannot be asked, as whoever waits expects it to be unwell. */
    private static <T> T persist(Supplier<T> question, long deadlineNanos, Consumer<String> progress) {
        while (true) {
            try {
                return question.get();
            } catch (UnavailableException unanswered) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw unanswered;
                }
                progress.accept(unanswered.getMessage());
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    /** A gateway that is in touch with the cluster knows best. Only if there is none will any other do. */
    private static Hawser connect(ConnectOptions cluster) {
        try {
            return cluster.builder().connectTimeout(FIRST_TRY).connect();
        } catch (UnavailableException noneInTouch) {
            return cluster.builder().asOperator().connect();
        }
    }

    ClusterStatus status() {
        return Json.read(hawser.admin("status", "{}"), ClusterStatus.class);
    }

    Top top() {
        return Json.read(hawser.admin("top", "{}"), Top.class);
    }

    ShareListing shares(String prefix) {
        return ShareListing.fetch(prefix, arguments -> hawser.admin("shares", arguments));
    }

    List<Colocations.Item> colocations() {
        return Json.read(hawser.admin("colocations", "{}"), Colocations.Listing.class)
                .colocations();
    }

    Quotas quotas() {
        return Json.read(hawser.admin("quotas", "{}"), Quotas.class);
    }

    Revocations revocations() {
        return Json.read(hawser.admin("revocations", "{}"), Revocations.class);
    }

    RevokeOrder.Done revoke(RevokeOrder order) {
        return Json.read(hawser.admin("revoke", Json.write(order)), RevokeOrder.Done.class);
    }

    /** Gives an order, and returns the cluster's answer. */
    public String order(String command, Record order) {
        Order.Done done = Json.read(hawser.admin(command, Json.write(order)), Order.Done.class);
        orderedAtVersion = done.directoryVersion();
        return done.message();
    }

    /** Waits until the status is as wanted, and tells of each change in the progress meanwhile. */
    public ClusterStatus await(Predicate<ClusterStatus> wanted, Duration patience, Consumer<String> progress) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        String told = "";
        while (true) {
            ClusterStatus status = persist(this::status, deadlineNanos, progress);
            if (status.directoryVersion() >= orderedAtVersion && wanted.test(status)) {
                return status;
            }
            String doing = StatusText.progress(status);
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("Gave up waiting, though the cluster carries on: " + doing);
            }
            if (!doing.equals(told)) {
                progress.accept(doing);
                told = doing;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    @Override
    public void close() {
        hawser.close();
    }
}
