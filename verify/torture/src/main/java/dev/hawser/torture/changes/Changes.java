package dev.hawser.torture.changes;

import dev.hawser.Hawser;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Zones;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.torture.faults.Nemesis;
import dev.hawser.torture.referee.Load;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Makes each change of docs/operations.md in turn: once with a round of faults in the middle of it, and once in peace.
 * After each, the cluster must settle with every group's replicas in different zones. In peace they never leave them.
 */
public final class Changes {
    private static final int MAX_GROUPS = 20;
    private static final int NEW_SHARES = 40;

    private final Fleet fleet;
    private final Nemesis nemesis;
    private final Desk desk;
    private final Diary diary;
    private final RandomGenerator random;
    private final List<Runnable> all = List.of(
            this::add, this::drain, this::replace, this::remove, this::grow, this::restartEach, this::sendStrangers);
    private int made;
    private boolean withFaults;

    public Changes(Fleet fleet, Zones zones, Nemesis nemesis, Hawser hawser, Load load, Diary diary) {
        this.fleet = fleet;
        this.nemesis = nemesis;
        this.desk = new Desk(hawser, zones, load.patience(), diary);
        this.diary = diary;
        this.random = new SplittableRandom(load.seed()).split();
        withFaults = random.nextBoolean();
    }

    /** Makes the next change. The cluster must be whole. */
    public void next() {
        // There is an odd number of changes, so each has faults every other time.
        withFaults = !withFaults;
        desk.watchZones(false);
        desk.demandSettled("the cluster has settled", status -> true);
        desk.watchZones(!withFaults);
        all.get(made++ % all.size()).run();
    }

    private void add() {
        if (fleet.nextSpare() == null) {
            return;
        }
        ServerProcess added = fleet.startSpare();
        announce("add", added);
        desk.demand("it has joined", status -> entryOf(added, status).isPresent());
        // Replicas move only to a server that has been up for a while.
        desk.demand(
                "replicas move to it",
                status -> entryOf(added, status).orElseThrow().replicas() > 0);
        disturb(nemesis::round);
        desk.demandSettled(
                "it holds and leads groups",
                status -> entryOf(added, status)
                        .filter(entry -> entry.replicas() > 0 && entry.leads() > 0)
                        .isPresent());
    }

    private void drain() {
        withZoneMate().ifPresent(server -> {
            announce("drain, and then take back", server);
            desk.order("drain", Order.forServer(server.id()));
            disturb(nemesis::round);
            desk.demandSettled(
                    "it holds nothing",
                    status -> entryOf(server, status).orElseThrow().replicas() == 0);
            desk.order("undrain", Order.forServer(server.id()));
            desk.demandSettled(
                    "it holds groups again",
                    status -> entryOf(server, status).orElseThrow().replicas() > 0);
        });
    }

    private void remove() {
        withZoneMate().ifPresent(server -> {
            announce("remove", server);
            desk.order("remove", Order.forServer(server.id()));
            disturb(nemesis::round);
            desk.demandSettled("it is gone", status -> entryOf(server, status).isEmpty());
            fleet.retire(server);
        });
    }

    private void replace() {
        ServerProcess spare = fleet.nextSpare();
        Optional<ServerProcess> victim = spare == null ? Optional.empty() : dispensable(fleet.zoneOf(spare));
        victim.ifPresent(dead -> {
            announce("kill and replace", dead);
            fleet.replace(dead);
            desk.order("remove", Order.forServer(dead.id()));
            // With one server gone for good, a group would wait for ever if another restarted: see docs/replication.md.
            disturb(nemesis::roundWithoutRestarts);
            desk.demandSettled("it is gone", status -> entryOf(dead, status).isEmpty());
        });
    }

    private void grow() {
        int groups = desk.groups() + 1;
        if (groups > MAX_GROUPS) {
            return;
        }
        diary.note("change: grow to %d groups".formatted(groups));
        desk.order("grow", Order.forGroups(groups));
        disturb(nemesis::round);
        desk.useNewShares(IntStream.range(0, NEW_SHARES)
                .mapToObj(share -> "grown-" + groups + "/" + share)
                .toList());
        desk.demandSettled(
                "the new group has shares and has committed",
                status -> status.groups().get(groups).objects() > 0);
    }

    private void restartEach() {
        diary.note("change: restart each server");
        Fleet.restartEach(fleet.servers(), (server, stoppedIn) -> {});
        disturb(nemesis::round);
        desk.demandSettled("the leads are back", status -> true);
    }

    private void sendStrangers() {
        ServerProcess server = fleet.any(random);
        announce("bring a client and a server of an old release to", server);
        try {
            for (String answer : List.of(Stranger.asClient(server.address()), Stranger.asServer(server.address()))) {
                if (!answer.contains("speaks protocol version")) {
                    diary.violation("an old release was not told why it is refused: " + answer);
                }
            }
        } catch (IOException failure) {
            diary.violation("an old release was not refused: " + failure);
        }
    }

    private void disturb(Runnable round) {
        if (withFaults) {
            round.run();
        }
    }

    private void announce(String verb, ServerProcess server) {
        diary.note("change: %s server %d, in zone '%s'".formatted(verb, server.id(), server.zone()));
    }

    /** Draws a server that its zone and the cluster can do without. */
    private Optional<ServerProcess> withZoneMate() {
        return dispensable(fleet.servers().stream()
                .filter(server ->
                        fleet.zoneOf(server).size() > 1 && fleet.servers().size() > nemesis.replicas())
                .toList());
    }

    /** The first server stays, so that spares and clients always know one that is in service. */
    private Optional<ServerProcess> dispensable(List<ServerProcess> servers) {
        List<ServerProcess> others =
                servers.stream().filter(server -> server.id() != 1).toList();
        return others.isEmpty() ? Optional.empty() : Optional.of(others.get(random.nextInt(others.size())));
    }

    private static Optional<ServerStatus> entryOf(ServerProcess server, ClusterStatus status) {
        return status.servers().stream()
                .filter(entry -> entry.id() == server.id())
                .findAny();
    }
}
