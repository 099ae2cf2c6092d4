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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session with some gateway, and decides the {@link ConnectionState}.
 *
 * <p>The state follows how long no gateway has answered, not whether a link is up. A process whose gateway dies is
 * therefore never shown as disconnected if the next one answers in time.
 */
public final class Connection {
    /** A link that has been silent for this long is dropped: 1.5 s. */
    static final int DEAD_LINK_TICKS = 6;

    /** Commits are refused after this long: 1.75 s, which leaves a tick to reach the next gateway. */
    private static final int DISCONNECTED_TICKS = 7;

    private static final long TICK_MICROS = Micros.ofMillis(250);
    private static final int SETTLED_TICKS = 4;

    private final Loop loop;
    private final Dialer dialer;
    private final Listener listener;
    private final ClientSettings settings;
    private final Tokens tokens;
    private final Probes probes = new Probes();
    private final Hops hops = new Hops();
    private final Waking waking = new Waking(DISCONNECTED_TICKS - 1);
    private final Lookout lookout;
    private final Alarm redial;
    private final Backoff backoff = new Backoff();
    private final Troubles troubles;
    private @Nullable AddressBook addresses;
    private @Nullable Timer ticker;
    private @Nullable Session session;
    private long cluster;

    private int silentTicks = DISCONNECTED_TICKS;

    private Set<Integer> unavailable = Set.of();
    private volatile ConnectionState state = ConnectionState.DISCONNECTED;

    public Connection(ClientSettings settings, Loop loop, Dialer dialer, Listener listener) {
        this.settings = settings;
        this.loop = loop;
        this.dialer = dialer;
        this.listener = listener;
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
        return state;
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
        return state == ConnectionState.CONNECTED || state == ConnectionState.DEGRADED;
    }

    /** Tells whether commits are taken on. Just after a pause, they wait for a session rather than be refused on old news. */
    public boolean takesCommits() {
        return isAnswering() || (state == ConnectionState.DISCONNECTED && !isUp() && waking.isRecent(loop.nowMicros()));
    }

    /** Tells whether there is a session to send on. */
    public boolean isUp() {
        return session != null && session.isWelcomed();
    }

    public boolean isCongested() {
        return session != null && session.isCongested();
    }

    /** Tells whether the gateway has said that it cannot reach the share's group. After a pause, it is asked again. */
    public boolean isUnavailable(int share) {
        return !unavailable.isEmpty() && unavailable.contains(share) && !waking.isRecent(loop.nowMicros());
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
        return session != null
                && session.isWelcomed()
                && !session.address.equals(address)
                && (settings.learnsGateways() || addresses().isGiven(address));
    }

    public void reconnect(String reason) {
        if (session != null) {
            addresses().turnTo(session.address);
            abandon(session, reason);
            // The gateway has not failed, and turns may be waiting, so there is no pause.
            redial.ringBy(loop.nowMicros());
        }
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
        enter(ConnectionState.CLOSED);
    }

    private void dial() {
        int patienceTicks = backoff.patienceTicks(addresses().size());
        ToGateway.Hello hello = listener.hello(cluster, tokens.current());
        session = new Session(
                this,
                loop,
                dialer,
                addresses().next(),
                settings.operator() ? hello.as(ToGateway.Hello.Role.OPERATOR) : hello,
                patienceTicks);
    }

    private void tick() {
        silentTicks = Math.min(silentTicks + 1, DISCONNECTED_TICKS);
        tokens.refreshIfDue();
        if (waking.tickAndWasPaused(loop.nowMicros())) {
            // The back-off was earned by an outage that may be long over.
            backoff.reset();
        }
        if (session != null && session.tickAndIsDead()) {
            abandon(session, "it does not answer");
        } else if (session != null && session.isWelcomed()) {
            tend(session);
        }
        updateState();
    }

    private void tend(Session current) {
        current.renew(tokens.current());
        probe();
        lookout.onProbed(current);
        if (current.ageTicks() >= SETTLED_TICKS) {
            backoff.reset();
        }
        if (unavailable.isEmpty()) {
            hops.onHealthyTick();
            if (current.ageTicks() >= SETTLED_TICKS) {
                addresses().restartPass();
            }
        } else if (addresses().size() > 1 && hops.onDegradedTick(loop.random())) {
            abandon(current, "it cannot reach some of the open shares");
        }
    }

    private void probe() {
        send(new ToGateway.Probe(probes.next(loop.nowMicros())));
    }

    private @Nullable Scout scoutFor(Session silent, int alreadyOut) {
        if (alreadyOut >= addresses().size() - 1 || silent.isUploading()) {
            return null;
        }
        if (alreadyOut > 0) {
            addresses().next();
        }
        String address = addresses().peekOtherThan(silent.address);
        var hello = new ToGateway.Hello(ToGateway.VERSION, cluster, tokens.current(), 0, List.of());
        return new Scout(dialer, address, hello, () -> {
            addresses().turnTo(address);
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
        } else if (message instanceof ToProcess.Gateways gateways) {
            learn(gateways.addresses());
        } else if (message instanceof ToProcess.Pulse pulse) {
            probes.onAnswered(pulse.probe(), loop.nowMicros());
            unavailable = Set.copyOf(pulse.unavailable());
            updateState();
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
        learn(welcome.gateways());
        probe();
        updateState();
        listener.onWelcome(welcome);
    }

    private void learn(List<String> gateways) {
        if (settings.learnsGateways()) {
            addresses().learn(gateways);
        }
    }

    private void onGoodbye(Session from, Problem problem) {
        var told = new Problem(problem.code(), "Gateway " + from.address + " says: " + problem.text());
        abandon(from, told);
        // An address that was only learned may since have gone to some other cluster, which says nothing about ours.
        if (addresses().isGiven(from.address)) {
            listener.onRejected(told);
        }
    }

    void onSignOfLife() {
        silentTicks = 0;
    }

    void onDrained() {
        listener.onDrained();
    }

    void abandon(Session lost, String reason) {
        abandon(lost, new Problem(Problem.Code.UNAVAILABLE, "Gateway " + lost.address + " failed: " + reason + "."));
    }

    private void abandon(Session lost, Problem problem) {
        troubles.onLost(lost, addresses().isGiven(lost.address), problem, loop.nowMicros());
        lost.close();
        lookout.onSessionEnded();
        session = null;
        tokens.refresh();
        redial.ringBy(loop.nowMicros() + backoff.failAndDrawMicros(addresses().size(), loop.random()));
        listener.onSessionLost();
    }

    private void updateState() {
        if (silentTicks >= DISCONNECTED_TICKS) {
            enter(ConnectionState.DISCONNECTED);
        } else {
            enter(unavailable.isEmpty() ? ConnectionState.CONNECTED : ConnectionState.DEGRADED);
        }
    }

    private void enter(ConnectionState next) {
        if (state != next && state != ConnectionState.CLOSED) {
            state = next;
            listener.onState(next);
        }
    }

    /** Made on first use, because shuffling needs the loop's randomness and the constructor runs on another thread. */
    private AddressBook addresses() {
        if (addresses == null) {
            addresses = new AddressBook(settings.addresses(), loop.random());
        }
        return addresses;
    }

    /** The rest of the client, as its connection sees it. */
    public interface Listener {
        /** Says what the process holds, to start a session. */
        ToGateway.Hello hello(long cluster, String token);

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
