package dev.hawser.client.connection;

import dev.hawser.ConnectionState;
import dev.hawser.client.ClientSettings;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session with some gateway. Its {@link AddressBook} says which to dial when it has none, its {@link RouteChooser} when to leave
 * the one that it has, and its {@link Health} how well that goes.
 */
public final class Connection {
    /** A gateway from before ranges of versions fails on the first byte of a hello, and so never compares them. */
    private static final Problem UNKNOWN_HELLO = new Problem(Problem.Code.MALFORMED, "unknown kind of message 120");

    private static final Problem TOO_OLD = new Problem(
            Problem.Code.WRONG_VERSION,
            "the client speaks protocol " + Versions.CLIENT
                    + ", and the gateway version 7 or older. Use the client of the cluster's release");

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final ConnectionTuning tuning;
    private final Loop loop;
    private final Queue<Runnable> forNextProbe = new ArrayDeque<>();
    private final Dialer dialer;
    private final Listener listener;
    private final ClientSettings settings;
    private final Tokens tokens;
    private final Probes probes = new Probes();
    private final Bookmarks bookmarks = new Bookmarks();
    private final FarSide farSide = new FarSide(this);
    private final Health health;
    private final RouteChooser.Memory moves = new RouteChooser.Memory();
    private final Alarm redial;
    private final SessionFailures failures;

    private @Nullable Timer ticker;
    private @Nullable Session session;
    private @Nullable Session former;
    private @Nullable RouteChooser chooser;
    private @Nullable AddressBook addresses;
    private int turnsAwaited;
    private boolean hasHotKeys;
    private volatile long cluster;
    private volatile int version;
    private volatile boolean hasOverloadToReport;

    public Connection(ClientSettings settings, Loop loop, Dialer dialer, Listener listener) {
        this.settings = settings;
        tuning = settings.tuning().connection();
        this.loop = loop;
        this.dialer = dialer;
        this.listener = listener;
        failures = new SessionFailures(settings.addresses());
        health = new Health(loop, tuning, probes, state -> {
            failures.onState(state);
            listener.onState(state);
        });
        tokens = new Tokens(settings.token(), settings.spareExecutor(), loop);
        redial = new Alarm(loop, this::dial);
    }

    public void start() {
        ticker = loop.every(tuning.tickMicros(), this::tick);
        dial();
    }

    /** Has the next probe tell the gateway that a call was refused as overload. Any thread may call it. */
    public void reportOverload() {
        hasOverloadToReport = true;
    }

    /** Returns the state. Any thread may call it. */
    public ConnectionState state() {
        return health.state();
    }

    /** Returns why the last session ended, and how each try for another has failed. Any thread may call it. */
    public Problem trouble() {
        return failures.trouble();
    }

    public ConnectionTuning tuning() {
        return tuning;
    }

    public Probes probes() {
        return probes;
    }

    /** Tells whether a gateway has answered lately. */
    public boolean isAnswering() {
        return health.isAnswering();
    }

    /** Tells whether commits are taken on. Just after a pause, they wait for a session rather than be refused on old news. */
    public boolean takesCommits() {
        return isAnswering() || (state() == ConnectionState.DISCONNECTED && !isUp() && health.hasJustWoken());
    }

    /** Tells whether the process has just been paused, so that what it knows of the cluster is old. */
    public boolean hasJustWoken() {
        return health.hasJustWoken();
    }

    /** Tells whether a gateway has sent the process away since its last welcome. Mere silence may be the process's own network. */
    public boolean wasSentAway() {
        return addresses().hasBeenRefused();
    }

    /** Tells whether there is a session to send on. */
    public boolean isUp() {
        return session != null && session.isWelcomed();
    }

    /** Tells whether there is a session that takes new attempts. One that is about to be left only answers those that it has. */
    public boolean isStaying() {
        return isUp() && (chooser == null || !chooser.isLeaving());
    }

    public void onCallEnded() {
        if (chooser != null) {
            chooser.onCallEnded();
        }
    }

    /** Hears that a call has asked for a turn, or has ceased to await or hold it. Others may queue behind it meanwhile. */
    public void onTurn(boolean isAwaited) {
        turnsAwaited += isAwaited ? 1 : -1;
        tellUrgency();
    }

    /** Hears whether the process writes hot keys. Each moment that its frames and attempts wait then makes a conflict likelier. */
    public void onHotKeys(boolean hasAny) {
        if (hasHotKeys != hasAny) {
            hasHotKeys = hasAny;
            tellUrgency();
        }
    }

    private void tellUrgency() {
        if (session != null) {
            session.setUrgent(hasHotKeys || turnsAwaited > 0);
        }
    }

    public boolean isCongested() {
        return session != null && session.isCongested();
    }

    public boolean hasUnavailableShares() {
        return !health.reachesAllShares();
    }

    /** Returns the shares of which the gateway last said that it cannot reach their groups. */
    public Set<Integer> unavailable() {
        return health.unavailable();
    }

    /** Tells whether the gateway has said that it cannot reach the share's group. After a pause, it is asked again. */
    public boolean isUnavailable(int share) {
        return health.isUnavailable(share);
    }

    /** Returns the cluster's id, or 0 before the first welcome. */
    public long cluster() {
        return cluster;
    }

    /** Tells whether a gateway has named the version. All servers then read it, and a cluster never goes back. Any thread may ask. */
    public boolean speaks(int wanted) {
        return version >= wanted;
    }

    public void onSwitched(int newer) {
        version = Math.max(version, newer);
    }

    public ToGateway.Hello completed(ToGateway.Hello hello) {
        return hello.with(bookmarks.all()).speakingUpTo(Versions.CLIENT.newest());
    }

    /** Returns false if the shortcut must be given up, as it may bring another history than the main session. */
    public boolean takeShortcutsBookmarks(List<SignedBookmark> brought) {
        return bookmarks.noteFromShortcut(brought);
    }

    /** Returns how far the process has seen each group, by any session. */
    public List<SignedBookmark> bookmarks() {
        return bookmarks.all();
    }

    /** Tells whether the main session is with this gateway. */
    public boolean isWith(String address) {
        return session != null && session.address().equals(address);
    }

    public String token() {
        return tokens.current();
    }

    /** Tells whether a second session may be had with a gateway that the cluster has named. */
    public boolean mayAlsoDial(String address) {
        return session != null
                && session.isWelcomed()
                && !session.address().equals(address)
                && (settings.learnsGateways() || addresses().isGiven(address));
    }

    public void reconnect(String reason) {
        if (session != null) {
            leaveFor(session, session.address(), reason);
        }
    }

    /** A candidate has answered, so the process is not cut off, and gets its full time to start the next session. */
    void switchTo(String address, String reason) {
        if (session != null) {
            health.onSignOfLife();
            if (!session.isWelcomed()) {
                addresses().onOvertaken();
            }
            String chosen = addresses().chooseAfterAnswerOf(address);
            addresses().onAnswered();
            leaveFor(session, chosen, reason);
        }
    }

    /** Switches because the gateway has asked the process to, and not for any fault. */
    void moveAsAsked(String address, String reason) {
        listener.onMovingAsAsked();
        switchTo(address, reason);
    }

    /** Returns the hello of a session that could take over without a break, or null if none could just now. */
    ToGateway.@Nullable Hello helloOfSuccessor() {
        return settings.operator() ? null : listener.helloOfSuccessor(cluster, tokens.current());
    }

    /** Makes a session that has just been welcomed the main one, or returns false if the process has other shares than its hello. */
    boolean moveTo(Session successor, ToProcess.Welcome welcome, String reason) {
        Session left = session;
        if (left == null || welcome.cluster() != cluster || !listener.canHandOverTo(successor.hello())) {
            return false;
        }
        listener.onMovingAsAsked();
        failures.onLost(left, leaving(left, reason), loop.nowMicros());
        closeFormer();
        former = left;
        left.handTo(new Former());
        left.flush();
        if (!listener.awaitsUrgentAnswer()) {
            closeFormer();
        }
        forgetSession();
        listener.onSessionLost();

        addresses().turnTo(successor.address());
        addresses().next();
        session = successor;
        successor.handTo(new Main(false));
        chooser = new RouteChooser(loop, tuning, this, successor, moves);
        bookmarks.onMainSessionBegunAt(successor.hello().bookmarks());
        listener.onSuccessor(successor.hello());
        onWelcome(successor, welcome);
        return true;
    }

    private void closeFormer() {
        if (former != null) {
            former.close();
            former = null;
        }
    }

    private static Problem leaving(Session left, String reason) {
        return new Problem(Problem.Code.UNAVAILABLE, "Left gateway " + left.address() + ", as " + reason + ".");
    }

    private void leaveFor(Session current, String address, String reason) {
        abandon(current, leaving(current, reason));
        addresses().turnTo(address);
        // Turns may be waiting, so there is no pause.
        redial.ringBy(loop.nowMicros());
    }

    public void send(ToGateway message) {
        send(message.encode());
        if (message instanceof ToGateway.KeepLease word && state() != ConnectionState.CLOSED) {
            farSide.repeat(word);
        }
    }

    /** Sends at the end of this pass of the loop, or drops the message if there is no session. */
    public void send(byte[] message) {
        if (session != null && session.isWelcomed() && state() != ConnectionState.CLOSED) {
            // The message may rest on what a shortcut has brought.
            List<SignedBookmark> news = bookmarks.takeUnknownToMainSession();
            if (!news.isEmpty()) {
                session.send(new ToGateway.Bookmarks(news).encode());
            }
            session.send(message);
        }
    }

    public void flush() {
        if (session != null) {
            session.flush();
        }
    }

    /** Does the part of closing that the application sees. Nothing is sent after it. */
    public void markClosed(Problem why) {
        failures.onClosed(why);
        health.close();
    }

    public void close(Problem why) {
        failures.onClosed(why);
        redial.cancel();
        if (ticker != null) {
            ticker.cancel();
        }
        if (session != null) {
            session.flush();
            endSession(session);
        }
        health.close();
    }

    /** Closes likewise, but gets these words to some gateway. The result completes when the links have ended too. */
    public CompletableFuture<@Nullable Void> closeSaying(List<ToGateway> lastWords, Problem why) {
        Session last = isUp() ? session : null;
        if (last != null) {
            closeFormer();
            forgetSession();
        }
        close(why);
        return new Farewell(
                        loop,
                        tuning.tickMicros(),
                        lastWords,
                        addresses().all(),
                        (address, owner) -> dial(address, emptyHello(), tuning.deadTicks(), owner))
                .begin(last);
    }

    /** Made on first use, because shuffling needs the loop's randomness and the constructor runs on another thread. */
    AddressBook addresses() {
        if (addresses == null) {
            addresses = new AddressBook(settings.addresses(), tuning, loop.random());
        }
        return addresses;
    }

    int unavailableShares() {
        return health.unavailableShares();
    }

    boolean holdsNothing() {
        return listener.holdsNothing();
    }

    boolean awaitsUrgentAnswer() {
        return listener.awaitsUrgentAnswer();
    }

    ToGateway.Hello helloAhead() {
        return listener.helloAhead(cluster, tokens.current());
    }

    /** Returns a hello ahead for only those shares that the present gateway cannot reach. */
    ToGateway.Hello helloForUnavailable() {
        ToGateway.Hello all = helloAhead();
        List<Integer> shares =
                all.shares().stream().filter(unavailable()::contains).toList();
        return shares.isEmpty()
                ? emptyHello()
                : new ToGateway.Hello(all.version(), all.cluster(), all.token(), all.view(), shares, all.role());
    }

    ToGateway.Hello emptyHello() {
        return new ToGateway.Hello(ToGateway.VERSION, cluster, tokens.current(), 0, List.of());
    }

    Session dial(String address, ToGateway.Hello hello, int patienceTicks, Session.Listener owner) {
        int welcomeTicks = patienceTicks
                + tuning.dialTicks(probes.roundTripMicros(), addresses().wasLastUnanswered());
        return new Session(loop, dialer, address, completed(hello), welcomeTicks, tuning.deadTicks(), owner);
    }

    private void dial() {
        int patienceTicks = addresses().welcomePatienceTicks();
        String address = addresses().next();
        boolean onlyAsks = (addresses().isInOutage() || addresses().mayBeCutOff())
                && !addresses().isBest(address);
        ToGateway.Hello hello = onlyAsks ? emptyHello() : listener.hello(cluster, tokens.current());
        session = dial(
                address,
                settings.operator() ? hello.as(ToGateway.Hello.Role.OPERATOR) : hello,
                patienceTicks,
                new Main(onlyAsks));
        chooser = new RouteChooser(loop, tuning, this, session, moves);
        takeLastChanceIfDue();
    }

    private void takeLastChanceIfDue() {
        if (chooser != null && !isUp() && health.takeLastChance()) {
            chooser.onLastChance();
        }
    }

    /** Notes that a candidate has answered, which gives the process its full time to start a session. */
    void onAnswerOf(String address) {
        addresses().noteAnswerOf(address);
        health.onSignOfLife();
    }

    private void tick() {
        tokens.refreshIfDue();
        if (health.tickAndWasPaused()) {
            // The back-off was earned by an outage that may be long over.
            addresses().forgetFailures();
        }
        if (session != null && session.tickAndIsDead()) {
            if (!session.isWelcomed()) {
                addresses().onUnanswered();
            }
            abandon(session, "it does not answer");
        } else if (session != null && chooser != null) {
            if (session.isWelcomed()) {
                tend(session);
            }
            // After a pause, one frozen gateway would use up all the time that commits wait. At other times a slow
            // welcome is more likely a herd's doing, which candidates would add to.
            if (session.isWelcomed() || health.hasJustWoken()) {
                chooser.onAsked();
            } else if (addresses().areManySilent()) {
                chooser.onManySilent();
            } else if (addresses().firstToAnswer() != null) {
                chooser.onAnotherHasAnswered();
            } else if (addresses().hasBeenRefused() && !addresses().isGiven(session.address())) {
                chooser.onLearnedIsSilent();
            } else if (!addresses().mayDialsBeSlow()) {
                chooser.onHelloMayBeLost();
            }
            takeLastChanceIfDue();
            chooser.tick();
        }
        farSide.tick();
        health.review();
        listener.onTick();
    }

    private void tend(Session current) {
        current.renew(tokens.current());
        probe();
        if (current.ageTicks() >= tuning.settledTicks()) {
            addresses().forgetFailures();
            if (health.reachesAllShares()) {
                addresses().restartPass();
            }
        }
    }

    /** Sends a probe ahead of the next tick, for a caller that waits for a fresh view, unless one is still unanswered. */
    public void probeEarly() {
        if (isUp() && probes.isAnyAnsweredAfter(probes.latest() - 1)) {
            probe();
        }
    }

    /** Runs the task with the next probe, so that what it sends costs a busy gateway no packet of its own. */
    public void withNextProbe(Runnable task) {
        forNextProbe.add(task);
    }

    private void probe() {
        if (session != null) {
            session.giveReceipt();
        }
        if (hasOverloadToReport) {
            hasOverloadToReport = false;
            send(new ToGateway.Overloaded());
        }
        if (health.isShortOfTime() && speaks(ToGateway.Busy.FIRST_VERSION)) {
            send(new ToGateway.Busy());
        }
        while (!forNextProbe.isEmpty()) {
            forNextProbe.remove().run();
        }
        send(new ToGateway.Probe(probes.next(Moment.now(loop))));
    }

    private void onMessage(Session from, ToProcess message) {
        if (message instanceof ToProcess.Welcome welcome) {
            onWelcome(from, welcome);
        } else if (message instanceof ToProcess.Goodbye goodbye) {
            onGoodbye(from, goodbye.problem().equals(UNKNOWN_HELLO) ? TOO_OLD : goodbye.problem());
        } else if (message instanceof ToProcess.Closing && chooser != null) {
            chooser.onNotice();
        } else if (message instanceof ToProcess.Referral referral && chooser != null) {
            chooser.onReferral(referral);
        } else if (message instanceof ToProcess.OutOfTouch named && chooser != null) {
            chooser.onOutOfTouch(named.gateways());
            farSide.setGateways(addresses().mayLeadTo(named.gateways(), from.address()));
        } else if (message instanceof ToProcess.Fallbacks fallbacks) {
            addresses().rank(fallbacks.gateways(), from.address());
            moves.isDearToMove = fallbacks.dearToMove();
        } else if (message instanceof ToProcess.Gateways gateways) {
            onGateways(from, gateways.addresses());
        } else if (message instanceof ToProcess.Bookmarks brought) {
            List<Integer> elected = bookmarks.groupsInANewEra(brought.bookmarks());
            if (!bookmarks.noteFromMainSession(brought.bookmarks())) {
                abandon(from, "it has entered another era, and has yet to check what a shortcut has brought");
            }
            elected.forEach(listener::onNewLeader);
        } else if (message instanceof ToProcess.Pulse pulse) {
            closeFormer();
            probes.onAnswered(pulse.probe(), loop.nowMicros() - pulse.heldMicros());
            health.onPulse(pulse.unavailable());
            if (chooser != null) {
                chooser.onPulse(pulse);
            }
            listener.onMessage(pulse);
        } else {
            if (chooser != null && (message instanceof ToProcess.FrameEnd || message instanceof ToProcess.FramePart)) {
                chooser.onFrame();
            }
            listener.onMessage(message);
        }
    }

    private void onWelcome(Session from, ToProcess.Welcome welcome) {
        if (cluster != 0 && cluster != welcome.cluster()) {
            // A gateway welcomes a process of another cluster only if it has all of that. The old one refuses the new
            // id.
            LOG.info(
                    "Moved over to cluster {}, which was recovered without loss from the one before.",
                    "%016x".formatted(welcome.cluster()));
            addresses().onMovedOver(from.address());
        }
        cluster = welcome.cluster();
        onSwitched(welcome.version());
        addresses().onWelcomed();
        failures.onWelcomed();
        tellUrgency();
        probes.onWelcome();
        onGateways(from, welcome.gateways());
        probe();
        health.review();
        listener.onWelcome(welcome);
    }

    /** A gateway keeps only those of the given addresses that it knows, so it is told them again when it knows of more. */
    private void onGateways(Session from, List<String> gateways) {
        addresses().onAdvertised(gateways);
        if (settings.learnsGateways()) {
            addresses().learn(gateways);
        }
        // A lone address that is no gateway's own may be a load balancer's.
        boolean mayLeadElsewhere = !gateways.isEmpty() && !gateways.contains(from.address());
        if (mayLeadElsewhere || !settings.addresses().equals(List.of(from.address()))) {
            send(new ToGateway.MayMove(settings.addresses()));
        }
    }

    private void onGoodbye(Session from, Problem problem) {
        var told = new Problem(problem.code(), "Gateway " + from.address() + " says: " + problem.text());
        addresses().onRefused();
        abandon(from, told);
        // An address that was only learned may since have gone to some other cluster, which says nothing about ours.
        // Nor does a given one, while another may still lead to ours.
        boolean counts = problem.code() == Problem.Code.WRONG_CLUSTER
                ? addresses().allLeadElsewhereWith(from.address())
                : addresses().isGiven(from.address());
        if (counts) {
            listener.onRejected(told);
        }
    }

    /**
     * Notes that a second session's gateway has answered a probe. The process is then not cut off, so if the main session has
     * stalled, it gets its full time to find another before it refuses commits.
     */
    public void onAnsweredElsewhere() {
        if (isUp()) {
            health.onSignOfLife();
        }
    }

    private void abandon(Session lost, String reason) {
        abandon(lost, new Problem(Problem.Code.UNAVAILABLE, "Gateway " + lost.address() + " failed: " + reason + "."));
    }

    private void abandon(Session lost, Problem problem) {
        failures.onLost(lost, problem, loop.nowMicros());
        endSession(lost);
        tokens.refresh();
        redial.ringBy(loop.nowMicros() + addresses().failAndDrawMicros());
        listener.onSessionLost();
    }

    private void endSession(Session ending) {
        ending.close();
        closeFormer();
        forgetSession();
    }

    private void forgetSession() {
        farSide.setGateways(List.of());
        bookmarks.onMainSessionEnded();
        if (chooser != null) {
            chooser.close();
        }
        session = null;
        chooser = null;
    }

    /** Hears the session that a successor has replaced, for one more round trip, so that the confirmations on their way still count. */
    private final class Former implements Session.Listener {
        @Override
        public void onMessage(Session from, ToProcess message) {
            if (message instanceof ToProcess.Committed) {
                listener.onMessage(message);
            } else if (message instanceof ToProcess.Bookmarks brought
                    && !bookmarks.noteFromShortcut(brought.bookmarks())) {
                closeFormer();
            }
        }

        @Override
        public void onLost(Session lost, String why) {
            closeFormer();
        }
    }

    /** Hears the main session. During an outage or a silence that may only ask whether the gateway would take one. */
    private final class Main implements Session.Listener {
        private final boolean onlyAsks;

        Main(boolean onlyAsks) {
            this.onlyAsks = onlyAsks;
        }

        @Override
        public void onMessage(Session from, ToProcess message) {
            if (!onlyAsks || !(message instanceof ToProcess.Welcome)) {
                Connection.this.onMessage(from, message);
            } else if (addresses().isInOutage()) {
                endSession(from);
                addresses().onOutageOver();
                redial.ringBy(loop.nowMicros());
            } else {
                switchTo(from.address(), "it was only asked whether it answers");
            }
        }

        @Override
        public void onLost(Session lost, String why) {
            if (lost.isWelcomed()
                    && lost.ageTicks() >= tuning.settledTicks()
                    && addresses().isBest(lost.address())) {
                addresses().turnTo(lost.address());
            }
            abandon(lost, why);
        }

        @Override
        public void onHeard() {
            if (chooser != null) {
                chooser.onHeard();
            }
        }

        @Override
        public void onSignOfLife() {
            if (!onlyAsks) {
                health.onSignOfLife();
            }
        }

        @Override
        public void onDrained() {
            listener.onDrained();
        }
    }

    /** The rest of the client, as its connection sees it. */
    public interface Listener {
        /** Says what the process holds, to start a session. */
        ToGateway.Hello hello(long cluster, String token);

        /** Says what the process holds, so that a gateway gets ready for it. This changes nothing in the process. */
        ToGateway.Hello helloAhead(long cluster, String token);

        /** Says the same for a session that begins beside the present one, or returns null while some share has to rejoin. */
        ToGateway.@Nullable Hello helloOfSuccessor(long cluster, String token);

        boolean canHandOverTo(ToGateway.Hello successors);

        /** Such a session has become the main one, and its welcome follows. Its frames start at the view of this hello. */
        void onSuccessor(ToGateway.Hello hello);

        /** Tells whether the process has no share yet. */
        boolean holdsNothing();

        /** Tells whether some call awaits an answer, or the sight of its commit, that another session might bring too late. */
        boolean awaitsUrgentAnswer();

        /** A session has begun. Nothing that was sent before is known to it. */
        void onWelcome(ToProcess.Welcome welcome);

        void onMessage(ToProcess message);

        void onDrained();

        /** Comes a few times a second, with or without a session. */
        void onTick();

        /** The session is about to be given up for another, at its gateway's wish. */
        void onMovingAsAsked();

        void onSessionLost();

        void onNewLeader(int group);

        /** A gateway has ended or declined a session. Another is tried, unless the listener closes the connection. */
        void onRejected(Problem problem);

        void onState(ConnectionState state);
    }
}
