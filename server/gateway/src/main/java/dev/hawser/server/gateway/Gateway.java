package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.access.AccessLog;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.gateway.affinity.GatewayLoad;
import dev.hawser.server.gateway.affinity.Loads;
import dev.hawser.server.gateway.frames.OldCopies;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lookup.LookupRoom;
import dev.hawser.server.gateway.sessions.Lane;
import dev.hawser.server.gateway.sessions.Rates;
import dev.hawser.server.gateway.sessions.Reception;
import dev.hawser.server.gateway.turns.SeniorReaders;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Paths;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Serves processes: one hub that follows groups, and one lane of sessions on each of some loops. */
public final class Gateway {
    private final Loop hubLoop;
    private final Hub hub;
    private final Reception reception;
    private final Loads loads;
    private final List<Lane> lanes = new ArrayList<>();

    /** Makes a gateway that does nothing until it is started. The hub's loop may also be a lane's. The loop for copies loads and folds the shares' bases. */
    public Gateway(
            GatewaySettings settings,
            ClusterClock clock,
            Paths paths,
            Catalog catalog,
            Authenticator authenticator,
            Heap heap,
            Meters meters,
            Loop hubLoop,
            Loop copiesLoop,
            List<Loop> laneLoops) {
        this.hubLoop = hubLoop;
        this.loads = new Loads(paths.self(), settings.affinity(), hubLoop::nowMicros, paths.silence());
        this.hub = new Hub(
                settings,
                hubLoop,
                copiesLoop,
                clock,
                paths,
                catalog,
                heap,
                !authenticator.equals(Authenticator.ALLOW_ALL));
        this.reception = new Reception(settings.maxSessions(), hub, catalog);
        var openShares = heap.newOpenSharesBudget();
        var shared = new Lane.Shared(
                settings,
                clock,
                paths,
                catalog,
                authenticator,
                meters,
                new AccessLog(LoggerFactory.getLogger(AccessLog.class), meters, hubLoop::nowMicros),
                hub,
                reception,
                heap.newWorkBudget(),
                new OldCopies(
                        () -> roomForOldCopies(settings, heap, openShares), heap.work(), leastForOldCopies(settings)),
                heap,
                heap.newWorkBudget(),
                heap.newWorkBudget(),
                new LookupRoom(heap::roomForWork, heap.work()),
                openShares,
                new SeniorReaders(),
                new AtomicLong(),
                new Rates(catalog),
                loads);
        for (Loop loop : laneLoops) {
            lanes.add(new Lane(lanes.size(), loop, shared));
        }
    }

    /** Starts the hub and the lanes, each on its loop. Any thread may call it. */
    public void start() {
        hubLoop.execute(hub::start);
        lanes.forEach(lane -> lane.loop().execute(lane::start));
    }

    /**
     * Ends all sessions and drops all copies, as they may be of a history that the cluster has lost. The processes come back with their
     * bookmarks, and those that have seen nothing of the loss carry on. Any thread may call it.
     */
    public void startAfresh() {
        reception.pause();
        CompletableFuture<?>[] emptied = lanes.stream()
                .map(lane -> CompletableFuture.runAsync(lane::dismissAll, lane.loop()))
                .toArray(CompletableFuture<?>[]::new);
        // The lanes' last requests to the hub are ahead of this on its loop.
        CompletableFuture.allOf(emptied)
                .thenRun(() -> hubLoop.execute(() -> {
                    hub.forgetAll();
                    reception.resume();
                }));
    }

    /** Starts a session on a new link. It is called on the lane's loop, which the link belongs to. */
    public Link.Listener accept(int lane, Link link) {
        return lanes.get(lane).accept(link);
    }

    /** Tells whether new sessions are welcome. Any thread may call it. */
    public boolean isReady() {
        return reception.whyClosed() == null;
    }

    /** Tells whether it refuses commits, as too few stores answer its time rounds. Any thread may ask. */
    public boolean lacksMajority() {
        return lanes.stream().anyMatch(Lane::lacksMajority);
    }

    /** Returns about how much of the heap its copies for applications take. Those for a backup pass, and must not stop the cluster's growth. Any thread may call it. */
    public long dataBytes() {
        return hub.applicationsBytes();
    }

    /** Returns the load of the processes that have their main session here. Any thread may call it. */
    public int load() {
        return loads.ownLoad();
    }

    /** Tells whether it sends its processes away, as it gets far less of the time than other gateways. Any thread may call it. */
    public boolean isSlow() {
        return loads.isSlow();
    }

    /** Takes the latest news of all the cluster's gateways, by server, to refer processes by. Any thread may call it. */
    public void hear(List<GatewayLoad> gateways) {
        loads.hear(gateways);
    }

    /** Lets commits in flight finish, and sends every process elsewhere. Any thread may call it. */
    public CompletableFuture<Void> drain() {
        reception.startDraining();
        return CompletableFuture.allOf(lanes.stream().map(Lane::drained).toArray(CompletableFuture<?>[]::new));
    }

    /** Gathers a report from the hub and the lanes, and completes on one of their loops. Any thread may call it. */
    public CompletableFuture<GatewayReport> report() {
        CompletableFuture<GatewayReport> report = CompletableFuture.supplyAsync(this::reportOnHub, hubLoop);
        for (Lane lane : lanes) {
            report = report.thenApplyAsync(soFar -> soFar.plus(lane.report()), lane.loop());
        }
        return report;
    }

    /** Gathers the ids of the shares of some sessions, and completes on a lane's loop. Any thread may call it. */
    public CompletableFuture<List<List<Integer>>> sampleOpenedTogether() {
        return gather(Lane::sampleOpenedTogether);
    }

    /** Gathers the slices of each lane's last minute, and completes on a lane's loop. Any thread may call it. */
    public CompletableFuture<List<ActivityReport>> activity() {
        return gather(Lane::activity);
    }

    private <T> CompletableFuture<List<T>> gather(Function<Lane, List<T>> question) {
        CompletableFuture<List<T>> all = CompletableFuture.completedFuture(List.of());
        for (Lane lane : lanes) {
            all = all.thenApplyAsync(
                    soFar -> Stream.concat(soFar.stream(), question.apply(lane).stream())
                            .toList(),
                    lane.loop());
        }
        return all;
    }

    /** Old copies get what the present ones leave, but some room however full the heap is. */
    private long roomForOldCopies(GatewaySettings settings, Heap heap, MemoryBudget openShares) {
        long mostBytes = settings.oldCopiesBytes();
        return Math.max(
                leastForOldCopies(settings),
                Math.min(mostBytes, heap.roomWithOldCopies() - hub.baseBytes() - openShares.takenBytes()));
    }

    private static long leastForOldCopies(GatewaySettings settings) {
        return settings.oldCopiesBytes() / 4;
    }

    private GatewayReport reportOnHub() {
        Hub.Holdings holdings = hub.holdings();
        List<Integer> unreachable = holdings.groupsInUse().stream()
                .filter(GroupProgress::isUnreachable)
                .map(GroupProgress::group)
                .toList();
        return new GatewayReport(
                0,
                0,
                holdings.shares(),
                holdings.tailBytes(),
                0,
                0,
                new Counts().totals(),
                List.of(),
                unreachable,
                List.of());
    }
}
