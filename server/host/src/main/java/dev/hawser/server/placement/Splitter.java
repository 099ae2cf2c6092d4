package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.ShareUse;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Splits a group that this server leads, once its thread has long been near the limit, or its stores' heaps are filling. Several groups cost
 * every commit and handoff a great deal, so it also takes a store that leads no shares, and a {@link Boundary} that brings real relief.
 *
 * <p>The directory keeps a split that has begun, and its leader sees that through. This runs on the control loop.
 */
public final class Splitter {
    private static final int LOOK_TICKS = 10;

    /** A calm look takes back so many busy ones, so bursts do not add up. */
    private static final int CALM_WEIGHT = 3;

    /** Data does not come and go as load does, and new data is refused once a heap is full. So such a look counts for this many. */
    private static final int FILLING_WEIGHT = 4;

    /** A store of both groups holds twice only the shares that are moving, and as many that the source has yet to free. */
    private static final int SHARES_HELD_TWICE = 16;

    /** What is known of a group since this server began to lead it. */
    private static final class Watch {
        final Strain strain = new Strain();
        final Deque<List<ShareUse>> samples = new ArrayDeque<>();
        long strainedMicros;
        String lastObstacle = "";
    }

    /** Why a group should split: for its load, or else for the heaps of these stores. */
    private record Need(int group, Watch watch, boolean isBusy, List<Integer> filling, String reason) {}

    private final Control control;
    private final Courier courier;
    private final Loop slowLoop;
    private final LocalReplicas replicas;
    private final Consumer<String> notes;
    private final long patienceMicros;
    private final Map<Integer, Watch> watches = new TreeMap<>();
    private final SingleFlight continuing = new SingleFlight();
    private final Map<Integer, ToServer.Opened> openedByGateway = new TreeMap<>();
    private long ticks;

    /** Makes one that leaves the search for a boundary to the slow loop, and notes for operators why a strained group does not split. */
    public Splitter(
            Control control,
            Courier courier,
            Loop slowLoop,
            LocalReplicas replicas,
            Consumer<String> notes,
            long patienceMicros) {
        this.control = control;
        this.courier = courier;
        this.slowLoop = slowLoop;
        this.replicas = replicas;
        this.notes = notes;
        this.patienceMicros = patienceMicros;
    }

    public void tick() {
        Directory directory = control.copy().latest();
        if (directory == null) {
            return;
        }
        if (replicas.leadsDirectory() && Command.ContinueSplit.isDue(directory)) {
            continuing.run(answer -> control.client().submit(new Command.ContinueSplit(), answer));
        }
        if (++ticks % LOOK_TICKS == 0 && patienceMicros > 0) {
            Map<Integer, LocalReplica> leaders = replicas.leadersOfData();
            watches.keySet().retainAll(leaders.keySet());
            leaders.forEach((group, replica) -> look(directory, group, replica));
            askWhatIsOpened(directory);
        }
    }

    public void onOpened(int gateway, ToServer.Opened opened) {
        openedByGateway.put(gateway, opened);
    }

    /** Commits do not show what processes only read, so the gateways are asked once a search is near. */
    private void askWhatIsOpened(Directory directory) {
        if (watches.values().stream().allMatch(watch -> 2 * watch.strainedMicros < patienceMicros)) {
            openedByGateway.clear();
        } else if (directory.releases().version() >= ToServer.AskOpened.FIRST_VERSION) {
            directory.layout().members().stream()
                    .filter(server -> server.member().gateway())
                    .forEach(server -> courier.send(Mailbox.ofServer(server.id()), new ToServer.AskOpened()));
        }
    }

    private void look(Directory directory, int group, LocalReplica replica) {
        Watch watch = watches.computeIfAbsent(group, unused -> new Watch());
        boolean isBusy = watch.strain.isBusyUntil(replica.reading());
        List<Integer> filling = new Rooms(directory.layout(), control.paths()).filledBy(group);
        long lookMicros = control.paths().silence().microsOf(LOOK_TICKS);
        // Moves are a load themselves, and hold their shares twice.
        boolean isChanging = directory.shares().moving().stream()
                .anyMatch(share -> share.group() == group || share.movingTo() == group);
        if (isChanging || (!isBusy && filling.isEmpty())) {
            watch.strainedMicros = Math.max(0, watch.strainedMicros - CALM_WEIGHT * lookMicros);
        } else {
            watch.strainedMicros += (isBusy ? 1 : FILLING_WEIGHT) * lookMicros;
            replica.ask(GroupService::takeSample, control.loop(), watch.samples::add);
        }
        while (watch.samples.size() * lookMicros > watch.strainedMicros) {
            watch.samples.remove();
        }
        if (watch.strainedMicros >= patienceMicros && watch.samples.size() > 2) {
            String reason = isBusy
                    ? String.format(
                            Locale.ROOT,
                            "its leader's thread was over %d%% busy for %d s, at %,d commits a second",
                            Strain.BUSY_PERCENT,
                            watch.samples.size() * lookMicros / Micros.ofSeconds(1),
                            watch.strain.commitsPerSecond())
                    : "data took over %d%% of the heaps of servers %s".formatted(Heap.WARN_PERCENT, filling);
            search(directory, replica, new Need(group, watch, isBusy, filling, reason));
            watch.strainedMicros = 0;
        }
    }

    private void search(Directory directory, LocalReplica replica, Need need) {
        List<List<ShareUse>> samples = List.copyOf(need.watch.samples);
        List<List<Integer>> opened = openedByGateway.values().stream()
                .flatMap(answer -> answer.sessions().stream())
                .toList();
        replica.ask(GroupService::bytesByShare, slowLoop, bytes -> {
            Optional<Boundary> boundary = new SplitUnits(directory, need.group)
                    .findBoundary(samples.stream().flatMap(List::stream).toList(), opened, need.isBusy ? null : bytes);
            // An old copy could lack an operator's merge, and even a refused growth turns time rounds on for some
            // seconds.
            control.loop()
                    .execute(() -> control.client()
                            .refresh(Answer.of(
                                    fresh -> order(fresh, need, boundary, bytes),
                                    problem -> decline(need, problem.text()))));
        });
    }

    private void order(Directory directory, Need need, Optional<Boundary> found, Map<Integer, Long> bytes) {
        try {
            long time = control.client().clusterTime();
            Command.BeginSplit.admit(directory, time);
            Refusal.unless(
                    found.isPresent(),
                    "no boundary would relieve it: too much is in one share, or in shares that commit together, are colocated or have a unique index");
            Boundary boundary = found.orElseThrow();
            GroupEntry target = target(directory);
            List<Long> leavingBytes = boundary.leavers().stream()
                    .map(id -> bytes.getOrDefault(id, 0L))
                    .sorted(Comparator.reverseOrder())
                    .toList();
            requireRoom(directory, need, target, leavingBytes);
            int groups = directory.layout().groupCount()
                    + (target.number() > directory.layout().highestGroup() ? 1 : 0);
            String reason = String.format(
                    Locale.ROOT,
                    "%s, and %.1f%% of its load crossed the boundary",
                    need.reason,
                    100 * boundary.crossing());
            var split = new Command.BeginSplit(
                    groups, need.group, target.number(), IdRanges.of(boundary.leavers()), reason, time);
            control.client()
                    .order(
                            Orders.PLANNER,
                            split,
                            Answer.of(
                                    begun -> notes.accept(
                                            "Splitting group %d, because %s".formatted(need.group, reason)),
                                    problem -> decline(need, problem.text())));
        } catch (Refusal refusal) {
            decline(need, refusal.problem().text());
        }
    }

    /** Returns a group without shares, which may have yet to be added. */
    private static GroupEntry target(Directory directory) {
        Layout layout = directory.layout();
        Set<Integer> inUse = directory.shares().stream().map(ShareEntry::group).collect(Collectors.toSet());
        Set<Integer> leaders = inUse.stream()
                .map(group -> layout.group(group).preferredLeader())
                .collect(Collectors.toSet());
        GroupEntry target = layout.dataGroups().stream()
                .map(layout::group)
                .filter(group -> !leaders.contains(group.preferredLeader()))
                .findFirst()
                .orElseGet(layout::nextGroup);
        Refusal.unless(!leaders.contains(target.preferredLeader()), "every store leads a group already; add stores");
        return target;
    }

    private void requireRoom(Directory directory, Need need, GroupEntry target, List<Long> leavingBytes) {
        Paths paths = control.paths();
        Layout layout = directory.layout();
        List<Integer> away = layout.activeStores().stream()
                .filter(store -> !paths.liveness().isSteady(store))
                .toList();
        Refusal.unless(away.isEmpty(), "servers %s are down, or have only just started", away);
        Refusal.unless(
                layout.dataGroups().stream()
                        .allMatch(group -> paths.leaders().group(group).isCommitting()),
                "a group has no leader that can commit");
        int leader = target.preferredLeader();
        Refusal.unless(
                !paths.liveness().isFarBusier(leader) && !control.slowLeaders().isSlow(leader),
                "server %d, which would lead the other half, is slow",
                leader);
        Refusal.unless(
                !paths.liveness().fullestHeap(Heap.Level.ROOMY).isAtLeast(Heap.Level.OVERFULL),
                "no share can move while a heap is overfull; raise 'memory', or delete data");
        var rooms = new Rooms(layout, paths);
        List<Integer> cramped = target.wanted().stream()
                .filter(store -> need.filling.contains(store)
                        || !rooms.takes(
                                store,
                                addedBytes(
                                        leavingBytes,
                                        layout.group(need.group).wanted().contains(store))))
                .toList();
        Refusal.unless(
                cramped.isEmpty(),
                "servers %s have no room for the other half; add stores, or raise 'memory'",
                cramped);
    }

    /** Takes the shares' sizes, the largest first. */
    private static long addedBytes(List<Long> leavingBytes, boolean holdsSource) {
        return leavingBytes.stream()
                .limit(holdsSource ? SHARES_HELD_TWICE : leavingBytes.size())
                .mapToLong(Long::longValue)
                .sum();
    }

    private void decline(Need need, String obstacle) {
        if (!obstacle.equals(need.watch.lastObstacle)) {
            need.watch.lastObstacle = obstacle;
            notes.accept("Not splitting group %d, though %s, because %s".formatted(need.group, need.reason, obstacle));
        }
    }
}
