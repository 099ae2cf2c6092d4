package dev.hawser.cli.admin;

import dev.hawser.Conflict;
import dev.hawser.cli.common.Cells;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ReplicaState;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.HistoryStatus;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.gateway.GatewayReport;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Words a cluster's status for people. */
final class StatusText {
    private static final long NOTICEABLE_LAG_MICROS = 1_000_000;

    private StatusText() {}

    static String of(ClusterStatus status) {
        var text = new StringBuilder("Cluster %s: %d servers, %d groups of %d replicas, %,d shares. %s%n"
                .formatted(
                        status.cluster(),
                        status.servers().size(),
                        status.groups().size() - 1,
                        status.replicas(),
                        status.shares(),
                        !status.problems().isEmpty()
                                ? "It needs attention:"
                                : status.allInPlace() ? "All is well." : "It is working; " + progress(status)));
        status.problems()
                .forEach(
                        problem -> text.append("  - ").append(Cells.of(problem)).append(".\n"));
        if (status.merge() != null && !status.problems().isEmpty()) {
            text.append("Meanwhile ").append(describe(status.merge())).append("\n");
        }
        if (!status.awaitingUpgrade().isEmpty()) {
            text.append("It keeps to version %d until servers %s have been upgraded too.%n"
                    .formatted(status.version(), status.awaitingUpgrade()));
        }
        if (!status.keepers().isEmpty()) {
            text.append("Commits need a majority of the time keepers, which are the servers %s.%n"
                    .formatted(status.keepers()));
        }
        return text.toString()
                + servers(status)
                + groups(status)
                + splits(status)
                + movingShares(status)
                + steps(status)
                + inDoubt(status)
                + hottest(status)
                + (status.hottest().isEmpty() ? "" : Conflict.ADVICE + " 'hawser top' names the winners.\n")
                + slowHolders(status)
                + slowest(status)
                + history(status.history());
    }

    /** Says what the cluster is busy with, or waiting for. */
    static String progress(ClusterStatus status) {
        List<Integer> moving = status.groups().stream()
                .filter(GroupStatus::moving)
                .map(GroupStatus::group)
                .toList();
        if (status.problems().isEmpty() && status.merge() != null) {
            return describe(status.merge());
        }
        if (status.problems().isEmpty()
                && !status.splits().isEmpty()
                && status.splits().get(0).sharesLeft() > 0) {
            return "group " + status.splits().get(0).from() + " is being split.";
        }
        if (status.problems().isEmpty() && !status.movingShares().isEmpty()) {
            return "shares "
                    + status.movingShares().stream()
                            .map(ClusterStatus.MovingShare::share)
                            .toList() + " are moving.";
        }
        String awaited = status.awaited().isEmpty()
                ? "replicas and leaders are finding their places"
                : Cells.of(status.awaited().get(0));
        String doing = moving.isEmpty() ? awaited + "." : "replicas of groups " + moving + " are moving.";
        return status.problems().isEmpty() || !moving.isEmpty()
                ? doing
                : Cells.of(status.problems().get(0)) + ".";
    }

    private static String describe(ClusterStatus.Merge merge) {
        return merge.shares() > 0
                ? "the merge has yet to move %,d shares to group 1.".formatted(merge.shares())
                : "the merge has yet to retire groups " + merge.groups() + ".";
    }

    private static Table servers(ClusterStatus status) {
        var table = new Table(
                "SERVER",
                "ADDRESS",
                "ROLES",
                "ZONE",
                "STATE",
                "REPLICAS",
                "LEADS",
                "SESSIONS",
                "CPU",
                "LIVE HEAP",
                "DATA");
        for (ServerStatus server : status.servers()) {
            String health = !server.up() ? "DOWN" : server.ready() ? "ready" : "not ready";
            GatewayReport gateway = server.gateway();
            table.add(
                    server.id(),
                    server.address(),
                    String.join(",", server.roles()),
                    server.zone().isEmpty() ? "-" : server.zone(),
                    server.standing() == ServerEntry.Standing.ACTIVE ? health : health + ", " + word(server.standing()),
                    server.replicas(),
                    server.leads(),
                    gateway == null ? "-" : gateway.sessions(),
                    server.up() ? seconds(server.cpuMicros()) : "-",
                    server.up() ? (server.liveHeapBytes() >> 20) + " MB" : "-",
                    server.up() ? 100 * server.dataBytes() / server.heapBytes() + "%" : "-");
        }
        return table;
    }

    private static Table groups(ClusterStatus status) {
        var table = new Table("GROUP", "LEADER", "SHARES", "OBJECTS", "COMMITS", "DENIALS", "OTHER REPLICAS (LAG)", "");
        for (GroupStatus group : status.groups()) {
            boolean counted = group.group() != Directory.GROUP && group.leader() != 0;
            String others = group.replicas().stream()
                    .filter(replica -> replica.server() != group.leader())
                    .map(StatusText::describe)
                    .collect(Collectors.joining(", "));
            table.add(
                    group.group() == Directory.GROUP ? "0 (directory)" : group.group(),
                    group.leader() == 0 ? "NONE" : group.leader(),
                    group.group() == Directory.GROUP ? "-" : group.shares(),
                    counted ? group.objects() : "-",
                    counted ? group.commits() : "-",
                    counted ? group.denials() : "-",
                    others.isEmpty() ? "-" : others,
                    remark(group));
        }
        return table;
    }

    private static String describe(ReplicaState replica) {
        return switch (replica.role()) {
            case FOLLOWER -> replica.server() + " (" + replica.lag() + ")";
            case DOWN, STOPPED -> replica.server() + " " + replica.role();
            default -> replica.server() + " " + word(replica.role()) + " (" + replica.lag() + ")";
        };
    }

    private static String remark(GroupStatus group) {
        List<String> named = group.unavailableShares();
        if (!named.isEmpty()) {
            return "unavailable: " + String.join(", ", named) + (group.shares() > named.size() ? ", ..." : "");
        }
        return group.moving() ? "moving to " + group.wanted() : "";
    }

    private static Table movingShares(ClusterStatus status) {
        var table = new Table("MOVING SHARE", "FROM GROUP", "TO GROUP");
        status.movingShares()
                .forEach(move -> table.add(
                        move.share(), move.from(), move.to() + (move.callingOff() ? " (being called off)" : "")));
        return table;
    }

    private static Table splits(ClusterStatus status) {
        var table = new Table("SPLIT GROUP", "INTO", "SHARES", "LEFT TO MOVE", "BECAUSE");
        status.splits()
                .forEach(split ->
                        table.add(split.from(), split.to(), split.shares(), split.sharesLeft(), split.reason()));
        return table;
    }

    private static Table steps(ClusterStatus status) {
        var table = new Table("AGO", "STEP OF PLACEMENT");
        status.steps().forEach(step -> table.add(seconds(step.ageMicros()), step.description()));
        return table;
    }

    private static Table inDoubt(ClusterStatus status) {
        var table = new Table("COMMIT IN DOUBT", "HELD BY GROUP", "AMONG GROUPS", "FOR");
        status.inDoubt()
                .forEach(commit ->
                        table.add(commit.id(), commit.heldBy(), commit.groups(), seconds(commit.ageMicros())));
        return table;
    }

    private static Table hottest(ClusterStatus status) {
        var table = new Table("HOTTEST OBJECT", "SHARE", "RECENT LOSSES", "A LOSER'S LABEL");
        status.hottest()
                .forEach(hot -> table.add(CollectionKey.describe(hot.key()), hot.share(), hot.losses(), hot.label()));
        return table;
    }

    private static Table slowHolders(ClusterStatus status) {
        var table = new Table("SLOW HOLDER", "GATEWAY", "OBJECT", "SHARE", "HELD FOR");
        for (ClusterStatus.SlowHolder holder : status.slowHolders()) {
            table.add(
                    holder.label().isEmpty() ? "(no label)" : holder.label(),
                    holder.gateway(),
                    CollectionKey.describe(holder.key()),
                    holder.share(),
                    holder.heldMicros() / 1_000 + " ms");
        }
        return table;
    }

    private static Table slowest(ClusterStatus status) {
        var table = new Table("SLOWEST SUBSCRIBER", "GATEWAY", "SESSION", "SHARES", "BEHIND BY", "");
        for (ClusterStatus.SlowSubscriber slow : status.slowest()) {
            GatewayReport.Subscriber subscriber = slow.subscriber();
            if (subscriber.shares() > 0
                    && (subscriber.congested() || subscriber.lagMicros() >= NOTICEABLE_LAG_MICROS)) {
                table.add(
                        subscriber.identity(),
                        slow.gateway(),
                        subscriber.session(),
                        subscriber.shares(),
                        subscriber.lagMicros() / 1_000 + " ms",
                        subscriber.congested() ? "congested" : "");
            }
        }
        return table;
    }

    private static String history(HistoryStatus history) {
        var stores = new Table("HISTORY ON SERVER", "SIZE", "WHOLE FOR", "");
        history.stores()
                .forEach(store -> stores.add(
                        store.server(),
                        (store.bytes() >> 20) + " MB",
                        seconds(store.wholeMicros()),
                        store.fetching() ? "fetching more" : ""));
        var consumers = new Table("CONSUMER", "PATTERN", "BEHIND BY", "OF THE RETENTION");
        history.consumers()
                .forEach(lag -> consumers.add(
                        lag.name(), lag.pattern(), seconds(lag.lagMicros()), (int) (100 * lag.retentionUsed()) + "%"));
        return stores.toString() + consumers;
    }

    private static String seconds(long micros) {
        return String.format(Locale.ROOT, "%.1f s", micros / 1e6);
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
