package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Hello;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Goodbye;
import dev.hawser.kernel.wire.ToProcess.Welcome;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.AdmittedLink;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.gateway.lane.Bookmarks;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.UnreadReplies;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One link from a process: it checks the hello, then hands requests to a session, and ends when either side fails. */
final class Connection implements AdmittedLink {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_ITEMS_PER_PACKET = Attempt.MAX_ITEMS;
    private static final int MAX_MESSAGES_PER_PACKET = 65_536;
    private static final int LOOKS_PER_TICK = 10;

    /** A store has hundreds of shortcuts that carry nothing, and all that a tick would look at has left the processor's cache. */
    private static final int IDLE_SHORTCUT_TICKS = 8;

    private static final String ONLY_A_HELLO = "nothing but one hello may come before the welcome";
    private static final Problem AHEAD_OF_THE_CLUSTER = new Problem(
            Code.TRY_ELSEWHERE,
            "the client's view is far ahead of the cluster, whose volumes may have been rolled back; see 'hawser status'");
    private static final Problem UNREAD =
            new Problem(Code.TRY_ELSEWHERE, "too many replies to this identity have not been read");
    private static final Problem NO_ROOM_TO_WAIT =
            new Problem(Code.TRY_ELSEWHERE, "too many costly messages of this identity wait to be taken");
    private static final Problem OUT_OF_REACH =
            new Problem(Code.TRY_ELSEWHERE, "the gateway can reach none of those shares");

    private final long number;
    private final Link link;
    private final String address;
    private final Services services;
    private final Throttle throttle;
    private final Outlet outlet;
    private final Consumer<Connection> onClosed;
    private final Inbox inbox;

    private int messagesOfPacket;
    private boolean greeted;
    private boolean entered;
    private @Nullable Identity firstIdentity;
    private @Nullable Session session;
    private List<String> gatewaysTold = List.of();
    private int commitLimitTold;

    private int versionTold;
    private boolean onlyAsks;
    private boolean isShortcut;
    private int ticks;

    /** The newest version that the process speaks, or 0 if this session need not hear of a switch. */
    private int awaitedVersion;

    private boolean closed;

    /** Counted in ticks, so that a gateway that was itself paused does not blame the process. */
    private long silenceMicros;

    /** How much of the silence was announced, or lasted until the end of a long turn. In JavaScript, a body silences its process. */
    private long excusedMicros;

    Connection(long number, Services services, Link link, Consumer<Connection> onClosed) {
        this.number = number;
        this.link = link;
        this.address = link.remoteAddress();
        this.services = services;
        this.throttle = new Throttle(link);
        this.inbox = new Inbox(services.replies());
        this.onClosed = onClosed;
        this.outlet =
                new Outlet(services.routes().loop(), link, services.writers(), services.counts(), this::beforeFlush);
    }

    long number() {
        return number;
    }

    @Nullable
    Session session() {
        return session;
    }

    @Override
    public void onMessage(byte[] bytes) {
        if (closed) {
            return;
        }
        silenceMicros = 0;
        // The port trusts a connection with more once it has sent a packet, so that packet must be the hello.
        if (session == null && (greeted || bytes.length == 0)) {
            dismiss(new Problem(Code.MALFORMED, ONLY_A_HELLO));
            return;
        }
        boolean othersWait = inbox.first() != null;
        inbox.add(new ByteReader(bytes).limitItems(MAX_ITEMS_PER_PACKET), bytes.length);
        if (!othersWait || !inbox.tryKeep()) {
            takePackets();
        }
        if (othersWait && !closed && throttle.isResting()) {
            // The outlet may have let the link be read again.
            link.setReading(false);
        }
    }

    /**
     * Takes what has arrived, but stops in the middle of a packet whose messages have cost much. If there is no room for the rest to wait, it
     * goes on: a bulk load has only a few such messages among its large ones, and must keep its session.
     */
    private void takePackets() {
        if (session != null && inbox.first() != null) {
            if (services.cannotJudge(session.identity())) {
                if (!inbox.tryKeep()) {
                    dismiss(Reception.BEHIND);
                }
                return;
            }
            session.checkToken();
        }
        try {
            for (ByteReader in = inbox.first(); in != null; in = inbox.first()) {
                if (!in.hasMore()) {
                    throttle.charge(messagesOfPacket + MAX_ITEMS_PER_PACKET - in.itemsAllowed());
                    messagesOfPacket = 0;
                    inbox.removeFirst();
                    continue;
                }
                ByteReader.require(++messagesOfPacket <= MAX_MESSAGES_PER_PACKET, "a packet has too many messages");
                int start = in.position();
                ToGateway message = ToGateway.read(in);
                take(message, in.position() - start - 1);
                int cost = session == null || closed ? 0 : session.extraItemsOf(message);
                throttle.charge(cost);
                if (cost > 0 && throttle.isResting()) {
                    if (inbox.tryKeep()) {
                        return;
                    } else if (!throttle.tryOverdraw()) {
                        dismiss(NO_ROOM_TO_WAIT);
                    }
                }
            }
        } catch (MalformedException malformed) {
            dismiss(new Problem(Code.MALFORMED, String.valueOf(malformed.getMessage())));
        }
    }

    /** A long upload is not silence. The port ends one that only drips. */
    @Override
    public void onBytes() {
        if (session != null) {
            silenceMicros = 0;
        }
    }

    private void take(ToGateway message, int bytes) {
        if (session != null && onlyAsks && !OlderClient.isSentWhenOnlyAsking(message)) {
            dismiss(wrongVersion(OlderClient.UNDERSTATED));
        } else if (session != null) {
            session.take(message, bytes);
        } else if (!greeted && message instanceof Hello hello) {
            greeted = true;
            onlyAsks = OlderClient.onlyAsks(hello);
            greet(OlderClient.asMeant(hello), LOOKS_PER_TICK);
        } else {
            throw new MalformedException(ONLY_A_HELLO);
        }
    }

    /** A gateway that is behind mostly lacks one round trip's news, so the hello waits for that, up to a tick. */
    private void greet(Hello hello, int looksLeft) {
        if (closed) {
            return;
        }
        Problem problem = problemWith(hello);
        if (Reception.BEHIND.equals(problem) && looksLeft > 0) {
            Routes routes = services.routes();
            routes.loop().schedule(routes.silence().tickMicros() / LOOKS_PER_TICK, () -> greet(hello, looksLeft - 1));
            return;
        }
        entered = problem == null && services.reception().tryEnter();
        if (!entered) {
            dismiss(problem != null ? problem : Reception.FULL);
            return;
        }
        services.authenticate(hello.token(), whileOpen(identity -> judgeView(hello, identity)));
    }

    /** A view far in the future is of a lost history, unless this server's clock is behind. So all groups are asked for the time first. */
    private void judgeView(Hello hello, Identity identity) {
        Hub hub = services.routes().hub();
        long poll = hub.poll();
        if (services.routes().isImpossible(hello.view())) {
            for (int group : services.catalog().dataGroups()) {
                hub.askLatestSoon(hub.progress(group));
            }
        }
        judgeViewAfter(poll, hello, identity);
    }

    private void judgeViewAfter(long poll, Hello hello, Identity identity) {
        if (closed) {
            return;
        }
        Routes routes = services.routes();
        // The clock must be read after the answers, as they set it.
        boolean knowsTheTime = routes.hub().hasHeardAllGroupsAfter(poll);
        if (!routes.isImpossible(hello.view())) {
            findShares(hello, identity);
        } else if (knowsTheTime) {
            ifIdsAgree(hello, () -> showToLeaders(hello));
        } else {
            routes.loop().schedule(routes.silence().tickMicros(), () -> judgeViewAfter(poll, hello, identity));
        }
    }

    /** No session can serve such a view, but its bookmarks must still reach the groups that have lost them. */
    private void showToLeaders(Hello hello) {
        var bookmarks = new Bookmarks(services.routes(), services.catalog(), number, outlet::send);
        bookmarks.take(hello.bookmarks());
        dismiss(bookmarks.askLeaders() ? AHEAD_OF_THE_CLUSTER : Bookmarks.FORGED);
    }

    private static Problem wrongVersion(Versions offered) {
        return new Problem(
                Code.WRONG_VERSION,
                "the client speaks protocol %s, and the gateway %s: use the client library of the servers' release"
                        .formatted(offered, Versions.CLIENT));
    }

    private @Nullable Problem problemWith(Hello hello) {
        var offered = new Versions(hello.version(), hello.newestVersion());
        if (!offered.overlaps(Versions.CLIENT)) {
            return wrongVersion(offered);
        }
        if (!offered.overlaps(spokenVersions())) {
            return new Problem(Code.TRY_ELSEWHERE, "this client can be served once all servers have been upgraded");
        }
        // A process trusts any welcome. A gateway is closed until it knows its cluster, so that is asked first.
        Problem closedBecause = services.reception().whyClosed();
        long cluster = services.catalog().cluster();
        if (hello.cluster() != 0
                && cluster != 0
                && hello.cluster() != cluster
                && !services.catalog().predecessors().contains(hello.cluster())) {
            return new Problem(
                    Code.WRONG_CLUSTER, "this is not the cluster that the client's copies came from; connect afresh");
        }
        if (closedBecause != null && !(hello.operator() && admitsOperator(hello, closedBecause))) {
            return closedBecause;
        }
        boolean isMadeUp = services.routes().isImpossible(hello.view())
                && hello.bookmarks().isEmpty();
        if (isMadeUp || hello.shares().size() > Requests.MAX_SHARES) {
            return new Problem(Code.INVALID, "the view lies far in the future, or has too many shares");
        }
        return null;
    }

    /** A newer version may need something of other servers, so it waits until the cluster has switched. The two versions rise together. */
    private Versions spokenVersions() {
        int cluster = services.catalog().clusterVersion();
        return new Versions(
                ToGateway.VERSION, Math.max(ToGateway.VERSION, Math.min(cluster, Versions.CLIENT.newest())));
    }

    /** An operator must be able to ask for the status, which says what is wrong. */
    private boolean admitsOperator(Hello hello, Problem closedBecause) {
        return closedBecause.equals(Reception.CUT_OFF)
                || (closedBecause.equals(services.catalog().fork())
                        && hello.shares().isEmpty());
    }

    /** Goes on unless the process has its ids for shares from another history of the directory. */
    private void ifIdsAgree(Hello hello, Runnable nextStep) {
        Catalog catalog = services.catalog();
        for (SignedBookmark signed : hello.bookmarks()) {
            if (signed.group() == Directory.GROUP && !catalog.agreesWith(signed.bookmark())) {
                if (catalog.hasSigned(signed)) {
                    catalog.judge(signed.bookmark(), services.routes().loop(), whileOpen(held -> nextStep.run()));
                } else {
                    dismiss(Bookmarks.FORGED);
                }
                return;
            }
        }
        nextStep.run();
    }

    private void findShares(Hello hello, Identity identity) {
        firstIdentity = identity;
        if (hello.shares().isEmpty()) {
            ifIdsAgree(hello, () -> welcome(hello, identity, List.of()));
        } else {
            // The search may bring a newer directory, so the bookmark is judged after it.
            Answer<List<ShareEntry>> found = Answer.of(
                    shares -> {
                        if (!closed) {
                            ifIdsAgree(hello, () -> welcome(hello, identity, shares));
                        }
                    },
                    problem -> ifIdsAgree(hello, () -> dismiss(problem)));
            services.catalog().findByIds(hello.shares(), services.routes().loop(), found);
        }
    }

    private void welcome(Hello hello, Identity identity, List<ShareEntry> shares) {
        Problem problem = Rights.toBe(identity, hello.operator());
        if (problem == null) {
            problem = Rights.toOpen(identity, hello.operator(), shares, services.catalog());
        }
        if (problem == null && isUseless(hello, shares)) {
            problem = OUT_OF_REACH;
        }
        // Without access control every process is the same admin, so an admin's sessions each count for themselves.
        Object holder = identity.isAdmin() ? this : identity.owner();
        var room = new RoomForShares(services.openShares(), holder);
        if (problem == null && !hello.operator() && !room.tryCover(shares.size())) {
            problem = new Problem(Code.TRY_ELSEWHERE, RoomForShares.LACKING);
        }
        if (problem != null || !services.reception().tryEnterAs(identity)) {
            room.giveBack();
            dismiss(problem != null ? problem : Reception.FULL_FOR_IDENTITY);
            return;
        }
        Catalog catalog = services.catalog();
        silenceMicros = 0;
        // A shortcut's frames are few and short, and others wait for each of them.
        if (!hello.isSecondSession()) {
            outlet.paceByReceipts(services.routes().silence(), services.lateness());
        }
        link.belongsTo(holder);
        inbox.chargeTo(holder);
        outlet.count(new UnreadReplies(
                services.replies(), holder, () -> services.routes().loop().execute(() -> dismiss(UNREAD))));
        gatewaysTold = catalog.gateways();
        commitLimitTold = services.fullHeaps().commitLimit();
        int version = Math.min(hello.newestVersion(), spokenVersions().newest());
        versionTold = version;
        outlet.speak(version);
        awaitedVersion = hello.isSecondSession() ? 0 : hello.newestVersion();
        isShortcut = hello.isSecondSession();
        outlet.send(new Welcome(
                catalog.cluster(),
                identity.owner(),
                services.routes().hub().loggedTime(),
                gatewaysTold,
                commitLimitTold,
                version > hello.version() ? version : 0,
                catalog.gatewayOn(services.routes().self())));
        session = new Session(
                number, services, outlet, address, identity, hello, shares, room, this::dismiss, this::tellOfSwitch);
        session.frames().tellOfDeleted(hello.shares(), shares);
        session.askAboutBookmarks();
    }

    /** While a group is down, all its processes ask other gateways for its shares. Those would be copied for nobody when it returns. */
    private boolean isUseless(Hello hello, List<ShareEntry> shares) {
        return hello.isSecondSession()
                && !shares.isEmpty()
                && shares.stream().allMatch(share -> services.routes().wasJustUnreachable(share.group()));
    }

    private <T> Answer<T> whileOpen(Consumer<T> nextStep) {
        return Answer.of(
                value -> {
                    if (!closed) {
                        nextStep.accept(value);
                    }
                },
                this::dismiss);
    }

    private void beforeFlush() {
        if (session != null) {
            session.sendHeldPulse();
            session.frames().beforeFlush();
            // On a lane that is far behind, both the probes and the ticks wait in its queue.
            session.pulseIfProbesAreHeldUp(
                    silenceMicros <= services.routes().silence().probeMicros());
        }
    }

    @Override
    public void onDrained() {
        silenceMicros = 0;
        outlet.drained();
        if (session != null) {
            session.frames().stir();
        }
    }

    @Override
    public void onClosed(String reason) {
        LOG.debug("Session {} has lost its link: {}", number, reason);
        close();
    }

    void tick(long tickMicros) {
        silenceMicros = (throttle.isResting() ? 0 : silenceMicros) + tickMicros;
        throttle.tick(tickMicros);
        if (!throttle.isResting()) {
            takePackets();
        }
        if (closed) {
            return;
        }
        long patienceMicros = services.routes().silence().patienceMicros();
        if (!isSilent()) {
            excusedMicros = 0;
        } else if (session != null && (session.holdsLongTurn() || silenceMicros <= session.announcedSilenceMicros())) {
            excusedMicros = silenceMicros;
        }
        if (silenceMicros - excusedMicros > (session == null ? patienceMicros : 2 * patienceMicros)) {
            services.counts().sessionsDropped++;
            dismiss(new Problem(Code.TRY_ELSEWHERE, "the session has been silent for too long"));
        } else if (session != null) {
            if (isSilent()) {
                session.onSilence();
            }
            // A shortcut whose turn has begun probes with each of its process's ticks.
            boolean isIdle =
                    isShortcut && silenceMicros > services.routes().silence().lateProbeMicros();
            if (!isIdle || (number + ++ticks) % IDLE_SHORTCUT_TICKS == 0) {
                lookAfter(session, tickMicros);
            }
        }
    }

    private void lookAfter(Session session, long tickMicros) {
        tellOfGateways();
        tellOfCommitLimit();
        tellOfSwitch();
        session.pulseIfProbesAreHeldUp(silenceMicros <= tickMicros);
        session.promptForLeases(silenceMicros);
        session.frames().tick();
        session.askAboutBookmarks();
        Problem lackOfRoom = session.frames().shares().lackOfRoom();
        if (lackOfRoom != null) {
            dismiss(lackOfRoom);
        }
        session.checkToken();
    }

    @Override
    public boolean isStillAdmitted() {
        if (!closed && session != null) {
            session.checkToken();
        }
        return !closed;
    }

    boolean isShortcut() {
        return isShortcut;
    }

    /** A live process probes far more often. A dead one must not keep others waiting for all of a long lease. */
    boolean isSilent() {
        return silenceMicros > services.routes().silence().downMicros();
    }

    private void tellOfGateways() {
        List<String> gateways = services.catalog().gateways();
        if (!gateways.equals(gatewaysTold)) {
            outlet.send(new ToProcess.Gateways(gateways));
        }
        // The very same list is compared at no cost.
        gatewaysTold = gateways;
    }

    /** A session can outlast a rolling upgrade by months, and its process needs the new version for some of its checks. */
    private void tellOfSwitch() {
        int version = awaitedVersion > versionTold
                ? Math.min(awaitedVersion, spokenVersions().newest())
                : 0;
        if (version > versionTold) {
            versionTold = version;
            outlet.speak(version);
            outlet.send(new ToProcess.Switched(version));
        }
    }

    private void tellOfCommitLimit() {
        int commitLimit = services.fullHeaps().commitLimit();
        if (commitLimit != commitLimitTold) {
            commitLimitTold = commitLimit;
            outlet.send(new ToProcess.CommitLimit(commitLimit));
        }
    }

    /** Tells the process why its session ends, and ends it. */
    void dismiss(Problem problem) {
        if (!closed) {
            LOG.debug("Session {} is ended: {}", number, problem);
            services.accessLog().onRefused(firstIdentity, address, problem);
            outlet.send(new Goodbye(problem));
            close();
        }
    }

    private void close() {
        if (closed) {
            return;
        }
        closed = true;
        inbox.clear();
        if (entered) {
            services.reception().leave();
        }
        if (session != null) {
            services.reception().leaveAs(session.identity());
            session.close();
        }
        outlet.close();
        onClosed.accept(this);
    }
}
