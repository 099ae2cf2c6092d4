package dev.hawser.server.host.monitor;

import dev.hawser.replication.ReplicaStatus;
import dev.hawser.server.admin.ServerReport;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.placement.ShareSizes;
import dev.hawser.server.store.GroupReport;
import dev.hawser.server.store.history.HistoryReport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Shows a server's latest report as meters. They come and go with the server's replicas. */
final class ReportMeters {
    private static final double MICROS_PER_SECOND = 1e6;

    private final MeterRegistry registry;
    private final List<Meter> shown = new ArrayList<>();

    ReportMeters(MeterRegistry registry) {
        this.registry = registry;
    }

    /** Replaces the meters. Without a report there are none, which is better than old values that look new. */
    void show(@Nullable ServerReport report) {
        shown.forEach(registry::remove);
        shown.clear();

        if (report == null) {
            return;
        }
        gauge("hawser.disk.failed", Tags.empty(), report.diskFailure() == null ? 0 : 1);
        gauge("hawser.disk.hangs", Tags.empty(), report.diskHangs() ? 1 : 0);
        gauge(
                "hawser.heap.data.ratio",
                Tags.empty(),
                (double) report.heap().dataBytes() / report.heap().heapBytes());
        report.replicas().forEach(this::showReplica);
        if (!report.replicas().isEmpty()) {
            showHistory(report.history());
            List<ShareSizes.Size> sizes = report.shareSizes();
            showMost("hawser.top.share.bytes", sizes, ShareSizes.Size::bytes);
            showMost("hawser.top.share.growth.bytes", sizes, ShareSizes.Size::growthBytes);
        }
        if (report.gateway() != null) {
            showGateway(report.gateway());
            showActivity(Objects.requireNonNull(report.activity()));
        }
    }

    private void showReplica(ReplicaReport replica) {
        Tags group = Tags.of("group", Integer.toString(replica.group()));
        ReplicaStatus status = replica.status();
        gauge("hawser.group.leading", group, status.role() == ReplicaStatus.Role.LEADER ? 1 : 0);
        gauge("hawser.group.rejoining", group, status.role() == ReplicaStatus.Role.REJOINING ? 1 : 0);
        gauge("hawser.group.incomplete", group, status.incomplete() ? 1 : 0);
        gauge("hawser.group.term", group, status.term());
        gauge("hawser.group.applied.index", group, (double) status.appliedIndex());
        gauge("hawser.group.overdue.index", group, (double) replica.overdueIndex());
        GroupReport store = replica.store();
        if (store != null) {
            gauge("hawser.group.shares", group, store.shares());
            gauge("hawser.group.objects", group, (double) store.objects());
            gauge("hawser.group.in.doubt", group, store.undecided().size());
            count("hawser.group.commits", group, store.commits());
            count("hawser.group.denials", group, store.denials());
        }
    }

    private void showHistory(HistoryReport history) {
        gauge("hawser.history.bytes", Tags.empty(), (double) history.bytes());
        gauge("hawser.history.whole.seconds", Tags.empty(), history.wholeMicros() / MICROS_PER_SECOND);
        gauge("hawser.history.shortened", Tags.empty(), history.shortage() == null ? 0 : 1);
        for (HistoryReport.ConsumerLag consumer : history.consumers()) {
            Tags name = Tags.of("consumer", consumer.name());
            gauge("hawser.consumer.lag.seconds", name, consumer.lagMicros() / MICROS_PER_SECOND);
            gauge("hawser.consumer.retention.used.ratio", name, consumer.retentionUsed());
        }
    }

    private void showGateway(GatewayReport gateway) {
        Tags none = Tags.empty();
        long lagMicros =
                gateway.slowest().isEmpty() ? 0 : gateway.slowest().get(0).lagMicros();
        gauge("hawser.gateway.sessions", none, gateway.sessions());
        gauge("hawser.gateway.overloaded.sessions", none, gateway.overloadedSessions());
        gauge("hawser.gateway.shares", none, gateway.sharesHeld());
        gauge("hawser.gateway.tail.bytes", none, (double) gateway.tailBytes());
        gauge("hawser.gateway.commits.in.flight", none, gateway.commitsInFlight());
        gauge("hawser.gateway.turns.waiting", none, gateway.turns());
        gauge(
                "hawser.gateway.unreachable.groups",
                none,
                gateway.unreachableGroups().size());
        gauge("hawser.gateway.slowest.lag.seconds", none, lagMicros / MICROS_PER_SECOND);
        GatewayReport.Totals all = gateway.totals();
        count("hawser.gateway.attempts", Tags.of("outcome", "committed"), all.committed());
        count("hawser.gateway.attempts", Tags.of("outcome", "denied"), all.denied());
        count("hawser.gateway.attempts", Tags.of("outcome", "refused"), all.refused());
        count("hawser.gateway.turns.granted", none, all.turnsGranted());
        count("hawser.gateway.frames", none, all.frames());
        count("hawser.gateway.net.changes", none, all.netChanges());
        count("hawser.gateway.fresh.copies", none, all.freshCopies());
        count("hawser.gateway.sent.bytes", none, all.bytesSent());
        count("hawser.gateway.sessions.dropped", none, all.sessionsDropped());
    }

    /** Anybody may read the meters, so they name no identity, share or key. */
    private void showActivity(ActivityReport activity) {
        List<ActivityReport.Sender> senders = activity.senders().stream()
                .filter(sender -> sender.actor().identity() != null)
                .toList();
        showMost("hawser.top.sender.commits", senders, ActivityReport.Sender::commits);
        showMost("hawser.top.sender.bytes", senders, ActivityReport.Sender::bytes);
        showMost("hawser.top.key.losses", activity.keys(), ActivityReport.KeyUse::losses);
    }

    private <T> void showMost(String name, List<T> all, ToLongFunction<T> figure) {
        gauge(name, Tags.empty(), (double) all.stream().mapToLong(figure).max().orElse(0));
    }

    private void gauge(String name, Tags tags, double value) {
        shown.add(Gauge.builder(name, () -> value).tags(tags).register(registry));
    }

    private void count(String name, Tags tags, long total) {
        shown.add(FunctionCounter.builder(name, this, unused -> (double) total)
                .tags(tags)
                .register(registry));
    }
}
