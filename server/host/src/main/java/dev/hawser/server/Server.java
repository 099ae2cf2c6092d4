package dev.hawser.server;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.Replication;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Admin;
import dev.hawser.server.admin.AwaitedWitnesses;
import dev.hawser.server.admin.ServerReport;
import dev.hawser.server.admin.Survey;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.PastForces;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.directory.copy.DirectoryCopy;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.directory.copy.Heartbeats;
import dev.hawser.server.directory.group.AbandonedImports;
import dev.hawser.server.directory.group.Deletions;
import dev.hawser.server.directory.group.DirectoryClient;
import dev.hawser.server.gateway.Gateway;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ReplicasMesh;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import dev.hawser.server.placement.Gatherer;
import dev.hawser.server.placement.KeepingUp;
import dev.hawser.server.placement.LocalReplicas;
import dev.hawser.server.placement.Merger;
import dev.hawser.server.placement.Placer;
import dev.hawser.server.placement.ReplicaLimit;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.placement.RoundTrips;
import dev.hawser.server.placement.ShareSizes;
import dev.hawser.server.placement.SlowLeaders;
import dev.hawser.server.placement.Splitter;
import dev.hawser.server.placement.StallMeter;
import dev.hawser.server.placement.Strays;
import dev.hawser.server.shadow.Shadow;
import dev.hawser.server.store.Understudy;
import dev.hawser.server.store.history.HistoryReport;
import dev.hawser.server.store.history.HistoryService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server, put together from its parts. Real processes and the simulation run this same class.
 *
 * <p>Its loops are:
 *
 * <ul>
 *   <li>{@code control}: heartbeats, the copy of the directory, group 0's replica, placement and operators' commands;
 *   <li>{@code store-N}: the other groups' replicas, with {@code disk-log} and {@code disk-checkpoints} behind them;
 *   <li>{@code disk-history}: the history's files, and {@code history} its messages;
 *   <li>{@code hub} and {@code lane-N}: the gateway, with {@code copies} behind them;
 *   <li>{@code disk-chores}: saving the directory, the clock and what the witnesses know;
 *   <li>{@code shadow}: a follower's practice at leading;
 *   <li>{@code stalls}: finding out whether the server gets its processor time;
 *   <li>{@code chores}: whatever else is slow and rare. It never touches the disk, so operators are answered while that hangs.
 * </ul>
 */
public final class Server {
    /** The name of the loop that writes the log, and sends the acknowledgements that wait for it. */
    public static final String LOG_LOOP = "disk-log";

    /** The name of the loop for slow work that needs neither the disk nor the network. */
    public static final String CHORES_LOOP = "chores";

    /** The name of the loop that loads and folds a gateway's copies of shares. */
    public static final String COPIES_LOOP = "copies";

    /** How the names of the loops that change the objects begin. */
    public static final String OBJECTS_LOOPS = "objects-";

    /** The name of the loop that only measures how late it is woken. */
    public static final String STALLS_LOOP = "stalls";

    /** A large history takes longer to fetch, and a server is of use without it. The status tells of the rest. */
    private static final int HISTORY_PATIENCE_TICKS = 150;

    /** A store that stands still for so much of the time may be at its quota of processor time, which a shadow would use up. */
    private static final int SHADOW_STALLED_PERCENT = 25;

    /** A report names so many of the senders and keys that lead in each count. */
    private static final int REPORTED_LEADERS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    private final World world;
    private final Loop loop;
    private final Control control;
    private final ClusterClock clock;
    private final Timekeeper timekeeper;
    private final StoreChanges storeChanges;
    private final Courier courier;
    private final Paths paths;
    private final Heartbeats heartbeats;
    private final Membership membership;
    private final Survey survey;
    private final Witnesses witnesses;
    private final HeldRevocations revocations;
    private final KeyExchange keyExchange;
    private final Deletions deletions;
    private final AbandonedImports abandonedImports;
    private final StallMeter stalls;
    private final RoundTrips roundTrips;
    private final Placer placer;
    private final Merger merger;
    private final Gatherer gatherer;
    private final Strays strays;
    private final @Nullable Splitter splitter;
    private final @Nullable ShareSizes shareSizes;
    private final Loop chores;
    private final KeepingUp keepingUp;
    private final ServerCatalog catalog;
    private final List<Loop> lanes;
    private final @Nullable ReplicaHost host;
    private final @Nullable LocalReplicas replicas;
    private final @Nullable HistoryService history;
    private final @Nullable Gateway gateway;
    private final @Nullable Shadow shadow;
    private final Shutdown shutdown;
    private final Heap heap;
    private final HeapWatch heapWatch;
    private final ReplicaLimit replicaLimit;
    private final DiskWatch diskWatch = new DiskWatch();
    private final List<Timer> timers = new ArrayList<>();

    private volatile @Nullable String logFailure;
    private volatile boolean ready;
    private volatile boolean holdsUpItsGroups;
    private volatile boolean lacksTime;
    private boolean hasFetchedHistory;
    private int ticksWithoutHistory;

    private Server(ServerSettings settings, World world, Authenticator authenticator, List<Integer> soleGroups)
            throws IOException {
        settings.requireInOrder();
        this.world = world;
        Member self = settings.self();
        heap = new Heap(
                settings.heapBytes(), self.gateway(), settings.replication().heapBytesPerReplica());
        replicaLimit = new ReplicaLimit(
                self.id(), settings.heapBytes(), settings.replication().heapBytesPerReplica());
        loop = world.loop("control");
        Loop diskChores = diskWatch.watch(world.loop("disk-chores"));
        chores = world.loop(CHORES_LOOP);
        clock = new ClusterClock(loop::nowMicros);
        var clockFile = new ClockFile(world.disk(), diskChores);
        long savedTime = clockFile.load();
        clock.observe(savedTime);
        paths = new Paths(world.mesh(), loop::nowMicros, settings.silence(), world.sizes());
        courier = new Courier(paths, loop, clock);
        heapWatch = new HeapWatch(self.id(), heap, paths.liveness());

        var copy = new DirectoryCopy(self.id(), loop, diskChores, DirectoryFile.labellingFor(self.id(), world.disk()));
        control = new Control(
                self.id(),
                loop,
                copy,
                new DirectoryClient(loop, courier, clock, copy, settings.silence()),
                paths,
                new SlowLeaders(loop::nowMicros, paths),
                world::threadMicros);
        heartbeats = new Heartbeats(
                loop, Courier.sendingAhead(world.mesh(), loop, clock), copy, paths, settings.seeds(), this::fitness);
        membership = new Membership(self, world, control);
        stalls = new StallMeter(world.loop(STALLS_LOOP), settings.silence());
        roundTrips = new RoundTrips(control, courier, stalls, world::hostTimes);
        placer = new Placer(control, roundTrips);
        merger = new Merger(control);
        gatherer = new Gatherer(control);
        strays = new Strays(control);
        keepingUp = new KeepingUp(control, courier);
        survey = new Survey(control, courier, chores, this::report, world::usage);
        deletions = new Deletions(loop, courier, paths, copy, control.client());
        abandonedImports = new AbandonedImports(loop, copy, control.client());
        revocations = new HeldRevocations(control, courier, world.disk(), diskChores);
        keyExchange = new KeyExchange(control, courier, authenticator.sharedKeys());
        var admin = new Admin(control, chores, survey, revocations::hold);
        catalog = new ServerCatalog(control, courier, clock, admin, deletions, heartbeats, revocations);
        timekeeper = new Timekeeper(control, courier, clock, clockFile, savedTime, catalog, heartbeats.run());
        copy.onLearned(directory -> {
            clock.observe(directory.provenance().startTime());
            heap.noteDirectory(directory.shares().heapBytes());
            paths.leaders().noteRetired(directory.layout().merges().retired());
            membership.learn(directory);
            catalog.learn(directory.layout());
        });

        history = self.store()
                ? new HistoryService(
                        settings.history(),
                        heap.roomForUnwrittenCommits(),
                        world.disk(),
                        world.loop("disk-history"),
                        world.loop("history"),
                        paths,
                        clock,
                        catalog)
                : null;
        storeChanges =
                new StoreChanges(control, courier, history == null ? layout -> false : history.needForFormerHolders());
        host = self.store() ? openLogs(settings, world, soleGroups) : null;
        witnesses = new Witnesses(
                control, courier, clock, new WitnessFile(world.disk(), diskChores), host, heartbeats.run());
        Shadow.Sandbox sandbox = self.store() ? world.sandbox() : null;
        shadow = sandbox == null ? null : new Shadow(sandbox, settings, world.sizes(), catalog, this::hasRoomForShadow);
        replicas = host != null
                ? new LocalReplicas(
                        control,
                        placer,
                        host,
                        new GroupServices(
                                control,
                                courier,
                                clock,
                                paths,
                                catalog,
                                settings.store(),
                                heap.newWorkBudget(),
                                heap,
                                world.meters(),
                                Objects.requireNonNull(history),
                                loops(world, OBJECTS_LOOPS, settings.storeLoops()),
                                shadow == null ? Understudy.NONE : shadow),
                        world.meters(),
                        replicaLimit,
                        witnesses.seenCommits()::remembers,
                        loops(world, "store-", settings.storeLoops()))
                : null;
        splitter = replicas == null
                ? null
                : new Splitter(control, courier, chores, replicas, placer::note, settings.splitAfterMicros());
        shareSizes = replicas == null ? null : new ShareSizes(chores, replicas);
        lanes = self.gateway() ? loops(world, "lane-", settings.lanes()) : List.of();
        gateway = self.gateway()
                ? new Gateway(
                        settings.gateway(),
                        clock,
                        paths,
                        catalog,
                        authenticator,
                        heap,
                        world.meters(),
                        // A lone lane would have to be woken by the hub for nearly every piece of the feed.
                        lanes.size() == 1 ? lanes.get(0) : world.loop("hub"),
                        world.loop(COPIES_LOOP),
                        lanes)
                : null;
        shutdown = new Shutdown(control, replicas, history, gateway, this::fallSilent);
        copy.onReplaced(this::restartGateway);
        heartbeats.forkedGroups().onClosed(this::restartGateway);
        // A replica may be in the middle of applying the version that has shown the fork.
        copy.onFork(() -> loop.execute(this::stopServing));
    }

    /**
     * Makes a new cluster, by writing its first directory to one server's disk. The other servers learn it from there.
     *
     * @throws IllegalStateException if the disk already belongs to a cluster
     */
    public static void found(Disk disk, Founding founding) throws IOException {
        var file = new DirectoryFile(disk);
        Directory existing = file.load();
        if (existing != null || file.exists() || FolderLabel.read(disk) != null) {
            throw new IllegalStateException(
                    "this data folder already belongs to %s, and a cluster is made only once. To make another, use an empty folder"
                            .formatted(
                                    existing == null
                                            ? "a cluster"
                                            : "cluster " + Directory.nameOf(existing.cluster())));
        }
        file.save(Directory.founded(founding));
    }

    /**
     * Reads the disk, which blocks, and starts the server. With an empty disk, it waits for its seeds to tell it its cluster.
     *
     * @throws IOException if the disk cannot be used, or is another server's
     */
    public static Server start(ServerSettings settings, World world, Authenticator authenticator) throws IOException {
        var file = new DirectoryFile(world.disk());
        Directory saved = file.load(world.versions().newest());
        if (saved != null) {
            PastForces.requireFinished(world.disk().list(), saved);
        }
        if (saved != null && world.versions().hasLeft(saved.releases().version())) {
            if (file.isFromOlderWire() && world.findsOlderRelease(saved.layout())) {
                world.halt(Membership.whyTooOld(saved, settings.self().id(), world.versions()));
            }
            var unused = world.keepToOwnRelease();
        }
        FolderLabel label = FolderLabel.read(world.disk());
        long cluster = saved != null ? saved.cluster() : label != null ? label.cluster() : 0;
        if (cluster != 0) {
            new FolderLabel(cluster, settings.self().id()).claim(world.disk());
            world.joinCluster(cluster);
        }
        if (saved != null) {
            file.raiseFormat(saved);
        }
        List<Integer> soleGroups = saved == null
                ? List.of()
                : saved.layout().groupsOnlyOn(settings.self().id());
        var server = new Server(settings, world, authenticator, soleGroups);
        server.loop.execute(() -> server.run(saved));
        return server;
    }

    /** Returns the directory as this server sees it, for whoever embeds a server and has no gateway to ask. */
    public Catalog catalog() {
        return catalog;
    }

    /** Returns the cluster's secret, or null while this server has no copy of the directory. Any thread may ask. */
    public @Nullable Secret secret() {
        return catalog.secret();
    }

    /** Returns the loops that serve sessions; none if this server is no gateway. */
    public List<Loop> lanes() {
        return lanes;
    }

    /** Takes a process's link. Called on that lane's loop. */
    public Link.Listener accept(int lane, Link link) {
        return Objects.requireNonNull(gateway, "this server is no gateway").accept(lane, link);
    }

    /** Tells whether the server is a member of its cluster, has a working disk, and votes in every group that counts on it. Any thread may ask. */
    public boolean isReady() {
        return ready
                && !shutdown.hasBegun()
                && !world.hasStoppedLoop()
                && timeProblem().isEmpty();
    }

    /**
     * Returns why no other server may be restarted as far as this one is concerned, or else the empty string. The probe of readiness and
     * the status both go by this. Any thread may ask.
     */
    public String whyUnfit() {
        if (shutdown.hasBegun()) {
            return "it is stopping";
        } else if (world.hasStoppedLoop()) {
            return "one of its threads has stopped";
        } else if (diskWatch.hangs() || diskWatch.isSlow()) {
            return "its disk hangs, or is too slow to commit on";
        } else if (paths.cuts().stream()
                .anyMatch(cut -> cut.one() == control.self() || cut.other() == control.self())) {
            return "its path to another server is cut";
        } else if (!timeProblem().isEmpty()) {
            return timeProblem();
        }
        return ready ? "" : "it has yet to catch up with its cluster";
    }

    /** Tells whether clients should be sent here: it is ready, or serves what it can while some group is lost or one of its paths is cut. Any thread may ask. */
    public boolean isServing() {
        return isReady()
                || (gateway != null
                        && gateway.isReady()
                        && !world.hasStoppedLoop()
                        && (lostGroups() > 0 || goesRoundACut()));
    }

    /**
     * Tells whether it does its part as far as the cluster allows. That is {@link #whyUnfit} without the faults that all servers may share,
     * since a probe that also routes clients must pass somewhere. Any thread may ask.
     */
    public boolean doesItsPart() {
        return hasWholePaths() && !shutdown.hasBegun() && holdsUpItsGroups;
    }

    /** If not, the cluster needs the server by which this one reaches another, and that must not be restarted. Any thread may ask. */
    public boolean hasWholePaths() {
        return !paths.hasAnyWayRound();
    }

    /** Its replicas may fall behind their leaders then, but its gateway reaches those by way of a third server. */
    private boolean goesRoundACut() {
        return !shutdown.hasBegun() && timeProblem().isEmpty() && paths.hasAnyWayRound();
    }

    /** Returns how many data groups seem from here to have no leader. Any thread may ask. */
    public long lostGroups() {
        return catalog.dataGroups().stream()
                .filter(group -> paths.leaders().group(group).seemsLost())
                .count();
    }

    /** Returns why the server is not ready, if that is for want of other stores, or else the empty string. Any thread may ask. */
    public String timeProblem() {
        if (lacksTime) {
            return "this store has yet to learn the time, from all groups or from enough of the other stores";
        }
        return gateway != null && gateway.lacksMajority() ? TimeRounds.NO_MAJORITY.text() : "";
    }

    /** Gathers a report from the server's loops, and completes on one of them. Any thread may call it. */
    public CompletableFuture<ServerReport> report() {
        return CompletableFuture.supplyAsync(this::askForReports, loop).thenCompose(Function.identity());
    }

    /**
     * Sends processes to other gateways, hands over leadership, and closes the files. It waits a few seconds at most for
     * each of the first two. Any thread may call it.
     */
    public CompletableFuture<Void> stop() {
        return shutdown.stop();
    }

    /** Closes the files without a word to anyone. Any thread may call it. */
    public CompletableFuture<Void> halt() {
        return shutdown.halt();
    }

    private void run(@Nullable Directory saved) {
        if (shutdown.isHalting()) {
            return;
        }
        var mailbox = new ServerMailbox(
                loop,
                paths,
                courier,
                control.slowLeaders(),
                keepingUp,
                roundTrips,
                heartbeats,
                control.client(),
                deletions,
                survey,
                witnesses,
                revocations,
                keyExchange,
                this::onDirectoryLost,
                timekeeper,
                storeChanges,
                splitter,
                gateway);
        courier.open(Mailbox.Kind.SERVER, 0, ToServer::read, mailbox);
        control.copy().onSaved(directory -> reconcile());
        if (saved != null) {
            control.copy().resume(saved);
        }
        heartbeats.start();
        witnesses.start(this::reconcile);
        timers.add(loop.every(paths.silence().tickMicros(), this::tick));
        timers.add(loop.every(paths.silence().microsOf(ClockFile.PERIOD_TICKS), this::saveClockAndWitnesses));
        timers.add(stalls.start());
        if (history != null) {
            history.start(Objects.requireNonNull(host)::fail);
        }
        if (gateway != null) {
            gateway.start();
        }
    }

    private void tick() {
        heartbeats.tick();
        membership.keepRegistered();
        deletions.tick();
        revocations.tick();
        keyExchange.tick(gateway != null && gateway.isReady());
        if (membership.isRemoved()) {
            shutdown.drainGateway();
        }
        witnesses.tick();
        reconcile();
        if (replicas != null) {
            timekeeper.tick();
            placer.tick(replicas.leadsDirectory());
            storeChanges.tick(replicas.leadsDirectory());
            merger.tick(replicas.leadsDirectory());
            gatherer.tick(replicas.leadsDirectory());
            strays.tick(replicas.leadsDirectory());
            abandonedImports.tick(replicas.leadsDirectory());
            Objects.requireNonNull(splitter).tick();
            Objects.requireNonNull(shareSizes).tick(loop.nowMicros());
            keepingUp.tick(replicas.statuses());
        }
        if (gateway != null) {
            gateway.hear(catalog.gatewayLoads());
        }
        Directory directory = control.copy().latest();
        diskWatch.tick(paths.silence());
        heapWatch.tick(
                gateway == null ? 0 : gateway.dataBytes(),
                directory != null && directory.provenance().phase() == Provenance.Phase.RESTORING);
        lacksTime = timekeeper.isMissed();
        boolean serves = control.copy().fork() == null
                && isDiskWorking()
                && directory != null
                && membership.isMember()
                && timeProblem().isEmpty()
                && (replicas == null
                        ? !isHolder(directory)
                        : replicas.isCaughtUp(directory.layout(), keepingUp, group -> true))
                && (gateway == null || gateway.isReady());
        // Its disk may be new, and the next server's may go once this one is ready. A later hole is no reason to turn
        // processes away.
        hasFetchedHistory = hasFetchedHistory
                || ++ticksWithoutHistory > HISTORY_PATIENCE_TICKS
                || (serves && (history == null || history.hasAllThatOthersHave()));
        ready = serves && hasFetchedHistory;
        holdsUpItsGroups = replicas == null || (directory != null && holdsUpLedGroups(replicas, directory));
        if (replicas != null) {
            roundTrips.tick();
        }
    }

    /** A slow disk is excused only in a leader whose followers are no fitter, as when all disks are slow. */
    private boolean holdsUpLedGroups(LocalReplicas own, Directory directory) {
        boolean leadsData = own.statuses().entrySet().stream()
                .anyMatch(status ->
                        status.getKey() != Directory.GROUP && status.getValue().leader() == control.self());
        IntPredicate isLed = group -> !paths.leaders().group(group).seemsLost();
        return (!diskWatch.isSlow() || (leadsData && !own.couldHandOverData()))
                && (ready || (isDiskWorking() && own.isCaughtUp(directory.layout(), keepingUp, isLed)));
    }

    /** Returns how many commits this store has made in practice, to be ready to lead. Any thread may ask. */
    public long shadowCommits() {
        return shadow == null ? 0 : shadow.commits();
    }

    private boolean hasRoomForShadow() {
        return isReady()
                && paths.liveness().isRoomy(control.self())
                && paths.liveness().stalledPercent(control.self()) < SHADOW_STALLED_PERCENT;
    }

    private void onDirectoryLost(int gateway) {
        if (replicas != null) {
            replicas.stopDirectory("a client of gateway " + gateway);
        }
    }

    private void reconcile() {
        if (replicas != null) {
            replicas.reconcile(witnesses.haveBeenHeard());
        }
    }

    private void saveClockAndWitnesses() {
        if (control.copy().saved() == null) {
            return;
        }
        if (replicas != null) {
            timekeeper.save();
        }
        witnesses.save();
    }

    private boolean isHolder(Directory directory) {
        return directory.layout().groups().stream()
                .anyMatch(group -> group.holders().contains(control.self()));
    }

    private void restartGateway() {
        if (gateway != null) {
            gateway.startAfresh();
        }
    }

    private void stopServing() {
        ready = false;
        restartGateway();
        if (replicas != null) {
            replicas.stopAll();
        }
    }

    private Heartbeats.Fitness fitness() {
        boolean takesProcesses = gateway != null && isReady() && !gateway.isSlow();
        boolean tellsStalls = gateway != null && catalog.clusterVersion() >= ToServer.Ping.STALLS_VERSION;
        int stalledPercent = tellsStalls ? stalls.recentPercent() : 0;
        int load = gateway == null ? 0 : gateway.load();
        List<Integer> forked = host == null ? List.of() : host.forkedGroups();
        return replicas == null
                        || shutdown.hasBegun()
                        || !isDiskWorking()
                        || control.copy().fork() != null
                ? new Heartbeats.Fitness(
                        false,
                        List.of(),
                        takesProcesses,
                        load,
                        heapWatch.level(),
                        forked,
                        heap.room(),
                        0,
                        stalledPercent)
                : new Heartbeats.Fitness(
                        true,
                        replicas.fitToLead().stream()
                                .filter(group -> group == Directory.GROUP || !diskWatch.isSlow())
                                .toList(),
                        takesProcesses,
                        load,
                        heapWatch.level(),
                        forked,
                        heap.room(),
                        replicas.loopDelayMicros(),
                        stalledPercent);
    }

    /** Returns the account of its heap, which any thread may use. */
    public Heap heap() {
        return heap;
    }

    private boolean isDiskWorking() {
        return diskFailure() == null && !diskWatch.hangs();
    }

    private @Nullable String diskFailure() {
        String failure = logFailure != null ? logFailure : control.copy().saveFailure();
        return failure != null ? failure : timekeeper.saveFailure();
    }

    private CompletableFuture<ServerReport> askForReports() {
        // The gateway has ended the sessions that these name by the time it reports.
        long directoryVersion = control.copy().version();
        List<Revocation> held = revocations.saved();
        List<CompletableFuture<ReplicaReport>> ofReplicas = replicas == null ? List.of() : replicas.reports();
        CompletableFuture<Optional<GatewayReport>> ofGateway = gateway == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : gateway.report().thenApply(Optional::of);
        CompletableFuture<ActivityReport> activity = gateway == null
                ? CompletableFuture.completedFuture(ActivityReport.NONE)
                : gateway.activity().thenApplyAsync(slices -> ActivityReport.sum(slices, REPORTED_LEADERS), chores);
        List<ShareSizes.Size> sizes = shareSizes == null ? List.of() : shareSizes.leaders();
        List<Placer.PastStep> steps = placer.steps();
        AwaitedWitnesses awaited = witnesses.awaited();
        String memoryShortage = replicaLimit.shortage();
        boolean keepsTime = !timekeeper.isMissed();
        Problem fork = control.copy().fork();
        return CompletableFuture.allOf(ofReplicas.toArray(CompletableFuture<?>[]::new))
                .thenCompose(all -> activity)
                .thenCombine(
                        ofGateway,
                        (lastMinute, gatewayReport) -> new ServerReport(
                                control.self(),
                                isReady(),
                                whyUnfit(),
                                shutdown.hasBegun(),
                                directoryVersion,
                                fork == null ? null : fork.text(),
                                diskFailure(),
                                diskWatch.hangs(),
                                diskWatch.isSlow(),
                                keepsTime,
                                gateway != null && gateway.lacksMajority(),
                                memoryShortage,
                                world.securityProblem(),
                                awaited,
                                heap.report(),
                                ofReplicas.stream().map(CompletableFuture::join).toList(),
                                steps,
                                List.copyOf(control.slowLeaders().resting()),
                                history == null ? HistoryReport.NONE : history.report(),
                                held,
                                lastMinute,
                                sizes,
                                gatewayReport.orElse(null)));
    }

    private void fallSilent() {
        timers.forEach(Timer::cancel);
        courier.close(Mailbox.Kind.SERVER, 0);
        if (control.copy().saved() != null) {
            witnesses.saveEvenIfBusy();
        }
    }

    private ReplicaHost openLogs(ServerSettings settings, World world, List<Integer> soleGroups) throws IOException {
        Loop log = diskWatch.watchLog(world.loop(LOG_LOOP));
        Loop checkpoints = diskWatch.watch(world.loop("disk-checkpoints"));
        var mesh = new ReplicasMesh(world.mesh(), paths);
        return Replication.open(
                world.disk(), soleGroups, mesh, log, checkpoints, loop, settings.replication(), failure -> {
                    LOG.error(
                            "The disk has failed, so this server's replicas have stopped. Mend it, and restart",
                            failure);
                    logFailure = failure.toString();
                });
    }

    private static List<Loop> loops(World world, String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> world.loop(prefix + number))
                .toList();
    }
}
