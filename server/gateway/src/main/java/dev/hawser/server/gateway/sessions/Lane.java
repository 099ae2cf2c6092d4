package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.SpareWriters;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.access.AccessLog;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.EndedSessions;
import dev.hawser.server.gateway.activity.Activity;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.gateway.affinity.Loads;
import dev.hawser.server.gateway.commits.Commits;
import dev.hawser.server.gateway.commits.Resolver;
import dev.hawser.server.gateway.frames.OldCopies;
import dev.hawser.server.gateway.frames.Pacer;
import dev.hawser.server.gateway.history.Exchange;
import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.Lateness;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.gateway.lookup.LookupRoom;
import dev.hawser.server.gateway.turns.SeniorReaders;
import dev.hawser.server.gateway.turns.Turns;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToLane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The sessions of one loop, and all that they have under way. Its methods must be called on that loop. */
public final class Lane {
    private static final int SPARE_WRITERS = 64;
    private static final int SAMPLED_SESSIONS = 256;
    private static final int MOST_SAMPLED_SHARES = 64;
    private static final int MAX_REQUESTS = 32_768;
    private static final int MAX_REQUESTS_PER_SESSION = 16_384;
    private static final int OLD_COPIES_TICKS = 2;
    private static final int BEHIND_TICKS = 10;
    private static final int BEHIND_ONE_IN = 10;
    private static final Problem TOO_SLOW = new Problem(
            Problem.Code.TRY_ELSEWHERE,
            "the link is too slow for how fast its shares change, and the gateway has no memory left to keep their old state for it");

    private final Loop loop;
    private final Courier courier;
    private final Paths paths;
    private final Services services;
    private final Map<Long, Connection> connections = new LinkedHashMap<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final AtomicLong sessionNumbers;
    private final long tickMicros;
    private final Closing closing;
    private final OldCopies oldCopies;
    private final Naps naps;
    private boolean isAllInTouch;

    /** What all the lanes of a gateway have in common. Any thread may use each of these. */
    public record Shared(
            GatewaySettings settings,
            ClusterClock clock,
            Paths paths,
            Catalog catalog,
            Authenticator authenticator,
            Meters meters,
            AccessLog accessLog,
            Hub hub,
            Reception reception,
            MemoryBudget memory,
            OldCopies oldCopies,
            Heap heap,
            MemoryBudget replies,
            MemoryBudget pages,
            LookupRoom lookups,
            MemoryBudget openShares,
            SeniorReaders seniorReaders,
            AtomicLong sessionNumbers,
            Rates rates,
            Loads loads) {}

    /** Makes a lane. This alone may be done on any thread. */
    public Lane(int number, Loop loop, Shared shared) {
        this.loop = loop;
        this.paths = shared.paths;
        this.tickMicros = paths.silence().tickMicros() / 2;
        this.closing = new Closing(tickMicros, paths.silence());
        this.oldCopies = shared.oldCopies;
        this.sessionNumbers = shared.sessionNumbers;
        this.courier = new Courier(shared.paths, loop, shared.clock);
        var routes = new Routes(number, loop, courier, shared.clock, paths, shared.hub, shared.meters);
        var counts = new Counts();
        var lateness = new Lateness(loop, tickMicros);
        var rounds = new TimeRounds(routes, courier, shared.catalog);
        var turns = new Turns(shared.settings, routes, rounds, counts, shared.memory, shared.seniorReaders);
        this.services = new Services(
                shared.reception,
                shared.catalog,
                shared.authenticator,
                shared.accessLog,
                routes,
                rounds,
                new Pacer(loop, shared.settings.beatMicros(), shared.oldCopies),
                lateness,
                new Commits(
                        shared.settings, routes, rounds, shared.catalog, turns, counts, shared.memory, shared.meters),
                turns,
                new Resolver(routes, rounds, shared.catalog),
                new Exchange(routes, courier, paths, shared.catalog),
                new Budget(MAX_REQUESTS, MAX_REQUESTS_PER_SESSION, shared.memory),
                new FullHeaps(shared.heap, paths.liveness()),
                shared.rates,
                shared.replies,
                shared.pages,
                shared.lookups,
                shared.openShares,
                new Origins(loop),
                new Referrals(loop, shared.catalog, shared.loads, paths.silence()),
                new SpareWriters(SPARE_WRITERS),
                counts,
                new EndedSessions());
        this.naps = new Naps(services);
    }

    public Loop loop() {
        return loop;
    }

    /** See {@link TimeRounds#lacksMajority()}. Any thread may ask. */
    public boolean lacksMajority() {
        return services.rounds().lacksMajority();
    }

    public void start() {
        services.rounds().start();
        services.history().start();
        courier.open(Mailbox.Kind.LANE, services.routes().lane(), ToLane::read, this::take);
        paths.leaders().onNewLeader(loop, group -> {
            tellShortcutsOfLeader(group);
            services.turns().leaderChanged(group);
            services.commits().leaderChanged(group);
            services.resolver().leaderChanged(group);
        });
        services.routes().hub().onMove(loop, this::onMove);
        loop.every(tickMicros, this::tick);
        loop.napWhile(Naps.PERIOD_MICROS, naps::areAllowed);
        loop.every(paths.silence().microsOf(OLD_COPIES_TICKS), this::reviewOldCopies);
        loop.every(paths.silence().microsOf(Referrals.REVIEW_TICKS), services.referrals()::review);
    }

    public Link.Listener accept(Link link) {
        var connection = new Connection(
                sessionNumbers.incrementAndGet(), services, link, closed -> connections.remove(closed.number()));
        connections.put(connection.number(), connection);
        return connection;
    }

    /** Ends every connection, so that the hub can drop its copies. */
    public void dismissAll() {
        List.copyOf(connections.values()).forEach(connection -> connection.dismiss(Reception.STARTING_AFRESH));
    }

    /** Returns what completes once the gateway is draining and this lane has no session left. */
    public CompletableFuture<Void> drained() {
        return drained;
    }

    /** Reports on this lane alone, and leaves out what only the hub knows. */
    public GatewayReport report() {
        // Whoever has just revoked a token is told of all sessions that this ends.
        for (Connection connection : List.copyOf(connections.values())) {
            Session session = connection.session();
            if (session != null) {
                session.checkToken();
            }
        }
        List<GatewayReport.Subscriber> subscribers = new ArrayList<>();
        int overloaded = 0;
        for (Connection connection : connections.values()) {
            Session session = connection.session();
            if (session != null) {
                subscribers.add(session.describe(connection.number()));
                overloaded += session.isOverloaded() ? 1 : 0;
            }
        }
        return new GatewayReport(
                subscribers.size(),
                overloaded,
                0,
                0,
                services.commits().inFlightCount(),
                services.turns().count(),
                services.counts().totals(),
                GatewayReport.slowestOf(subscribers),
                List.of(),
                services.ended().report(services.catalog().revocations()));
    }

    /** See {@link Activity#slices}. */
    public List<ActivityReport> activity() {
        return services.counts().activity.slices();
    }

    /** Returns the ids of the shares of each of some sessions. One that has very many would span any boundary, and is left out. */
    public List<List<Integer>> sampleOpenedTogether() {
        List<List<Integer>> sample = new ArrayList<>();
        for (Connection connection : connections.values()) {
            Session session = connection.session();
            if (session != null
                    && session.frames().shares().count() <= MOST_SAMPLED_SHARES
                    && loop.random().nextInt(connections.size()) < SAMPLED_SESSIONS) {
                sample.add(session.frames().shares().all().stream()
                        .map(share -> share.entry().id())
                        .toList());
            }
        }
        return sample;
    }

    private void take(int server, ToLane message) {
        if (message instanceof ToLane.Voted voted) {
            services.commits().take(voted);
        } else if (message instanceof ToLane.Commits commits) {
            services.commits().take(commits);
        } else if (message instanceof ToLane.TimeKept kept) {
            services.rounds().take(server, kept);
        } else if (message instanceof ToLane.TimeKeptVia kept) {
            services.rounds().take(kept);
        } else if (message instanceof ToLane.RoundEnded ended) {
            services.rounds().take(ended);
        } else if (message instanceof ToLane.Rechecked rechecked) {
            services.commits().take(rechecked);
        } else if (message instanceof ToLane.TurnReady ready) {
            services.turns().take(ready);
        } else if (message instanceof ToLane.HotKey hot) {
            services.turns().onHotKey(hot.id(), hintOf(hot), hot.leader() == courier.self());
        } else if (message instanceof ToLane.TurnIsNext next) {
            services.turns().take(next);
        } else if (message instanceof ToLane.Queues news) {
            services.turns().take(news);
        } else if (message instanceof ToLane.TurnIsNear near) {
            services.turns().take(near);
        } else if (message instanceof ToLane.TurnPutOff putOff) {
            services.turns().take(putOff);
        } else if (message instanceof ToLane.TurnQueued queued) {
            services.turns().take(queued);
        } else if (message instanceof ToLane.TurnsKept kept) {
            services.turns().take(kept);
        } else if (message instanceof ToLane.TurnOver over) {
            services.turns().take(over);
        } else if (message instanceof ToLane.Judged judged) {
            Connection connection = connections.get(judged.session());
            Session session = connection == null ? null : connection.session();
            if (session != null) {
                session.onJudged(judged);
            }
        } else if (message instanceof ToLane.Fenced fenced) {
            services.resolver().take(fenced);
        }
    }

    private ToProcess.HotKey hintOf(ToLane.HotKey hot) {
        ShareEntry share = services.catalog().share(hot.share());
        List<String> followers = share == null ? List.of() : followersOf(share.group(), hot.leader());
        return new ToProcess.HotKey(hot.share(), hot.key(), services.catalog().gatewayOn(hot.leader()), followers);
    }

    /** A hot key's writer would else learn of the new leader only from its next turn, which would go the long way. */
    private void tellShortcutsOfLeader(int group) {
        Leaders.Leader leader = paths.leaders().leaderOf(group);
        if (leader == null) {
            return;
        }
        String gateway = services.catalog().gatewayOn(leader.server());
        List<String> followers = followersOf(group, leader.server());
        for (Connection connection : connections.values()) {
            Session session = connection.session();
            if (session != null) {
                session.onNewLeader(group, gateway, followers);
            }
        }
    }

    /** Only among three voters can a follower tell by itself that a batch is committed. */
    private List<String> followersOf(int group, int leader) {
        Layout layout = services.catalog().layout();
        List<Integer> voters = layout == null || !layout.dataGroups().contains(group)
                ? List.of()
                : layout.group(group).wanted();
        return voters.size() != 3 || !voters.contains(leader)
                ? List.of()
                : voters.stream()
                        .filter(voter -> voter != leader)
                        .map(services.catalog()::gatewayOn)
                        .filter(gateway -> !gateway.isEmpty())
                        .toList();
    }

    private void onMove(int share) {
        for (Connection connection : connections.values()) {
            Session session = connection.session();
            if (session != null) {
                session.frames().onMove(share);
            }
        }
    }

    private void tick() {
        services.rounds().tick(tickMicros);
        services.commits().tick();
        services.turns().tick();
        services.resolver().tick();
        services.origins().tick();
        services.counts().activity.tick(loop.nowMicros());
        for (Connection connection : List.copyOf(connections.values())) {
            connection.tick(tickMicros);
        }
        showProcessesTheWayOut();
        paths.leaseHolders()
                .setListening(services.reception().whyClosed() == null
                        && !services.catalog().awaitsRestore()
                        && services.authenticator().canAcceptAnyToken()
                        && !lacksMajority());
        if (services.reception().isDraining()) {
            drain();
        }
        naps.tick(tickMicros, connections.values());
        services.lateness().onTick(this::areViewsBehind);
    }

    /** Tells whether many views are behind for want of the lane's time. Holding others back would not help those that their links hold up. */
    private boolean areViewsBehind() {
        long behind = connections.values().stream()
                .map(Connection::session)
                .filter(session -> session != null
                        && session.frames().waitsForTheLane(paths.silence().microsOf(BEHIND_TICKS)))
                .count();
        return behind * BEHIND_ONE_IN > connections.size();
    }

    private void reviewOldCopies() {
        List<OldCopies.Claim> claims = new ArrayList<>();
        connections.forEach((number, connection) -> {
            Session session = connection.session();
            OldCopies.Claim claim = session == null ? null : session.frames().claim(number);
            if (claim != null) {
                claims.add(claim);
            }
        });
        for (OldCopies.Claim refused : oldCopies.review(services.routes().lane(), claims)) {
            services.counts().sessionsDropped++;
            Objects.requireNonNull(connections.get(refused.session())).dismiss(TOO_SLOW);
        }
    }

    /** Sends processes away if the gateway reaches no group, and tells those that stay and lack something which gateways may do better. */
    private void showProcessesTheWayOut() {
        boolean isCutOff = !services.routes().hub().isInTouch();
        Set<String> noBetterOff = Stream.concat(Stream.of(courier.self()), paths.inTouch().stream())
                .map(services.catalog()::gatewayOn)
                .collect(Collectors.toSet());
        List<String> outOfTouch = services.catalog().gateways().stream()
                .filter(gateway -> !noBetterOff.contains(gateway))
                .toList();
        boolean wasAllInTouch = isAllInTouch;
        isAllInTouch = !isCutOff && outOfTouch.isEmpty();
        if (isAllInTouch && wasAllInTouch) {
            return;
        }
        for (Connection connection : List.copyOf(connections.values())) {
            Session session = connection.session();
            if (session != null && isCutOff && !session.staysWhileCutOffWith(noBetterOff)) {
                connection.dismiss(Reception.CUT_OFF);
            } else if (session != null) {
                session.tellOfGatewaysOutOfTouch(outOfTouch, isCutOff);
            }
        }
    }

    private void drain() {
        closing.tick(List.copyOf(connections.values()));
        if (connections.isEmpty()) {
            drained.complete(null);
        }
    }
}
