package dev.hawser.client.connection;

import dev.hawser.ConnectionState;
import dev.hawser.client.ClientSettings;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a session with some gateway. Its {@link Itinerary} says with which, and its {@link Health} how well that goes. */
public final class Connection {
    private static final long TICK_MICROS = Micros.ofMillis(250);

    /** Ten seconds, in which a gateway that has just started can copy the shares of a full port. */
    private static final int REFERRAL_TICKS = 40;

    private final Loop loop;
    private final Dialer dialer;
    private final Listener listener;
    private final ClientSettings settings;
    private final Tokens tokens;
    private final Probes probes = new Probes();
    private final Health health;
    private final Itinerary itinerary;
    private final Lookout lookout;
    private final Alarm redial;
    private final Troubles troubles;

    private @Nullable Timer ticker;
    private @Nullable Session session;
    private long cluster;

    public Connection(ClientSettings settings, Loop loop, Dialer dialer, Listener listener) {
        this.settings = settings;
        this.loop = loop;
        this.dialer = dialer;
        this.listener = listener;
        health = new Health(loop, listener::onState);
        itinerary = new Itinerary(settings, loop);
        tokens = new Tokens(settings.token(), settings.executor(), loop);
        lookout = new Lookout(loop, probes, this::scoutFor);
        redial = new Alarm(loop, this::dial);
        troubles = new Troubles(settings.addresses());
    }

    public void start() {
        ticker = loop.every(TICK_MICROS, this::tick);
        dial();
    }

    /** Returns the state. Any thread may call it. */
    public ConnectionState state() {
        return health.state();
    }

    /** Returns why the last session ended, or could not be had. Any thread may call it. */
    public Problem trouble() {
        return troubles.latest();
    }

    /** Says how each given address last failed, as one that is down could hide the reason. Any thread may call it. */
    public String troubleByAddress() {
        return troubles.byAddress();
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

    /** Tells whether there is a session to send on. */
    public boolean isUp() {
        return session != null && session.isWelcomed();
    }

    public boolean isCongested() {
        return session != null && session.isCongested();
    }

    public boolean hasUnavailableShares() {
        return !health.reachesAllShares();
    }

    /** Tells whether the gateway has said that it cannot reach the share's group. After a pause, it is asked again. */
    public boolean isUnavailable(int share) {
        return health.isUnavailable(share);
    }

    /** Returns the cluster's id, or 0 before the first welcome. */
    public long cluster() {
        return cluster;
    }

    public String token() {
        return tokens.current();
    }

    /** Tells whether a second session may be had with a gateway that the cluster has named. */
    public boolean mayAlsoDial(String address) {
        return session != null && session.isWelcomed() && !session.address.equals(address) && itinerary.allows(address);
    }

    public void reconnect(String reason) {
        if (session != null) {
            moveAtOnce(session, session.address, reason);
        }
    }

    private void moveAtOnce(Session current, String address, String reason) {
        itinerary.turnTo(address);
        abandon(
                current,
                new Problem(Problem.Code.UNAVAILABLE, "Left gateway " + current.address + ", as " + reason + "."));
        // The gateway has not failed, and turns may be waiting, so there is no pause.
        redial.ringBy(loop.nowMicros());
    }

    public void send(ToGateway message) {
        send(message.encode());
    }

    /** Sends at the end of this turn of the loop, or drops the message if there is no session. */
    public void send(byte[] message) {
        if (session != null && session.isWelcomed()) {
            session.send(message);
        }
    }

    public void flush() {
        if (session != null) {
            session.flush();
        }
    }

    public void close(Problem why) {
        troubles.onClosed(why);
        redial.cancel();
        lookout.onSessionEnded();
        if (ticker != null) {
            ticker.cancel();
        }
        if (session != null) {
            session.flush();
            session.close();
            session = null;
        }
        health.close();
    }

    private void dial() {
        int patienceTicks = itinerary.welcomePatienceTicks();
        ToGateway.Hello hello = listener.hello(cluster, tokens.current());
        session = new Session(
                this,
                loop,
                dialer,
                itinerary.next(),
                settings.operator() ? hello.as(ToGateway.Hello.Role.OPERATOR) : hello,
                patienceTicks);
    }

    private void tick() {
        tokens.refreshIfDue();
        if (health.tickAndWasPaused()) {
            itinerary.onWoken();
        }
        if (session != null && session.tickAndIsDead()) {
            abandon(session, "it does not answer");
        } else if (session != null && session.isWelcomed()) {
            tend(session);
        } else if (session != null && health.hasJustWoken()) {
            // Its patience after a pause is as short as that for a welcome, so one frozen gateway would use it all up.
            // At other times a slow welcome is more likely a herd's doing, which scouts would add to.
            lookout.onProbed(session);
        }
        health.review();
    }

    private void tend(Session current) {
        current.renew(tokens.current());
        probe();
        lookout.onProbed(current);
        current.tickMove();
        if (itinerary.tickAndShouldLeave(current.ageTicks(), health.reachesAllShares())) {
            abandon(current, "it cannot reach some of the open shares");
        }
    }

    private void probe() {
        if (session != null) {
            session.giveReceipt();
        }
        send(new ToGateway.Probe(probes.next(Moment.now(loop))));
    }

    private @Nullable Scout scoutFor(Session silent, int alreadyOut) {
        String address = itinerary.toScout(silent.address, alreadyOut);
        if (address == null) {
            return null;
        }
        var hello = new ToGateway.Hello(ToGateway.VERSION, cluster, tokens.current(), 0, List.of());
        return new Scout(dialer, address, hello, () -> {
            itinerary.turnTo(address);
            abandon(silent, "it does not answer, and another does");
        });
    }

    void onHeard() {
        lookout.onHeard();
    }

    void onMessage(Session from, ToProcess message) {
        if (message instanceof ToProcess.Welcome welcome) {
            onWelcome(from, welcome);
        } else if (message instanceof ToProcess.Goodbye goodbye) {
            onGoodbye(from, goodbye.problem());
        } else if (message instanceof ToProcess.Closing) {
            beginMove(from);
        } else if (message instanceof ToProcess.Referral referral) {
            followReferral(from, referral.gateways());
        } else if (message instanceof ToProcess.Gateways gateways) {
            itinerary.learn(gateways.addresses());
        } else if (message instanceof ToProcess.Pulse pulse) {
            probes.onAnswered(pulse.probe(), loop.nowMicros());
            health.onPulse(pulse.unavailable());
            listener.onMessage(pulse);
        } else {
            listener.onMessage(message);
        }
    }

    private void onWelcome(Session from, ToProcess.Welcome welcome) {
        if (cluster != 0 && cluster != welcome.cluster()) {
            onGoodbye(from, new Problem(Problem.Code.WRONG_CLUSTER, "It belongs to another cluster."));
            return;
        }
        cluster = welcome.cluster();
        itinerary.learn(welcome.gateways());
        if (!settings.addresses().equals(List.of(from.address))) {
            send(new ToGateway.MayMove(settings.addresses()));
        }
        probe();
        health.review();
        listener.onWelcome(welcome);
    }

    private void beginMove(Session closing) {
        closing.begin(new Move(
                dialer,
                itinerary.allBut(closing.address),
                Move.UNTIL_THE_SESSION_ENDS,
                () -> listener.helloAhead(cluster, tokens.current()),
                address -> moveAtOnce(closing, address, "it is about to stop"),
                () -> send(new ToGateway.Leave())));
    }

    private void followReferral(Session crowded, List<String> gateways) {
        // An upload would have to start again, and a gateway that is not told the shares ahead would stall the view.
        boolean isNew = listener.holdsNothing();
        boolean isCheap = !crowded.isCongested()
                && (isNew || listener.helloAhead(cluster, tokens.current()).role() == ToGateway.Hello.Role.SHORTCUT);
        crowded.begin(new Move(
                dialer,
                isCheap ? itinerary.toFollow(gateways) : List.of(),
                REFERRAL_TICKS,
                () -> listener.helloAhead(cluster, tokens.current()),
                address -> {
                    itinerary.onReferralFollowed(isNew);
                    moveAtOnce(crowded, address, "another suits this process better");
                },
                () -> send(new ToGateway.Stay())));
    }

    private void onGoodbye(Session from, Problem problem) {
        var told = new Problem(problem.code(), "Gateway " + from.address + " says: " + problem.text());
        abandon(from, told);
        // An address that was only learned may since have gone to some other cluster, which says nothing about ours.
        if (itinerary.isGiven(from.address)) {
            listener.onRejected(told);
        }
    }

    void onSignOfLife() {
        health.onSignOfLife();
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

    void onDrained() {
        listener.onDrained();
    }

    void abandon(Session lost, String reason) {
        abandon(lost, new Problem(Problem.Code.UNAVAILABLE, "Gateway " + lost.address + " failed: " + reason + "."));
    }

    private void abandon(Session lost, Problem problem) {
        troubles.onLost(lost, itinerary.isGiven(lost.address), problem, loop.nowMicros());
        lost.close();
        lookout.onSessionEnded();
        session = null;
        tokens.refresh();
        redial.ringBy(loop.nowMicros() + itinerary.failAndDrawMicros());
        listener.onSessionLost();
    }

    /** The rest of the client, as its connection sees it. */
    public interface Listener {
        /** Says what the process holds, to start a session. */
        ToGateway.Hello hello(long cluster, String token);

        /** Says what the process holds, so that a gateway gets ready for it. This changes nothing in the process. */
        ToGateway.Hello helloAhead(long cluster, String token);

        /** Tells whether the process has no share yet. */
        boolean holdsNothing();

        /** A session has begun. Nothing that was sent before is known to it. */
        void onWelcome(ToProcess.Welcome welcome);

        void onMessage(ToProcess message);

        void onDrained();

        void onSessionLost();

        /** A gateway has ended or declined a session. Another is tried, unless the listener closes the connection. */
        void onRejected(Problem problem);

        void onState(ConnectionState state);
    }
}
